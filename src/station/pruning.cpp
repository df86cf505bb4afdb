#include "station/pruning.h"

#include <thread>

#include "pump_store/schema.h"
#include "pump_store/system_wall_clock.h"
#include "station/service_state.h"

namespace fieldmesh::station {

Pruning::Pruning(const PumpDirectory& directory, const PruneCutoff& cutoff,
                 PruneOverrides overrides)
    : pump_(directory), database_(directory.open_readings()) {
  const WallTime now = get_system_time();
  last_cursor_ = to_underlying(find_last_prunable_cursor(database_, cutoff, now));
  const auto pruned_cursor =
      database_.query_integer<std::uint64_t>("SELECT last_pruned_cursor FROM inbox_pruning");
  const auto count_selected = [&] { return last_cursor_ - std::min(last_cursor_, pruned_cursor); };
  const std::uint64_t dated_count = count_selected();

  if (const auto* time = std::get_if<WallTime>(&cutoff);
      time != nullptr && !overrides.trusts_clock) {
    if (const auto first = find_first_doubtful_cursor(database_, *time, read_host_boot(now), now)) {
      last_cursor_ = std::min(last_cursor_, to_underlying(*first) - 1);
    }
  }
  const std::uint64_t expired_count = count_selected();
  doubtful_count_ = dated_count - expired_count;

  std::optional<InboxCursor> published_cursor;
  if (!overrides.includes_unpublished &&
      std::filesystem::exists(directory.get_service_state_path())) {
    const PublishPosition position = read_publish_position(directory);
    published_cursor = pump_.translate_cursor(position.boot, position.cursor);
    last_cursor_ = std::min(last_cursor_, to_underlying(*published_cursor));
  }
  selected_count_ = count_selected();
  through_ = to_reading_cursor(database_, InboxCursor{last_cursor_});
  unpublished_count_ = expired_count - selected_count_;
  // The migration of an older schema may be waiting for the space of the messages.
  if (database_.query_integer<int>("PRAGMA user_version") == kSchemaVersion)
    select_commands(cutoff, published_cursor, overrides.trusts_clock, now);
}

void Pruning::select_commands(const PruneCutoff& cutoff,
                              std::optional<InboxCursor> published_cursor, bool trusts_clock,
                              WallTime now) {
  const auto* age = std::get_if<std::chrono::days>(&cutoff);
  const WallTime requested_time = age != nullptr ? now - *age : std::get<WallTime>(cutoff);
  WallTime time = requested_time;
  const auto limit_time = [&](std::string_view sql, auto cursor) {
    if (Query row = database_.start_query(sql, cursor); row.fetch_row())
      time = std::min(time, row.get_time(0));
  };
  // Only a message shows that an age has passed, whatever the clock has done since.
  if (age != nullptr && selected_count_ == 0) return;
  if (age != nullptr || doubtful_count_ > 0 || unpublished_count_ > 0) {
    limit_time("SELECT received_at_ms FROM inbox WHERE cursor = ?",
               last_cursor_ + (age != nullptr ? 0 : 1));
  }
  if (published_cursor) {
    limit_time(
        "SELECT updated_at_ms FROM valve_changes CROSS JOIN commands "
        "USING (destination, stream, sequence) WHERE after_cursor >= ? ORDER BY after_cursor LIMIT "
        "1",
        *published_cursor);
  }
  const std::uint64_t end_position =
      trusts_clock
          ? INT64_MAX
          : find_first_doubtful_command(database_, requested_time, read_host_boot(now), now);
  for (auto [page, dated_count] : list_prunable_pages(database_, time, now)) {
    page.end_position = end_position;
    const std::size_t count = page.first_position + CommandPage::kSize <= end_position
                                  ? dated_count
                                  : count_prunable_commands(database_, page);
    if (count > 0) command_pages_.push_back(page);
    selected_command_count_ += count;
    doubtful_command_count_ += dated_count - std::min(count, dated_count);
  }
}

void Pruning::delete_next_batch() {
  const auto start_time = std::chrono::steady_clock::now();
  if (deleted_count_ < selected_count_) {
    const std::uint64_t count =
        pump_.call_method({{"method", "prune"}, {"through", through_}}).at("deleted_count");
    deleted_count_ += count;
    // Another client has deleted the rest.
    if (count == 0) selected_count_ = deleted_count_;
  } else {
    const auto [first_position, cutoff, end_position] = command_pages_.front();
    const Json request{{"method", "prune_commands"},
                       {"first", first_position},
                       {"end", end_position},
                       {"before_us", client::to_microseconds(cutoff)}};
    deleted_command_count_ += pump_.call_method(request).at("deleted_count").get<std::uint64_t>();
    command_pages_.pop_front();
  }
  const auto end_time = std::chrono::steady_clock::now();
  std::this_thread::sleep_until(end_time + (end_time - start_time));
}

}  // namespace fieldmesh::station
