#include "station/irrigation_log.h"

#include "host/csv_text.h"
#include "pump/controller_record.h"
#include "pump/valve_status.h"
#include "station/named_token.h"
#include "station/pump_client.h"
#include "station/time_text.h"
#include "station/valve_reports.h"

namespace fieldmesh::station {
namespace {

constexpr std::chrono::hours kMaxOpenExpiry{24};
/// The rounding and the latency in the send time of a report that has not waited.
constexpr std::chrono::seconds kMaxSendTimeError{2};
/// A message that arrives this soon has had no full outbox before it.
constexpr std::chrono::seconds kMaxTransitWithoutBacklog{10};
/// Any outbox has room for more messages than this.
constexpr std::size_t kMinOutboxCapacity = 256;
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

/// False if the times of `command` show that its report has waited, or that the clock has stepped.
bool may_be_prompt(const StoredReport& report, const Command& command) {
  const ValveCommandStatus status = make_valve_status(command);
  const WallTime latest = status.command.action == ValveAction::kOpen
                              ? std::min(status.updated_at, status.expires_at)
                              : status.updated_at;
  const auto time = report.get_send_time();
  return time >= command.created_at - kMaxSendTimeError && time <= latest + kMaxSendTimeError;
}

/// True if the times of `command` confirm the time of its report.
bool is_prompt(const StoredReport& report, const Command& command) {
  // The end of an opening overwrites the time of the first outcome.
  return may_be_prompt(report, command) &&
         (command.valve_outcome == ValveOutcome::kApplied ||
          report.get_send_time() <= command.created_at + kMaxSendTimeError);
}

/// True if the outbox had room before `next`, which reports a command. A full one drops the report
/// of an earlier end.
bool has_outbox_room(const StoredReport& start, const StoredReport& next) {
  const InboxMessage& message = next.stored.message;
  if (const auto command = next.pump->store.find_command(message.source, next.report.command_id)) {
    if (is_prompt(next, *command)) return true;
    if (!may_be_prompt(next, *command)) return false;
  }
  return start.get_send_time() >= start.stored.received_at - kMaxTransitWithoutBacklog &&
         message.id.sequence - start.stored.message.id.sequence < kMinOutboxCapacity;
}

/// Reads the opens of one pump. Their ends may also be recorded at the other `pumps`.
class WateringReader {
 public:
  WateringReader(const PumpRecords& pump, const std::deque<PumpRecords>& pumps)
      : pump_(pump), pumps_(pumps) {}

  /// Returns the next valve commands after `position` that were accepted during `times`.
  /// `controller` is kNoNode for all.
  std::vector<CommandKey> list_commands(std::int64_t position, NodeId controller,
                                        TimeRange times) const {
    Query query = pump_.database.start_query(
        fmt::format(
            "SELECT position, destination, stream, sequence FROM commands WHERE position > ? "
            "AND kind = 1 AND created_at_ms >= ? AND created_at_ms < ? {} ORDER BY position LIMIT "
            "{}",
            controller == kNoNode ? "" : "AND destination = ?", kCommandPageSize),
        position, times.begin, times.end);
    if (controller != kNoNode) query.bind_value(controller);
    return read_command_keys(std::move(query));
  }

  std::optional<Command> find_command(const CommandKey& key) const {
    return pump_.store.find_command(key.controller, key.id);
  }

  /// `open` is this pump's copy of an open that may have run.
  Watering load_watering(const Command& open) {
    const std::chrono::seconds duration = make_valve_status(open).command.duration;
    const bool has_elapsed = get_latest_outcome(open) == ValveOutcome::kElapsed;
    const std::optional<StoredReport> start = find_applied_report(pump_, open);
    bool is_start_exact = start && is_prompt(*start, open);
    std::optional<StoredReport> next;
    if (start && !(has_elapsed && is_start_exact))
      next = find_next_report(*start, duration, pumps_);
    // Only an unbroken log shows that another command has ended this opening.
    if (next && next->report.command_id != open.id &&
        (!next->is_contiguous || next->report.outcome != ValveOutcome::kApplied)) {
      next.reset();
    }
    std::optional<WallTime::duration> interval;
    if (next) interval = measure_interval(*start, *next);
    const bool has_elapsed_report = next && next->report.outcome == ValveOutcome::kElapsed;
    is_start_exact |= has_elapsed_report && interval && may_be_prompt(*start, open) &&
                      std::chrono::abs(*interval - duration) <= kMaxSendTimeError;

    Watering watering{
        .controller = open.destination,
        .message_id = open.id,
        .opened_at = is_start_exact ? start->get_send_time().value() : open.created_at,
        .is_exact = is_start_exact,
        .end_reason = "duration",
        .requested_by = describe_requester(open)};
    watering.closed_at = watering.opened_at + duration;
    if (has_elapsed || has_elapsed_report) return watering;
    // A report is never earlier than its event.
    if (interval && (is_start_exact || is_clock_steady(open, start->get_send_time().value())))
      limit_end(watering, start->get_send_time().value() + *interval);
    if (next && next->report.command_id != open.id && interval < duration &&
        has_outbox_room(*start, *next)) {
      watering.is_exact &= interval.has_value();
      end_by_command(watering, *next);
    } else {
      // A controller that has lost power reports the end only after its next boot.
      watering.is_exact = false;
      watering.end_reason = describe_inexact_end(open, next, watering.closed_at);
    }
    if (!watering.is_exact) limit_end_by_commands(watering, open);
    return watering;
  }

 private:
  static void limit_end(Watering& watering, WallTime time) {
    watering.closed_at = std::clamp(time, watering.opened_at, watering.closed_at);
  }

  bool is_clock_steady(const Command& open, WallTime time) const {
    return time >= open.created_at - kMaxSendTimeError &&
           !pump_.clock_steps.may_have_stepped({open.created_at, time});
  }

  void end_by_command(Watering& watering, const StoredReport& next) const {
    const ValveReport& report = next.report;
    watering.end_reason = report.action == ValveAction::kOpen ? "replaced" : "close";
    watering.ended_by = "unknown";
    bool is_time_confirmed = false;
    for (const PumpRecords& pump : pumps_) {
      const auto command = pump.store.find_command(watering.controller, report.command_id);
      if (!command) continue;
      watering.ended_by = describe_requester(*command);
      is_time_confirmed |= is_prompt(next, *command);
    }
    watering.is_exact &= is_time_confirmed;
  }

  std::string_view describe_inexact_end(const Command& open,
                                        const std::optional<StoredReport>& next,
                                        WallTime latest_end) {
    const ValveOutcome reported =
        next && next->report.command_id == open.id ? next->report.outcome : ValveOutcome::kNone;
    if (reported == ValveOutcome::kAbandoned) return "failsafe";
    // A pump that has the report has also checked it, and stored the outcome if it is credible.
    const ValveOutcome outcome = get_latest_outcome(open);
    if (outcome == ValveOutcome::kInterrupted ||
        (reported == ValveOutcome::kInterrupted && next->pump != &pump_)) {
      // A controller's disk may have lost the end.
      return has_other_pump_acted(open, latest_end) ? "unknown" : "restart";
    }
    // The stored outcome does not tell a fail-safe from a close whose report is missing.
    const bool has_ended = next || is_end_of_opening(outcome) || find_next_applied_command(open);
    return !has_ended && is_running(open) ? "running" : "unknown";
  }

  /// True if only another directory has a command that was applied between `open` and `end`.
  bool has_other_pump_acted(const Command& open, WallTime end) const {
    for (const PumpRecords& pump : pumps_) {
      if (&pump == &pump_) continue;
      const WateringReader other(pump, pumps_);
      for (const CommandKey& key :
           other.list_commands(0, open.destination, {open.created_at, end})) {
        const std::optional<Command> command = other.find_command(key);
        if (command && has_been_applied(*command) && command->updated_at <= end &&
            !find_command(key))
          return true;
      }
    }
    return false;
  }

  /// The pump has learned of the end, or of a later command, only after the opening had ended.
  void limit_end_by_commands(Watering& watering, const Command& open) const {
    const std::optional<Command> witness =
        is_end_of_opening(get_latest_outcome(open)) ? open : find_next_applied_command(open);
    if (witness && is_clock_steady(open, witness->updated_at))
      limit_end(watering, witness->updated_at);
  }

  /// A disk shows only that the valve was open, so the daemon must confirm that it still is.
  bool is_running(const Command& open) {
    const auto row = pump_.store.find_controller(open.destination);
    const auto opening = row ? parse_controller_row(*row).valve.opening : std::nullopt;
    if (!opening || opening->command_id != open.id || is_daemon_down_) return false;
    try {
      if (!daemon_) daemon_.emplace(pump_.directory);
      const Json request{{"method", "valve_status"}, {"controller", open.destination}};
      return daemon_->call_method(request).at("valve_state").at("position") == "open";
    } catch (const ServiceError&) {
      is_daemon_down_ = true;
      return false;
    }
  }

  std::optional<Command> find_next_applied_command(const Command& open) const {
    for (MessageId id = open.id;;) {
      const auto keys = read_command_keys(pump_.database.start_query(
          "SELECT position, destination, stream, sequence FROM commands WHERE destination = ?1 AND "
          "kind = 1 AND position > (SELECT position FROM commands WHERE destination = ?1 AND "
          "stream = ?2 AND sequence = ?3) ORDER BY position LIMIT 1",
          open.destination, id.stream, id.sequence));
      if (keys.empty()) return std::nullopt;
      id = keys.front().id;
      if (auto command = find_command(keys.front()); command && has_been_applied(*command))
        return command;
    }
  }

  const PumpRecords& pump_;
  const std::deque<PumpRecords>& pumps_;
  std::optional<PumpClient> daemon_;
  bool is_daemon_down_ = false;
};

/// Returns the copy that knows most. Returns nullopt for a close, and for an open that a directory
/// proves not to have run.
std::optional<Watering> merge_copies(std::deque<WateringReader>& readers, const CommandKey& key) {
  std::optional<Watering> best;
  std::tuple<bool, bool, bool, WallTime::duration> best_rank;
  bool is_refuted = false;
  for (WateringReader& reader : readers) {
    const std::optional<Command> command = reader.find_command(key);
    if (!command) continue;
    const ValveCommandStatus status = make_valve_status(*command);
    if (status.command.action != ValveAction::kOpen) return std::nullopt;
    if (is_without_effect(status.state)) {
      is_refuted = true;
      continue;
    }
    Watering copy = reader.load_watering(*command);
    const std::tuple rank(has_been_applied(*command), copy.is_exact, copy.end_reason != "unknown",
                          copy.opened_at - copy.closed_at);
    if (best && rank <= best_rank) continue;
    best = std::move(copy);
    best_rank = rank;
  }
  return is_refuted && !std::get<0>(best_rank) ? std::nullopt : best;
}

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

/// Calls `visit` with each valve command of `reader` that `query` may select.
template <typename Visitor>
void visit_commands(const WateringReader& reader, const ReadingQuery& query, Visitor visit) {
  const TimeRange times = query.filter.received.value_or(TimeRange{});
  // A report's time can precede the acceptance by its error.
  const TimeRange accepted{times.begin - kMaxOpenExpiry,
                           std::min(times.end, WallTime::max() - 1min) + 1min};
  for (const NodeId controller : query.site ? query.site->devices : std::set{kNoNode}) {
    for (auto keys = reader.list_commands(0, controller, accepted); !keys.empty();
         keys = reader.list_commands(keys.back().position, controller, accepted)) {
      std::ranges::for_each(keys, visit);
    }
  }
}

bool is_selected(const Watering& watering, const ReadingQuery& query, const SiteIndex& sites) {
  return query.filter.received.value_or(TimeRange{}).contains_time(watering.opened_at) &&
         (!query.site ||
          sites.find_installation(watering.controller, watering.opened_at).key == query.site->key);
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
  std::deque<WateringReader> readers;
  for (const PumpRecords& pump : pumps) readers.emplace_back(pump, pumps);
  std::vector<Watering> waterings;
  std::set<std::pair<NodeId, MessageId>> visited_keys;
  for (std::size_t index = 0; index < pumps.size(); ++index) {
    const ReadingQuery query = parse_reading_query(parameters, sites, pumps[index].database);
    visit_commands(readers[index], query, [&](const CommandKey& key) {
      if (pumps.size() > 1 && !visited_keys.emplace(key.controller, key.id).second) return;
      std::optional<Watering> watering = merge_copies(readers, key);
      if (!watering || !is_selected(*watering, query, sites)) return;
      if (waterings.size() == max_count) {
        throw ServiceError(kBadRequest,
                           "more than {} waterings match; select a site or a shorter period",
                           max_count);
      }
      waterings.push_back(*std::move(watering));
    });
  }
  std::ranges::sort(waterings, {}, [](const Watering& watering) {
    return std::tuple(watering.opened_at, watering.controller, watering.message_id);
  });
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
