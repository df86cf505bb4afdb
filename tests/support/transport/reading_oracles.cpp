#include "support/transport/reading_oracles.h"

namespace fieldmesh::test {
namespace {

using Pump = TestNode<PumpTransport>;
using Controller = TestNode<ControllerTransport>;

/// The stored messages by series and sequence number. A valve report has no number.
using StoredMessages = std::map<MessageId, std::optional<MessageNumber>>;

/// Returns either the messages of MessageKind::kStandby or all others.
StoredMessages read_stored_messages(const Pump& pump, bool is_standby = false) {
  StoredMessages messages;
  std::optional<MessageNumber> last_ordered;
  for (auto message = pump.transport->read_inbox({}); message;
       message = pump.transport->read_inbox(message->cursor)) {
    if ((message->kind == MessageKind::kStandby) != is_standby) continue;
    std::optional<MessageNumber> number;
    if (message->kind != MessageKind::kValve) number = Reader(message->payload).read_u32();
    const MessageId key{get_series(message->id.stream), message->id.sequence};
    EXPECT_TRUE(messages.emplace(key, number).second)
        << "R4: message " << to_underlying(key.sequence) << " is stored twice";
    if (message->kind != MessageKind::kApplication) continue;
    EXPECT_GT(number, last_ordered) << "R4: ordered readings are not in send order";
    last_ordered = number;
  }
  return messages;
}

/// `accepted` is sorted.
void check_complete_interval(const CoverageInterval& interval, const StoredMessages& stored,
                             const MessageNumbers& accepted) {
  std::set<MessageNumber> numbers;
  for (SequenceNumber sequence = interval.first.sequence; sequence < interval.end;
       sequence = sequence + 1) {
    const auto message = stored.find({get_series(interval.first.stream), sequence});
    ASSERT_NE(message, stored.end()) << "R1: message " << to_underlying(sequence) << " is absent";
    if (message->second) numbers.insert(*message->second);
  }
  if (numbers.empty()) return;
  for (auto number = std::ranges::lower_bound(accepted, *numbers.begin());
       number != accepted.end() && *number <= *numbers.rbegin(); ++number) {
    ASSERT_TRUE(numbers.contains(*number)) << "R1: a complete interval lacks reading " << *number;
  }
}

/// Each number of a missing interval needs an absent message of its own.
void check_missing_intervals(const std::vector<CoverageInterval>& intervals,
                             const StoredMessages& stored, const Controller& controller) {
  std::multimap<SequenceNumber, StreamId> absent;
  for (const auto& [id, number] : controller.accepted) {
    if (!stored.contains({get_series(id.stream), id.sequence}))
      absent.emplace(id.sequence, id.stream);
  }
  std::size_t unexplained_count = 0;
  for (const bool has_stream : {true, false}) {
    for (const CoverageInterval& interval : intervals) {
      const StreamId stream = interval.first.stream;
      if (interval.state != CoverageState::kMissing || has_stream == (stream == kUnknownStream))
        continue;
      for (SequenceNumber sequence = interval.first.sequence; sequence < interval.end;
           sequence = sequence + 1) {
        const auto [first, last] = absent.equal_range(sequence);
        const auto match = std::find_if(first, last, [&](const auto& entry) {
          return !has_stream || is_same_series(entry.second, stream);
        });
        unexplained_count += match == last;
        if (match != last) absent.erase(match);
      }
    }
  }
  // The flash may have a message whose write was reported as failed.
  EXPECT_LE(unexplained_count, controller.failed_write_count)
      << "R2: more messages are missing than are absent";
}

}  // namespace

std::vector<ReadingRange> read_ranges(const Pump& pump) {
  std::vector<ReadingRange> ranges = pump.disk.pump_store.load_ranges(kControllerId);
  if (const auto row = pump.disk.pump_store.find_controller(kControllerId))
    apply_open_range(parse_controller_row(*row).readings.open_range, ranges);
  return ranges;
}

std::size_t count_covered_messages(const Pump& pump, CoverageState state) {
  std::size_t count = 0;
  for (const CoverageInterval& interval : compute_coverage(read_ranges(pump)))
    count += interval.state == state ? interval.get_count() : 0;
  return count;
}

std::set<CoverageAlarm> list_alarms(const Pump& pump) {
  std::set<CoverageAlarm> alarms;
  for (const CoverageInterval& interval : compute_coverage(read_ranges(pump)))
    alarms.insert(interval.alarm);
  alarms.erase(CoverageAlarm::kNone);
  return alarms;
}

void check_safety(const Pump& pump, const Controller& controller) {
  SCOPED_TRACE("pump " + std::to_string(to_underlying(pump.identity.get_id())));
  const StoredMessages stored = read_stored_messages(pump);
  MessageNumbers accepted;
  for (const auto& [id, number] : controller.accepted) accepted.push_back(number);
  std::ranges::sort(accepted);
  const std::vector<CoverageInterval> intervals = compute_coverage(read_ranges(pump));
  StoredMessages held = read_stored_messages(pump, /*is_standby=*/true);
  for (const CoverageInterval& interval : intervals) {
    if (interval.state == CoverageState::kComplete)
      check_complete_interval(interval, stored, accepted);
    if (interval.state == CoverageState::kStandby)
      check_complete_interval(interval, held, accepted);
  }
  EXPECT_EQ(count_covered_messages(pump, CoverageState::kComplete), stored.size())
      << "R1: the complete intervals are not the stored messages";
  held.insert(stored.begin(), stored.end());
  EXPECT_EQ(count_covered_messages(pump, CoverageState::kStandby), held.size() - stored.size())
      << "R1: the standby intervals are not the other messages";
  check_missing_intervals(intervals, held, controller);
}

void check_progress(std::span<Pump* const> pumps, const Controller& controller) {
  StoredMessages stored;
  for (const Pump* pump : pumps) {
    if (pump->revocations->is_revoked(pump->identity.get_id())) continue;
    stored.merge(read_stored_messages(*pump));
    EXPECT_EQ(count_covered_messages(*pump, CoverageState::kPending), 0U)
        << "R5: pump " << to_underlying(pump->identity.get_id()) << " still awaits messages";
  }
  if (controller.revocations->is_revoked(kControllerId)) return;
  EXPECT_EQ(controller.transport->get_queued_count(), 0U) << "R5: messages are still queued";
  EXPECT_EQ(controller.transport->get_standby_id(), kNoNode) << "R5: the failover has not ended";
  const MessageStore& log = controller.transport->get_store();
  for (const auto& [id, number] : controller.accepted) {
    if (stored.contains({get_series(id.stream), id.sequence}) ||
        id.sequence < log.get_outbox_range().oldest) {
      continue;
    }
    const auto message = log.read_outbox(id.sequence);
    ASSERT_FALSE(message && message->id == id) << "R5: no pump has the logged reading " << number;
  }
}

}  // namespace fieldmesh::test
