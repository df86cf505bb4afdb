#include "station/service/pruning.h"

#include <thread>

#include "station/service/service_state.h"
#include "station/system_wall_clock.h"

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

  if (!overrides.includes_unpublished &&
      std::filesystem::exists(directory.get_service_state_path())) {
    const PublishPosition position = read_publish_position(directory);
    const InboxCursor published_cursor = pump_.translate_cursor(position.boot, position.cursor);
    last_cursor_ = std::min(last_cursor_, to_underlying(published_cursor));
  }
  selected_count_ = count_selected();
  through_ = to_reading_cursor(database_, InboxCursor{last_cursor_});
  unpublished_count_ = expired_count - selected_count_;
}

void Pruning::delete_next_batch() {
  const auto start_time = std::chrono::steady_clock::now();
  const std::uint64_t count =
      pump_.call_method({{"method", "prune"}, {"through", through_}}).at("deleted_count");
  deleted_count_ += count;
  // Another client has deleted the rest.
  if (count == 0) selected_count_ = deleted_count_;
  const auto end_time = std::chrono::steady_clock::now();
  std::this_thread::sleep_until(end_time + (end_time - start_time));
}

}  // namespace fieldmesh::station
