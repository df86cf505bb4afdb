// The outbox's capacity, its commit markers and its gaps.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "core/transport/field_codec.h"
#include "support/storage/flash_faults.h"
#include "support/storage/message_store_model.h"

namespace fieldmesh {
namespace {

/// Ten hours at one every 30 s, and a margin for valve reports.
constexpr std::size_t kMinReadingCount = 1240;

tl::expected<MessageId, SendError> append_reading(OutboxLog& log, StreamId stream = kModelStream) {
  const std::uint32_t sequence = to_underlying(log.get_range().end);
  SendTime time;
  if (sequence % kTimeAnchorInterval == 0) time.anchor.emplace();
  return log.append_message(stream, {}, make_payload(sequence, kMaxPayloadBytes), time);
}

std::size_t count_queued(const OutboxLog& log) {
  return log.get_range().end - log.get_range().first_queued;
}

void complete_readings(OutboxLog& log, std::size_t max_count) {
  for (max_count = std::min(max_count, count_queued(log)); max_count > 0; --max_count)
    ASSERT_TRUE(log.complete_message(MessageState::kAcknowledged));
}

/// The parameter is the number of completions per 4 readings, between two outages.
class OutboxCapacityTest : public testing::TestWithParam<std::size_t> {};

INSTANTIATE_TEST_SUITE_P(DrainRates, OutboxCapacityTest, testing::Values(1, 3, 4, 6, 12, 5000));

TEST_P(OutboxCapacityTest, HoldsTenHoursQueuedOrCompleted) {
  MemoryFlash flash;
  OutboxLog log(flash);
  for (std::size_t round = 0; round < 20; ++round) {
    while (append_reading(log)) continue;
    ASSERT_GE(count_queued(log), kMinReadingCount) << "round " << round;
    for (std::size_t step = 0; step < 41 * round + 7; ++step) {
      complete_readings(log, GetParam());
      ASSERT_GE(log.get_range().end - log.get_range().oldest, kMinReadingCount);
      for (int count = 0; count < 4; ++count)
        ASSERT_TRUE(append_reading(log) || count_queued(log) >= kMinReadingCount);
    }
  }
}

TEST(OutboxLogTest, EachCompletedMessageKeepsItsState) {
  MemoryFlash flash;
  OutboxLog log(flash);
  constexpr std::array kStates{MessageState::kAcknowledged, MessageState::kFailed,
                               MessageState::kUnordered};
  for (std::uint32_t sequence = 0; sequence < 2200; ++sequence) {
    ASSERT_TRUE(append_reading(log, StreamId{sequence / 500}));
    if (sequence < 30) continue;
    ASSERT_TRUE(log.complete_message(kStates[(sequence - 30) % 3]));
  }
  const OutboxLog reloaded(flash);
  ASSERT_EQ(reloaded.get_range().first_queued, SequenceNumber{2170});
  for (std::uint32_t sequence = 1000; sequence < 2170; ++sequence) {
    const OutboxMessage message = reloaded.read_message(SequenceNumber{sequence}).value();
    ASSERT_EQ(message.state, kStates[sequence % 3]) << sequence;
  }
}

TEST(OutboxLogTest, RunsEndAtAnotherSeriesAndAtEvictedMessages) {
  constexpr StreamId kSeries{1U << kStreamIndexBitCount};
  constexpr StreamId kOtherSeries{2U << kStreamIndexBitCount};
  MemoryFlash flash;
  OutboxLog log(flash);
  for (std::uint32_t sequence = 0; sequence < 1500; ++sequence) {
    const StreamId stream{to_underlying(kSeries) + sequence / 100};
    ASSERT_TRUE(append_reading(log, sequence < 1400 ? stream : kOtherSeries));
    complete_readings(log, 1);
  }
  const auto [oldest, first_queued, end] = log.get_range();
  EXPECT_EQ(log.find_run({}, end).stream, kUnknownStream);
  EXPECT_EQ(log.find_run({}, end).end, oldest);
  EXPECT_EQ(log.find_run(oldest, end).stream, log.read_message(oldest).value().id.stream);
  EXPECT_EQ(log.find_run(oldest, end).end, SequenceNumber{1400});
  EXPECT_EQ(log.find_run(SequenceNumber{1400}, SequenceNumber{1450}).end, SequenceNumber{1450});
}

RC_GTEST_PROP(OutboxLogTest, FaultsLoseNoMessageOrCompletionAndInventNoLoss, ()) {
  MemoryFlash flash;
  std::uint32_t end = 0;
  std::uint32_t first_queued = 0;
  for (int boot_count = 0; boot_count < 6; ++boot_count) {
    OutboxLog log(flash);
    flash.schedule_power_loss(*rc::gen::inRange(0, 300));
    flash.inject_io_errors(*rc::gen::inRange(0, 200), *rc::gen::inRange(0, 8));
    bool is_outcome_unknown = false;
    while (!flash.has_lost_power()) {
      if (first_queued < end && *rc::gen::arbitrary<bool>()) {
        first_queued += log.complete_message(MessageState::kAcknowledged) ? 1 : 0;
      } else if (const auto id = append_reading(log)) {
        ++end;
        is_outcome_unknown = false;
      } else {
        is_outcome_unknown |= id.error() == SendError::kOutcomeUnknown;
      }
    }
    flash.cycle_power(*rc::gen::arbitrary<std::uint64_t>());
    const OutboxLog loaded(flash);
    const OutboxRange range = loaded.get_range();
    RC_ASSERT(range.end - SequenceNumber{end} <= (is_outcome_unknown ? 1U : 0U));
    RC_ASSERT(range.first_queued - SequenceNumber{first_queued} <= 1U);
    for (std::uint32_t sequence = 0; sequence < first_queued; ++sequence)
      RC_ASSERT(loaded.read_message(SequenceNumber{sequence}).value().state ==
                MessageState::kAcknowledged);
    for (std::uint32_t sequence = first_queued; sequence < to_underlying(range.end); ++sequence)
      RC_ASSERT(loaded.read_message(SequenceNumber{sequence}).has_value());
    end = to_underlying(range.end);
    first_queued = to_underlying(range.first_queued);
  }
}

TEST(OutboxLogTest, MessageRefusedWithStorageFailureNeverAppears) {
  std::set<SendError> errors;
  for (std::uint64_t skipped_count = 0; skipped_count < 4; ++skipped_count) {
    for (std::uint64_t seed = 0; seed < 20; ++seed) {
      MemoryFlash flash;
      OutboxLog log(flash);
      ASSERT_TRUE(append_reading(log));
      flash.inject_io_errors(skipped_count, UINT32_MAX);
      const SendError error = append_reading(log).error();
      errors.insert(error);
      EXPECT_EQ(append_reading(log).error(), SendError::kStorageFailure);
      flash.inject_io_errors(0, 0);
      flash.cycle_power(seed);
      if (error != SendError::kStorageFailure) continue;
      OutboxLog restarted(flash);
      ASSERT_EQ(append_reading(restarted, StreamId{9}).value().sequence, SequenceNumber{1});
      ASSERT_EQ(OutboxLog(flash).read_message(SequenceNumber{1}).value().id.stream, StreamId{9});
    }
  }
  EXPECT_EQ(errors, (std::set{SendError::kStorageFailure, SendError::kOutcomeUnknown}));
}

TEST(OutboxLogTest, FullOutboxCompletesAfterFailedAppendsHaveUsedItsReserve) {
  MemoryFlash flash;
  OutboxLog log(flash);
  while (append_reading(log)) continue;
  finish_maintenance(log);
  for (int count = 0; count < 600 && count_queued(log) >= kMinReadingCount; ++count) {
    flash.inject_io_errors(0, count == 300 ? 0 : 1);
    std::ignore = log.complete_message(MessageState::kAcknowledged);
  }
  flash.inject_io_errors(0, 0);
  complete_readings(log, SIZE_MAX);
  EXPECT_TRUE(append_reading(log));
}

constexpr std::size_t kFirstAddress = kOutboxRegion.first_page * kFlashPageBytes;

TEST(OutboxLogTest, BurstBeforeTheLastMarkerKeepsEveryNumber) {
  MemoryFlash initial;
  OutboxLog log(initial);
  for (int count = 0; count < 5; ++count) ASSERT_TRUE(append_reading(log));
  const std::size_t end =
      measure_written_bytes(initial, kOutboxRegion.first_page) - kCommitMarkerBytes;
  for (const std::size_t size : {12, 512}) {
    for (std::size_t begin = kPageHeaderBytes; begin + size <= end; ++begin) {
      MemoryFlash flash = initial;
      for (std::size_t offset = begin; offset < begin + size; ++offset)
        flash.corrupt_byte(kFirstAddress + offset, 0x5A);
      ASSERT_EQ(OutboxLog(flash).get_range().end, SequenceNumber{5})
          << size << " bytes at " << begin;
    }
  }
}

TEST(OutboxLogTest, CorruptMarkerByteCompletesNothingAndACorruptBitUndoesNothing) {
  MemoryFlash initial;
  OutboxLog log(initial);
  for (int count = 0; count < 2; ++count) ASSERT_TRUE(append_reading(log));
  const std::size_t address =
      kFirstAddress + measure_written_bytes(initial, kOutboxRegion.first_page) - kCommitMarkerBytes;
  const auto load_first_queued = [&](std::size_t offset, unsigned mask) {
    MemoryFlash flash = initial;
    flash.corrupt_byte(address + offset, static_cast<std::uint8_t>(mask));
    return OutboxLog(flash).get_range().first_queued;
  };
  for (unsigned index = 0; index < 256 * kCommitMarkerBytes; ++index)
    ASSERT_EQ(load_first_queued(index / 256, index % 256), SequenceNumber{0}) << index;
  complete_readings(log, 2);
  for (unsigned bit = 0; bit < 31; ++bit)
    ASSERT_EQ(load_first_queued(bit / 8, 0x80U >> bit % 8), SequenceNumber{2}) << bit;
}

TEST(OutboxLogTest, LongCorruptTailCostsFewScans) {
  MemoryFlash flash;
  OutboxLog log(flash);
  for (int count = 0; count < 720; ++count) ASSERT_TRUE(append_reading(log));
  const RecordLog records(flash, kOutboxRegion, 1);
  for (auto record = records.find_record(0); record;
       record = records.find_record(record->get_end()))
    flash.corrupt_byte(kFirstAddress + record->position + 20, 1);
  const std::uint64_t read_byte_count = flash.get_counters().read_byte_count;
  EXPECT_EQ(OutboxLog(flash).get_range().end, SequenceNumber{720});
  EXPECT_LT(flash.get_counters().read_byte_count - read_byte_count, 200 * records.get_end());
}

TEST(OutboxLogTest, GapOfAnyLengthCostsOneScanAndOneCompletion) {
  MemoryFlash flash;
  for (const std::uint32_t sequence : {0, 15'000}) {
    ByteBuffer<kMaxRecordPayloadBytes> record(
        encode_message_id({kModelStream, SequenceNumber{sequence}}));
    record.push_back(0);
    ASSERT_TRUE(
        RecordLog(flash, kOutboxRegion, 1).append_record(RecordType::kOutboxMessage, record));
  }
  OutboxLog log(flash);
  complete_readings(log, 1);
  const FlashCounters before = flash.get_counters();
  for (std::uint32_t sequence = 14'999; sequence > 0; --sequence)
    ASSERT_FALSE(log.read_message(SequenceNumber{sequence}));
  ASSERT_TRUE(log.complete_message(MessageState::kFailed));
  EXPECT_LT(flash.get_counters().read_byte_count - before.read_byte_count, kFlashPageBytes);
  EXPECT_EQ(log.get_range().first_queued, SequenceNumber{15'000});
  EXPECT_EQ(OutboxLog(flash).read_message(SequenceNumber{15'000}).value().state,
            MessageState::kQueued);
}

}  // namespace
}  // namespace fieldmesh
