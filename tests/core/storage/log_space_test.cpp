// Each log makes room again after any number of failed or interrupted attempts.
#include <gtest/gtest.h>

#include "core/storage/page_map.h"
#include "core/transport/flash_message_store.h"
#include "core/update/program_store.h"
#include "support/storage/message_store_model.h"
#include "support/storage/revocation_fixture.h"

namespace fieldmesh {
namespace {

constexpr std::array kLedgerKinds{LedgerKind::kHolders, LedgerKind::kSeries, LedgerKind::kSettings};
constexpr NodeId kRevokedPumpId{9};
constexpr RequestTag kTag{77};
constexpr int kRepetitionCount = 30;

LedgerRecord make_ledger(LedgerKind kind) {
  return LedgerRecord(make_payload(1 + to_underlying(kind), LedgerRecord::capacity()));
}
ValveRecord make_valve_record() { return ValveRecord(make_payload(4, 20)); }

/// A store that has booted, on the page map that a node uses.
struct BootedStore {
  explicit BootedStore(MemoryFlash& flash) : pages(flash), store(pages) { store.record_boot(); }

  PageMap pages;
  FlashMessageStore store;
};

/// The first page of the control log has the only copy of each kind of state.
MemoryFlash make_initial_flash() {
  MemoryFlash flash;
  BootedStore booted(flash);
  FlashMessageStore& store = booted.store;
  for (const LedgerKind kind : kLedgerKinds)
    EXPECT_TRUE(store.save_ledger_record(kind, make_ledger(kind)));
  store.record_revoked_pump(kRevokedPumpId);
  EXPECT_TRUE(store.save_request_tag(kTag) && store.save_valve_record(make_valve_record()) &&
              store.append_outbox(kModelStream, {}, make_payload(1, 200), {}));
  return flash;
}

/// Appends boot counts, without an eviction, until the log refuses one or `page_count` are free.
void fill_control_log(MemoryFlash& flash, std::size_t page_count) {
  PageMap pages(flash);
  RecordLog log(pages, kInboxControlRegion, 1);
  for (std::uint16_t count = 2; (page_count == 0 || log.get_free_page_count() > page_count ||
                                 get_append_position(log.get_end(), 2) == log.get_end()) &&
                                log.append_record(RecordType::kBootCount, encode_integer<2>(count));
       ++count) {
  }
}

void expect_initial_state(const FlashMessageStore& store) {
  for (const LedgerKind kind : kLedgerKinds)
    EXPECT_TRUE(std::ranges::equal(store.read_ledger_record(kind).value_or(LedgerRecord{}),
                                   make_ledger(kind)));
  EXPECT_TRUE(store.is_pump_revoked(kRevokedPumpId));
  EXPECT_TRUE(store.has_request_tag(kTag, [](ByteView) { return RequestTag{}; }));
  EXPECT_TRUE(std::ranges::equal(store.get_valve_record(), make_valve_record()));
  EXPECT_GT(store.get_boot_count(), 1000);
  EXPECT_TRUE(store.read_outbox(SequenceNumber{0}));
}

/// Writes more than a lap of both inbox logs, which must keep the initial state.
void expect_working_store(MemoryFlash& flash) {
  flash.cycle_power(0);
  {
    BootedStore booted(flash);
    FlashMessageStore& store = booted.store;
    expect_initial_state(store);
    for (std::size_t index = 0; index < 170; ++index) {
      store.release_inbox(store.get_last_inbox_cursor());
      ASSERT_TRUE(
          store.append_inbox(kModelPump, {kModelStream, to_sequence(index)},
                             index % 8 == 0 ? MessageKind::kValve : MessageKind::kApplication,
                             make_payload(index, 200)));
      if (index % 4 != 0) continue;
      ASSERT_TRUE(store.save_ledger_record(kLedgerKinds[0], make_ledger(kLedgerKinds[0])));
    }
    EXPECT_FALSE(store.is_control_log_full());
  }
  expect_initial_state(BootedStore(flash).store);
}

/// The parameter is the number of free pages: 1 before the first eviction, and 0 in a log that
/// version 0.4.0 has filled with interrupted ones.
class ControlLogSpaceTest : public testing::TestWithParam<std::size_t> {
 protected:
  ControlLogSpaceTest() { fill_control_log(initial, GetParam()); }

  /// Calls `run_attempt` kRepetitionCount times for each operation of a boot, on a copy of the
  /// initial flash.
  template <typename RunAttempt>
  void repeat_at_each_operation(RunAttempt run_attempt) {
    MemoryFlash measured = initial;
    const BootedStore booted(measured);
    const std::uint64_t operation_count =
        measured.get_counters().operation_count - initial.get_counters().operation_count;
    ASSERT_GT(operation_count, 20U) << "the boot must evict a page";
    for (std::uint64_t index = 0; index < operation_count && !HasFailure(); ++index) {
      SCOPED_TRACE(testing::Message() << "operation " << index);
      MemoryFlash flash = initial;
      for (int repetition = 0; repetition < kRepetitionCount; ++repetition)
        run_attempt(flash, index, index * kRepetitionCount + repetition);
      expect_working_store(flash);
    }
  }

  MemoryFlash initial = make_initial_flash();
};
INSTANTIATE_TEST_SUITE_P(FreePageCounts, ControlLogSpaceTest, testing::Values(1, 0));

TEST_P(ControlLogSpaceTest, BootsThatLosePowerAtOneOperationLeaveRoom) {
  repeat_at_each_operation([](MemoryFlash& flash, std::uint64_t index, std::uint64_t seed) {
    flash.schedule_power_loss(index);
    const BootedStore booted(flash);
    flash.cycle_power(seed);
  });
}

TEST_P(ControlLogSpaceTest, BootsWithOneFailedOperationLeaveRoom) {
  repeat_at_each_operation([](MemoryFlash& flash, std::uint64_t index, std::uint64_t seed) {
    flash.inject_io_errors(index, 1);
    const BootedStore booted(flash);
    flash.inject_io_errors(0, 0);
    flash.cycle_power(seed);
  });
}

TEST_P(ControlLogSpaceTest, WritesThatFailAtRandomLeaveRoom) {
  for (std::uint64_t seed = 0; seed < 20 && !HasFailure(); ++seed) {
    SCOPED_TRACE(testing::Message() << "seed " << seed);
    std::mt19937_64 random(seed);
    MemoryFlash flash = initial;
    flash.inject_io_errors(1, 1);
    std::optional<BootedStore> booted(flash);
    for (int attempt = 0; attempt < 600; ++attempt) {
      flash.inject_io_errors(random() % (2 + seed), 1);
      if (random() % 16 == 0) {
        flash.cycle_power(random());
        booted.emplace(flash);
        expect_initial_state(booted->store);
      }
      const LedgerKind kind = kLedgerKinds[seed % kLedgerKinds.size()];
      std::ignore = seed % 2 == 0 ? booted->store.save_ledger_record(kind, make_ledger(kind))
                                  : booted->store.save_valve_record(make_valve_record());
    }
    flash.inject_io_errors(0, 0);
    EXPECT_TRUE(booted->store.save_valve_record(make_valve_record())) << "without a restart";
    expect_working_store(flash);
  }
}

TEST(ControlLogSpaceWithFullInboxTest, FullLogIsReportedUntilAClientReads) {
  MemoryFlash flash = make_initial_flash();
  {
    BootedStore booted(flash);
    for (std::size_t index = 0;
         booted.store.append_inbox(kModelPump, {kModelStream, to_sequence(index)},
                                   MessageKind::kApplication, make_payload(index, 200));
         ++index) {
    }
  }
  fill_control_log(flash, 0);
  BootedStore booted(flash);
  EXPECT_FALSE(booted.store.save_valve_record(make_valve_record()));
  EXPECT_TRUE(booted.store.is_control_log_full());
  EXPECT_TRUE(booted.store.read_inbox(InboxCursor{0}));

  booted.store.release_inbox(booted.store.get_last_inbox_cursor());
  EXPECT_FALSE(booted.store.is_control_log_full());
  expect_working_store(flash);
}

/// Fails the sync after each write that `should_fail` selects.
class SyncFailingFlash final : public Flash {
 public:
  void read_bytes(std::size_t address, MutableByteView output) override {
    flash.read_bytes(address, output);
  }
  bool write_bytes(std::size_t address, ByteView bytes) override {
    if (should_fail && should_fail(address % kFlashPageBytes, RecordType{bytes[0]}))
      flash.inject_io_errors(1, 1);
    return flash.write_bytes(address, bytes);
  }
  EraseProgress step_erase(std::size_t page_index) override { return flash.step_erase(page_index); }
  bool sync_writes() override { return flash.sync_writes(); }

  MemoryFlash flash;
  std::function<bool(std::size_t offset, RecordType type)> should_fail;
};

TEST(OutboxSpaceTest, FullOutboxEmptiesAfterFailedCompletionsHaveUsedItsReserve) {
  SyncFailingFlash flash;
  OutboxLog log(flash);
  const auto append_reading = [&] {
    return log.append_message(kModelStream, {}, make_payload(1, kMaxPayloadBytes), {});
  };
  while (append_reading()) continue;
  finish_maintenance(log);
  flash.flash.inject_io_errors(1, 1);  // The sync of the marker, which cannot be written again.
  flash.should_fail = [](std::size_t /*offset*/, RecordType type) {
    return type == RecordType::kOutboxCompletion;
  };
  for (int count = 0; count < 400 && log.get_range().first_queued == SequenceNumber{0}; ++count)
    std::ignore = log.complete_message(MessageState::kAcknowledged);
  flash.should_fail = nullptr;
  const SequenceNumber end = log.get_range().end;
  while (log.get_range().first_queued < end)
    ASSERT_TRUE(log.complete_message(MessageState::kAcknowledged));
  EXPECT_TRUE(append_reading());
  EXPECT_EQ(OutboxLog(flash).get_range().first_queued, end);
}

TEST(SerialLogSpaceTest, FailedConfirmationsUseOneEntry) {
  for (const std::uint64_t failed_operation : {0, 1}) {
    MemoryFlash flash;
    ProgramStore program(flash, test_crypto, kTestRoot.get_public_key());
    for (int attempt = 0; attempt < 600; ++attempt) {
      flash.inject_io_errors(failed_operation, 2);
      if (program.confirm_serial(7)) break;
    }
    flash.inject_io_errors(0, 0);
    EXPECT_TRUE(program.confirm_serial(7) && program.confirm_serial(8));
    EXPECT_EQ(program.read_confirmed_serial(), 8U);
  }
}

/// The parameter is the number of ids in each order.
class OrderLogSpaceTest : public testing::TestWithParam<std::size_t> {};
INSTANTIATE_TEST_SUITE_P(IdCounts, OrderLogSpaceTest, testing::Values(1, 30));

TEST_P(OrderLogSpaceTest, CompactionInWhichMostCopiesFailLeavesRoom) {
  SyncFailingFlash flash;
  std::optional<ObservedLog> node(flash);
  Revocations expected;
  const auto add_order = [&](const Revocations& revocations) {
    expected.merge_from(revocations);
    return node->receive_order(revocations.sign_order());
  };
  for (std::size_t index = 0; index < 60; ++index)
    ASSERT_EQ(add_order(make_id_range(1 + index * GetParam(), GetParam())), OrderOutcome::kApplied);
  // Each rotation makes the previous one obsolete, and compaction starts after these.
  while (flash.flash.get_counters().written_word_count * kFlashWordBytes < 24 * kFlashPageBytes)
    ASSERT_EQ(add_order({.rotation_count = expected.rotation_count + 1}), OrderOutcome::kApplied);

  // Each page gets one copy, and failed ones fill the rest.
  flash.should_fail = [](std::size_t offset, RecordType type) {
    return type == RecordType::kOrderHead && offset != kPageHeaderBytes;
  };
  for (int step = 0; step < 6000; ++step) std::ignore = node->log.step_maintenance();
  flash.should_fail = nullptr;
  EXPECT_EQ(add_order(make_id_range(50'000, 1)), OrderOutcome::kApplied);
  node.emplace(flash);
  EXPECT_TRUE(expected.matches_state(node->log.get_state()));
  EXPECT_EQ(add_order(make_id_range(60'000, 8000)), OrderOutcome::kApplied);
}

}  // namespace
}  // namespace fieldmesh
