#include "station/valve_reports.h"

#include "pump_store/range_table.h"
#include "station/database_copy.h"

namespace fieldmesh::station {
namespace {

/// A report can wait in the controller's outbox after a status has given the outcome.
constexpr std::chrono::hours kMaxReportLag{1};
/// Another pump is searched this far around an opening, for a backlog or a difference of clocks.
constexpr std::chrono::hours kMaxReceiveLag{24};
constexpr std::chrono::hours kMaxClockDifference{1};
constexpr std::size_t kMaxMessagePageSize = 256;

/// Returns only a report that proves a movement.
std::optional<ValveReport> parse_report(const InboxMessage& message) {
  const auto report =
      message.kind == MessageKind::kValve ? parse_valve_report(message.payload) : std::nullopt;
  return report && report->is_applied() ? report : std::nullopt;
}

bool is_applied_report(const std::optional<ValveReport>& report, MessageId command_id) {
  return report && report->command_id == command_id && report->outcome == ValveOutcome::kApplied;
}

/// Calls `visit` with each message of `filter`, until it returns false.
template <typename Visitor>
void visit_messages(const Database& database, InboxFilter filter, Visitor visit) {
  for (filter.max_count = 4;;
       filter.max_count = std::min(4 * filter.max_count, kMaxMessagePageSize)) {
    const std::vector<StoredMessage> messages = query_inbox(database, filter);
    for (const StoredMessage& stored : messages) {
      if (!visit(stored)) return;
    }
    if (messages.size() < filter.max_count) return;
    filter.advance_past(messages.back().message.cursor);
  }
}

/// Collects the messages from `start` to the next report, from any number of pumps.
class NextReportSearch {
 public:
  NextReportSearch(const StoredReport& start, std::chrono::seconds duration)
      : start_(start), max_interval_(duration + kMaxReportLag) {}

  void search_pump(const PumpRecords& pump, InboxFilter filter) {
    const MessageId start_id = start_.stored.message.id;
    filter.sources = {start_.stored.message.source};
    visit_messages(pump.database, filter, [&](const StoredMessage& stored) {
      const auto report = parse_report(stored.message);
      const StoredReport candidate{report.value_or(ValveReport{}), stored, &pump};
      if (is_too_late(candidate)) return false;
      const MessageId id = stored.message.id;
      if (id.sequence <= start_id.sequence) return true;
      if (is_in_series(candidate)) sequences_.insert(id.sequence);
      // A failed write repeats the report of the open.
      if (!report || is_applied_report(report, start_.report.command_id)) return true;
      if (!next_ || get_rank(candidate) < get_rank(*next_)) next_ = candidate;
      return false;
    });
  }

  std::optional<StoredReport> get_result() const {
    std::optional<StoredReport> next = next_;
    if (!next) return next;
    const SequenceNumber end = next->stored.message.id.sequence;
    const std::size_t count = std::distance(sequences_.begin(), sequences_.upper_bound(end));
    next->is_contiguous = is_in_series(*next) && count == end - start_.stored.message.id.sequence;
    return next;
  }

 private:
  bool is_in_series(const StoredReport& report) const {
    return is_same_series(report.stored.message.id.stream, start_.stored.message.id.stream);
  }
  /// After a rollback, a later series has the same sequence numbers.
  std::pair<bool, SequenceNumber> get_rank(const StoredReport& report) const {
    return {!is_in_series(report), report.stored.message.id.sequence};
  }
  bool is_too_late(const StoredReport& candidate) const {
    const auto get_time = [](const StoredReport& report) {
      return report.get_send_time().value_or(report.stored.received_at);
    };
    // A step of the clock can explain the difference.
    const WallTime::duration difference = std::chrono::abs(get_time(candidate) - get_time(start_));
    return difference > max_interval_ &&
           measure_interval(start_, candidate).value_or(difference) > max_interval_;
  }

  const StoredReport& start_;
  WallTime::duration max_interval_;
  std::set<SequenceNumber> sequences_;
  std::optional<StoredReport> next_;
};

/// Returns how far the clock of `second` is ahead of that of `first`.
std::optional<WallTime::duration> measure_clock_offset(const StoredReport& first,
                                                       const StoredReport& second) {
  const InboxMessage& first_message = first.stored.message;
  const InboxMessage& second_message = second.stored.message;
  const bool is_one_boot = is_same_series(first_message.id.stream, second_message.id.stream);
  if (is_one_boot) {
    const auto left = first.pump->find_range(first_message);
    const auto right = second.pump->find_range(second_message);
    // A range ends at a step. Those of version 0.4.0 and earlier have no origins, and do not.
    if (left && right && left->last_origin != PumpTime{} && right->first_origin != PumpTime{}) {
      return left == right
                 ? WallTime::duration{}
                 : std::chrono::round<WallTime::duration>(measure_clock_step(*left, *right));
    }
  }
  const auto left = find_receiving_boot(first.pump->database, first_message.cursor);
  const auto right = find_receiving_boot(second.pump->database, second_message.cursor);
  // Version 0.2.0 has recorded no boots.
  if (!left && !right) return WallTime::duration{};
  if (!left || !right || left->id != right->id) return std::nullopt;
  // A send time without a bound has the controller's stored origin, which may be of any clock.
  if (!is_one_boot && (first_message.sent_error == 0ms || second_message.sent_error == 0ms))
    return std::nullopt;
  return right->started_at - left->started_at;
}

}  // namespace

PumpRecords::PumpRecords(const PumpDirectory& pump_directory)
    : directory(pump_directory),
      database(open_migrated_database(directory)),
      store(open_migrated_database(directory), clock),
      clock_steps(database) {}

std::optional<ReadingRange> PumpRecords::find_range(const InboxMessage& message) const {
  auto entry = ranges_.find(message.source);
  if (entry == ranges_.end())
    entry = ranges_.emplace(message.source, load_ranges(database, message.source)).first;
  // The stored end of the newest range lags.
  std::optional<ReadingRange> match;
  for (const ReadingRange& range : entry->second) {
    if (is_same_series(range.first.stream, message.id.stream) &&
        range.first.sequence <= message.id.sequence &&
        (!match || range.first.sequence > match->first.sequence)) {
      match = range;
    }
  }
  return match && match->is_held() ? match : std::nullopt;
}

std::optional<StoredReport> find_applied_report(const PumpRecords& pump, const Command& command) {
  const auto [first, last] = std::minmax(command.created_at, command.updated_at);
  std::optional<StoredReport> match;
  visit_messages(pump.database,
                 {.sources = {command.destination}, .received = {{first, last + kMaxReportLag}}},
                 [&](const StoredMessage& stored) {
                   const auto report = parse_report(stored.message);
                   if (is_applied_report(report, command.id)) match = {*report, stored, &pump};
                   return !match;
                 });
  return match;
}

std::optional<StoredReport> find_next_report(const StoredReport& start,
                                             std::chrono::seconds duration,
                                             const std::deque<PumpRecords>& pumps) {
  NextReportSearch search(start, duration);
  search.search_pump(*start.pump, {.after = start.stored.message.cursor});
  if (auto next = search.get_result(); next && next->is_contiguous) return next;
  // A refill can also have stored `start` after later messages at its own pump.
  const WallTime time = start.get_send_time().value_or(start.stored.received_at);
  const TimeRange received{time - kMaxClockDifference, time + duration + kMaxReceiveLag};
  for (const PumpRecords& pump : pumps) search.search_pump(pump, {.received = received});
  return search.get_result();
}

std::optional<WallTime::duration> measure_interval(const StoredReport& first,
                                                   const StoredReport& second) {
  const auto begin = first.get_send_time();
  const auto end = second.get_send_time();
  const auto offset = begin && end ? measure_clock_offset(first, second) : std::nullopt;
  if (!offset || *end - *begin - *offset < -kClockJitter) return std::nullopt;
  return *end - *begin - *offset;
}

}  // namespace fieldmesh::station
