#include "station/irrigation_log.h"

#include <deque>

#include "core/transport/stream_series.h"
#include "host/csv_text.h"
#include "pump/controller_record.h"
#include "pump/valve_status.h"
#include "pump_store/system_wall_clock.h"
#include "station/database_copy.h"
#include "station/named_token.h"
#include "station/pump_client.h"
#include "station/time_text.h"
#include "station/valve_attempt.h"

namespace fieldmesh::station {
namespace {

/// A report can wait in the controller's outbox after a status has given the outcome.
constexpr std::chrono::hours kMaxReportLag{1};
constexpr std::chrono::hours kMaxOpenExpiry{24};
/// Between two pumps. A larger difference can only make an end `unknown`.
constexpr std::chrono::minutes kMaxClockDifference{1};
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

/// The report that follows the one of an open in its controller's log.
struct NextReport {
  ValveReport report;
  std::optional<WallTime> sent_at;
  /// No message between the two is missing, so nothing else can have ended the opening.
  bool is_contiguous = false;
};

std::optional<ValveReport> parse_report(const InboxMessage& message) {
  return message.kind == MessageKind::kValve ? parse_valve_report(message.payload) : std::nullopt;
}

/// Calls `visit` with each message of `source` that arrived during `received`, until it is false.
template <typename Visitor>
void visit_messages(const Database& database, NodeId source, TimeRange received, Visitor visit) {
  InboxFilter filter{.sources = {source}, .received = received, .max_count = 4};
  for (;; filter.max_count = std::min<std::size_t>(4 * filter.max_count, kCommandPageSize)) {
    const std::vector<StoredMessage> messages = query_inbox(database, filter);
    for (const StoredMessage& stored : messages) {
      if (!visit(stored.message)) return;
    }
    if (messages.size() < filter.max_count) return;
    filter.advance_past(messages.back().message.cursor);
  }
}

struct PumpRecords {
  explicit PumpRecords(const PumpDirectory& directory)
      : database(open_migrated_database(directory)),
        store(open_migrated_database(directory), clock) {}

  SystemWallClock clock;
  Database database;
  SqlitePumpStore store;
};

/// Reads the opens of one pump. Their ends may also be recorded at the other `pumps`.
class WateringReader {
 public:
  WateringReader(const PumpDirectory& directory, const PumpRecords& records,
                 const std::deque<PumpRecords>& pumps)
      : directory_(directory), database_(records.database), store_(records.store), pumps_(pumps) {}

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
  std::optional<Watering> load_watering(const CommandKey& key) {
    const std::optional<Command> open = store_.find_command(key.controller, key.id);
    if (!open) return std::nullopt;
    const ValveCommandStatus status = make_valve_status(*open);
    if (status.command.action != ValveAction::kOpen || is_without_effect(status.state) ||
        status.state == ValveCommandState::kDuplicate) {
      return std::nullopt;
    }
    const std::optional<InboxMessage> start = find_report(*open, ValveOutcome::kApplied);
    const auto opened_at = start ? to_wall_time(start->sent_at) : std::nullopt;
    Watering watering{.controller = key.controller,
                      .message_id = key.id,
                      .opened_at = opened_at.value_or(open->created_at),
                      .is_exact = opened_at.has_value(),
                      .requested_by = describe_requester(open->request_id)};
    watering.closed_at = watering.opened_at + status.command.duration;
    const ValveOutcome outcome = get_latest_outcome(*open);
    if (outcome == ValveOutcome::kElapsed) {
      watering.end_reason = "duration";
    } else if (const auto next = start ? find_next_report(*start, *open, watering) : std::nullopt;
               next && (next->is_contiguous || next->report.command_id == key.id)) {
      end_by_report(watering, *next);
    } else {
      end_without_report(watering, key, *open);
    }
    return watering;
  }

 private:
  static void limit_end(Watering& watering, WallTime time) {
    watering.closed_at = std::clamp(time, watering.opened_at, watering.closed_at);
  }

  void end_by_report(Watering& watering, const NextReport& next) const {
    const ValveReport& report = next.report;
    if (report.outcome == ValveOutcome::kElapsed) {
      watering.end_reason = "duration";
      return;
    }
    if (report.outcome == ValveOutcome::kApplied && next.sent_at >= watering.closed_at) {
      watering.end_reason = "unknown";  // A full outbox has delayed this report, or dropped one.
      watering.is_exact = false;
      return;
    }
    // A controller that has lost power reports the end only after its next boot.
    watering.is_exact &= next.sent_at && report.outcome == ValveOutcome::kApplied;
    limit_end(watering, next.sent_at.value_or(watering.closed_at));
    if (report.outcome != ValveOutcome::kApplied) {
      watering.end_reason = report.outcome == ValveOutcome::kInterrupted ? "restart" : "failsafe";
      return;
    }
    watering.end_reason = report.action == ValveAction::kOpen ? "replaced" : "close";
    watering.ended_by = "unknown";
    for (const PumpRecords& pump : pumps_) {
      if (const auto command = pump.store.find_command(watering.controller, report.command_id))
        watering.ended_by = describe_requester(command->request_id);
    }
  }

  /// The stored outcome does not tell a fail-safe from a close whose report is missing.
  void end_without_report(Watering& watering, const CommandKey& key, const Command& open) {
    const ValveOutcome outcome = get_latest_outcome(open);
    watering.is_exact = false;
    watering.end_reason = outcome == ValveOutcome::kInterrupted ? "restart" : "unknown";
    if (is_end_of_opening(outcome)) {
      limit_end(watering, open.updated_at);
    } else if (const auto next = find_next_applied_command(key)) {
      limit_end(watering, next->updated_at);
    } else if (now_ < watering.closed_at && is_running(key)) {
      watering.end_reason = "running";
    }
  }

  /// A disk shows only that the valve was open, so the daemon must confirm that it still is.
  bool is_running(const CommandKey& key) {
    const auto row = store_.find_controller(key.controller);
    const auto opening = row ? parse_controller_row(*row).valve.opening : std::nullopt;
    if (!opening || opening->command_id != key.id || is_daemon_down_) return false;
    try {
      if (!daemon_) daemon_.emplace(directory_);
      const Json request{{"method", "valve_status"}, {"controller", key.controller}};
      return daemon_->call_method(request).at("valve_state").at("position") == "open";
    } catch (const ServiceError&) {
      is_daemon_down_ = true;
      return false;
    }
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

  /// Returns the message in which the controller has logged `outcome` for `command`.
  std::optional<InboxMessage> find_report(const Command& command, ValveOutcome outcome) const {
    const auto [first, last] = std::minmax(command.created_at, command.updated_at);
    std::optional<InboxMessage> match;
    visit_messages(database_, command.destination, {first, last + kMaxReportLag},
                   [&](const InboxMessage& message) {
                     const auto report = parse_report(message);
                     if (report && report->command_id == command.id && report->outcome == outcome)
                       match = message;
                     return !match;
                   });
    return match;
  }

  /// `start` is the report of `open`. A standby or a temporary pump may hold the later messages.
  std::optional<NextReport> find_next_report(const InboxMessage& start, const Command& open,
                                             const Watering& watering) const {
    std::map<SequenceNumber, InboxMessage> messages;
    const TimeRange received{std::min(open.created_at, open.updated_at) - kMaxClockDifference};
    for (const PumpRecords& pump : pumps_) {
      visit_messages(pump.database, start.source, received, [&](const InboxMessage& message) {
        if (to_wall_time(message.sent_at) > watering.closed_at + kMaxReportLag) return false;
        if (message.id.sequence <= start.id.sequence) return true;
        messages.emplace(message.id.sequence, message);
        return message.kind != MessageKind::kValve;
      });
    }
    std::size_t message_count = 0;
    for (const auto& [sequence, message] : messages) {
      if (is_same_series(message.id.stream, start.id.stream)) ++message_count;
      const auto report = parse_report(message);
      if (!report || !report->is_applied()) continue;
      // A failed write repeats the report of the open.
      if (report->command_id == open.id && report->outcome == ValveOutcome::kApplied) continue;
      const bool is_command = report->outcome == ValveOutcome::kApplied;
      return NextReport{*report, to_wall_time(message.sent_at),
                        is_command && message_count == sequence - start.id.sequence};
    }
    return std::nullopt;
  }

  const PumpDirectory& directory_;
  const Database& database_;
  const SqlitePumpStore& store_;
  const std::deque<PumpRecords>& pumps_;
  std::optional<PumpClient> daemon_;
  bool is_daemon_down_ = false;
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

std::vector<Watering> read_waterings(WateringReader reader, const SiteIndex& sites,
                                     const ReadingQuery& query, std::size_t max_count) {
  const TimeRange times = query.filter.received.value_or(TimeRange{});
  // A report's time can precede the acceptance by its error.
  const TimeRange accepted{times.begin - kMaxOpenExpiry,
                           std::min(times.end, WallTime::max() - 1min) + 1min};
  const std::set<NodeId> controllers = query.site ? query.site->devices : std::set{kNoNode};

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

}  // namespace

std::vector<Watering> query_waterings(std::span<const PumpDirectory> directories,
                                      const SiteIndex& sites, const QueryParameters& parameters,
                                      std::size_t max_count) {
  for (const auto& [name, text] : parameters) {
    if (name != "site" && name != "from" && name != "to")
      throw ServiceError(kBadRequest, "unknown parameter {}", name);
  }
  const std::deque<PumpRecords> pumps(directories.begin(), directories.end());
  std::vector<Watering> waterings;
  for (std::size_t index = 0; index < pumps.size(); ++index) {
    const ReadingQuery query = parse_reading_query(parameters, sites, pumps[index].database);
    std::ranges::move(
        read_waterings({directories[index], pumps[index], pumps}, sites, query, max_count),
        std::back_inserter(waterings));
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
