#include "station/service/irrigation_log.h"

#include "host/csv_text.h"
#include "pump/valve_status.h"
#include "station/service/named_token.h"
#include "station/service/time_text.h"
#include "station/service/valve_attempt.h"
#include "station/system_wall_clock.h"

namespace fieldmesh::station {
namespace {

/// A report can wait in the controller's outbox after a status has given the outcome.
constexpr std::chrono::hours kMaxReportLag{1};
constexpr std::chrono::hours kMaxOpenExpiry{24};
/// No read transaction lasts for longer than this many commands take.
constexpr std::size_t kCommandPageSize = 1000;

struct CommandKey {
  std::int64_t position;
  NodeId controller;
  MessageId id;
};

/// `row` has the columns position, destination, stream and sequence.
std::vector<CommandKey> read_command_keys(Query row) {
  std::vector<CommandKey> keys;
  while (row.fetch_row()) {
    keys.push_back({row.get_integer<std::int64_t>(0),
                    row.get_integer<NodeId>(1),
                    {row.get_integer<StreamId>(2), row.get_integer<SequenceNumber>(3)}});
  }
  return keys;
}

bool has_been_applied(const Command& command) {
  const ValveOutcome outcome = get_latest_outcome(command);
  return outcome == ValveOutcome::kApplied || is_end_of_opening(outcome);
}

class WateringReader {
 public:
  explicit WateringReader(const PumpDirectory& directory)
      : database_(directory.open_database()), store_(directory.open_store()) {}

  /// Returns the next valve commands after `position` that were accepted during `times`.
  /// `controller` is kNoNode for all.
  std::vector<CommandKey> list_commands(std::int64_t position, NodeId controller,
                                        TimeRange times) const {
    Query query = database_.start_query(
        fmt::format(
            "SELECT position, destination, stream, sequence FROM commands WHERE position > ? "
            "AND kind = 1 AND created_at_ms >= ? AND created_at_ms < ? {} ORDER BY position LIMIT "
            "{}",
            controller == kNoNode ? "" : "AND destination = ?", kCommandPageSize),
        position, times.begin, times.end);
    if (controller != kNoNode) query.bind_value(controller);
    return read_command_keys(std::move(query));
  }

  /// Returns nullopt for a close, and for an open that has certainly not run.
  std::optional<Watering> load_watering(const CommandKey& key) const {
    const std::optional<Command> open = store_.find_command(key.controller, key.id);
    if (!open) return std::nullopt;
    const ValveCommandStatus status = make_valve_status(*open);
    if (status.command.action != ValveAction::kOpen || is_without_effect(status.state) ||
        status.state == ValveCommandState::kDuplicate) {
      return std::nullopt;
    }
    const auto opened_at = find_report_time(*open, ValveOutcome::kApplied);
    Watering watering{.controller = key.controller,
                      .message_id = key.id,
                      .opened_at = opened_at.value_or(open->created_at),
                      .is_exact = opened_at.has_value(),
                      .requested_by = describe_requester(open->request_id)};
    watering.closed_at = watering.opened_at + status.command.duration;
    const ValveOutcome outcome = get_latest_outcome(*open);
    if (outcome == ValveOutcome::kElapsed) {
      watering.end_reason = "duration";
    } else if (is_end_of_opening(outcome)) {
      // A controller that has lost power reports the end only after its next boot.
      const auto ended_at = find_report_time(*open, outcome);
      watering.end_reason = outcome == ValveOutcome::kInterrupted ? "restart" : "failsafe";
      watering.is_exact = false;
      watering.closed_at =
          std::clamp(ended_at.value_or(open->updated_at), watering.opened_at, watering.closed_at);
    } else if (const auto next = outcome == ValveOutcome::kApplied ? find_next_applied_command(key)
                                                                   : std::nullopt) {
      end_by_command(watering, *next);
    } else {
      const bool is_running = outcome == ValveOutcome::kApplied && now_ < watering.closed_at;
      watering.end_reason = is_running ? "running" : "unknown";
      watering.is_exact = false;
    }
    return watering;
  }

 private:
  void end_by_command(Watering& watering, const Command& command) const {
    const auto applied_at = find_report_time(command, ValveOutcome::kApplied);
    if (applied_at.value_or(command.created_at) >= watering.closed_at) {
      watering.end_reason = "unknown";  // The report of the end is missing.
      watering.is_exact = false;
      return;
    }
    watering.is_exact &= applied_at.has_value();
    watering.closed_at =
        std::clamp(applied_at.value_or(command.updated_at), watering.opened_at, watering.closed_at);
    watering.end_reason =
        make_valve_status(command).command.action == ValveAction::kOpen ? "replaced" : "close";
    watering.ended_by = describe_requester(command.request_id);
  }

  std::optional<Command> find_next_applied_command(CommandKey key) const {
    for (;;) {
      const auto keys = read_command_keys(database_.start_query(
          "SELECT position, destination, stream, sequence FROM commands WHERE destination = ? AND "
          "kind = 1 AND position > ? ORDER BY position LIMIT 1",
          key.controller, key.position));
      if (keys.empty()) return std::nullopt;
      key = keys.front();
      if (auto command = store_.find_command(key.controller, key.id);
          command && has_been_applied(*command))
        return command;
    }
  }

  /// Returns when the controller has logged `outcome` for `command`.
  std::optional<WallTime> find_report_time(const Command& command, ValveOutcome outcome) const {
    const auto [first, last] = std::minmax(command.created_at, command.updated_at);
    InboxFilter filter{.sources = {command.destination},
                       .received = TimeRange{first, last + kMaxReportLag},
                       .max_count = 4};
    for (;; filter.max_count = std::min<std::size_t>(4 * filter.max_count, kCommandPageSize)) {
      const std::vector<StoredMessage> messages = query_inbox(database_, filter);
      for (const StoredMessage& stored : messages) {
        if (stored.message.kind != MessageKind::kValve) continue;
        const auto report = parse_valve_report(stored.message.payload);
        if (report && report->command_id == command.id && report->outcome == outcome)
          return to_wall_time(stored.message.sent_at);
      }
      if (messages.size() < filter.max_count) return std::nullopt;
      filter.advance_past(messages.back().message.cursor);
    }
  }

  Database database_;
  SqlitePumpStore store_;
  WallTime now_ = get_system_time();
};

double get_minutes(const Watering& watering) {
  return std::chrono::duration<double, std::ratio<60>>(watering.closed_at - watering.opened_at)
      .count();
}

/// A device that has left the site is in no block of that time.
std::string_view get_block_name(const Watering& watering, const SiteIndex& sites) {
  const Site* site = sites.find_site(watering.controller);
  if (site == nullptr || site->name != sites.get_site_name(watering.controller, watering.opened_at))
    return {};
  return site->block;
}

}  // namespace

std::vector<Watering> query_waterings(const PumpDirectory& directory, const SiteIndex& sites,
                                      const QueryParameters& parameters, std::size_t max_count) {
  for (const auto& [name, text] : parameters) {
    if (name != "site" && name != "from" && name != "to")
      throw ServiceError(kBadRequest, "unknown parameter {}", name);
  }
  const ReadingQuery query = parse_reading_query(parameters, sites, directory.open_database());
  const TimeRange times = query.filter.received.value_or(TimeRange{});
  // A report's time can precede the acceptance by its error.
  const TimeRange accepted{times.begin - kMaxOpenExpiry,
                           std::min(times.end, WallTime::max() - 1min) + 1min};
  const std::set<NodeId> controllers = query.site ? query.site->devices : std::set{kNoNode};

  const WateringReader reader(directory);
  std::vector<Watering> waterings;
  for (const NodeId controller : controllers) {
    for (auto keys = reader.list_commands(0, controller, accepted); !keys.empty();
         keys = reader.list_commands(keys.back().position, controller, accepted)) {
      for (const CommandKey& key : keys) {
        std::optional<Watering> watering = reader.load_watering(key);
        if (!watering || !times.contains_time(watering->opened_at) ||
            (query.site &&
             sites.find_installation(key.controller, watering->opened_at).key != query.site->key)) {
          continue;
        }
        if (waterings.size() == max_count)
          throw ServiceError(kBadRequest,
                             "more than {} waterings match; select a site or a shorter period",
                             max_count);
        waterings.push_back(*std::move(watering));
      }
    }
  }
  return waterings;
}

Json encode_watering(const Watering& watering, const SiteIndex& sites) {
  return {{"site", sites.get_site_name(watering.controller, watering.opened_at)},
          {"block", get_block_name(watering, sites)},
          {"controller", watering.controller},
          {"opened_us", client::to_microseconds(watering.opened_at)},
          {"closed_us", client::to_microseconds(watering.closed_at)},
          {"minutes", get_minutes(watering)},
          {"exact", watering.is_exact},
          {"end_reason", watering.end_reason},
          {"requested_by", watering.requested_by},
          {"ended_by", watering.ended_by.empty() ? Json() : Json(watering.ended_by)},
          {"message_id", client::format_message_id(watering.message_id)}};
}

std::string format_watering_row(const Watering& watering, const SiteIndex& sites) {
  return fmt::format("{},{},{},{},{},{:.2f},{:d},{},{},{},{}\r\n",
                     quote_csv_text(sites.get_site_name(watering.controller, watering.opened_at)),
                     quote_csv_text(get_block_name(watering, sites)), watering.controller,
                     format_time(watering.opened_at), format_time(watering.closed_at),
                     get_minutes(watering), watering.is_exact, watering.end_reason,
                     quote_csv_text(watering.requested_by), quote_csv_text(watering.ended_by),
                     client::format_message_id(watering.message_id));
}

}  // namespace fieldmesh::station
