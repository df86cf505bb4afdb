#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "support/storage/revocation_fixture.h"

namespace fieldmesh {
namespace {

/// Stores `orders`, then abandons large orders until the log needs compaction.
MemoryFlash make_fragmented_flash(const std::vector<Revocations>& orders) {
  MemoryFlash flash;
  ObservedLog node(flash);
  for (const Revocations& order : orders) EXPECT_TRUE(node.log.add_order(order.sign_order()));
  const auto abandoned = make_id_range(500'000, 1200).sign_order();
  while (flash.get_counters().written_word_count * kFlashWordBytes < 24 * kFlashPageBytes) {
    EXPECT_EQ(node.receive_order(abandoned, 10), OrderOutcome::kIncomplete);
  }
  return flash;
}

TEST(RevocationLogFaultTest, PowerLossLeavesOldOrNewState) {
  MemoryFlash initial;
  const Revocations before = make_id_range(1, 1100);
  const Revocations after = make_id_range(1, 1300);
  const auto order = after.sign_order();
  ASSERT_TRUE(ObservedLog(initial).log.add_order(before.sign_order()));
  bool is_confirmed = false;
  interrupt_each_operation(
      initial, 4,
      [&](MemoryFlash& flash) {
        ObservedLog node(flash);
        is_confirmed = node.receive_order(order).has_value();
        EXPECT_EQ(node.reported_ids.size(), is_confirmed ? 200U : 0U);
      },
      [&](MemoryFlash& flash) {
        ObservedLog node(flash);
        EXPECT_TRUE(after.matches_state(node.log.get_state()) ||
                    (!is_confirmed && before.matches_state(node.log.get_state())));
        EXPECT_TRUE(node.receive_order(order));
        EXPECT_TRUE(after.matches_state(ObservedLog(flash).log.get_state()));
      });
}

TEST(RevocationLogFaultTest, PowerLossDuringCompactionKeepsState) {
  const MemoryFlash initial =
      make_fragmented_flash({make_id_range(1, 1), make_id_range(2, 1500), make_id_range(1502, 1)});
  const Revocations expected = make_id_range(1, 1502);
  interrupt_each_operation(
      initial, 1,
      [&](MemoryFlash& flash) {
        ObservedLog node(flash);
        // This order pins the end of the log, so compaction has to copy the earlier ones.
        if (node.log.add_order(Revocations{{}, 1}.sign_order())) finish_maintenance(node.log);
        EXPECT_TRUE(flash.has_lost_power() || flash.get_counters().written_word_count >
                                                  initial.get_counters().written_word_count + 1000);
      },
      [&](MemoryFlash& flash) {
        ObservedLog node(flash);
        const Revocations model{expected.ids, node.log.get_state().rotation_count};
        EXPECT_TRUE(model.matches_state(node.log.get_state()));
        finish_maintenance(node.log);
        EXPECT_TRUE(model.matches_state(ObservedLog(flash).log.get_state()));
        EXPECT_EQ(node.log.get_order_count(), 3 + model.rotation_count);
      });
}

TEST(RevocationLogFaultTest, RepeatedlyInterruptedCopyDoesNotExhaustSpace) {
  Revocations model = make_id_range(1, kMaxOrderIdCount);
  MemoryFlash flash = make_fragmented_flash({model});
  ASSERT_TRUE(ObservedLog(flash).log.add_order(Revocations{{}, 1}.sign_order()));
  for (std::uint64_t seed = 0; seed < 12; ++seed) {
    ObservedLog node(flash);
    flash.schedule_power_loss(200);
    finish_maintenance(node.log);
    ASSERT_TRUE(flash.has_lost_power());
    flash.cycle_power(seed);
  }
  model.rotation_count = 2;
  EXPECT_EQ(ObservedLog(flash).log.add_order(model.sign_order()), OrderOutcome::kApplied);
  EXPECT_TRUE(model.matches_state(ObservedLog(flash).log.get_state()));
}

TEST(RevocationLogFaultTest, CorruptByteLosesWholeOrdersOnly) {
  const std::vector<Revocations> orders{make_id_range(1, 1), make_id_range(2, 120), {{}, 3}};
  std::vector<Revocations> valid_states(orders.size() + 1);  // All orders but one, then all.
  MemoryFlash initial;
  for (std::size_t index = 0; index < orders.size(); ++index) {
    ASSERT_TRUE(ObservedLog(initial).log.add_order(orders[index].sign_order()));
    for (Revocations& state : valid_states) {
      if (&state != &valid_states[index]) state.merge_from(orders[index]);
    }
  }
  const std::size_t written_bytes = initial.get_counters().written_word_count * kFlashWordBytes;
  for (std::size_t offset = 0; offset < written_bytes; ++offset) {
    MemoryFlash flash = initial;
    flash.corrupt_byte(kOrderRegion.first_page * kFlashPageBytes + offset, 0x10);
    const RevocationState state = ObservedLog(flash).log.get_state();
    ASSERT_TRUE(std::any_of(valid_states.begin(), valid_states.end(), [&](const auto& valid) {
      return valid.matches_state(state);
    })) << offset;
  }
}

TEST(RevocationLogFaultTest, CorruptionAfterBootDoesNotEnterNextState) {
  MemoryFlash flash;
  ObservedLog node(flash);
  ASSERT_TRUE(node.log.add_order(make_id_range(1, 1).sign_order()));
  const std::size_t id_offset = kPageHeaderBytes + kRecordHeaderBytes + OrderLayout::kHeaderBytes;
  flash.corrupt_byte(kOrderRegion.first_page * kFlashPageBytes + id_offset, 0x01);
  ASSERT_TRUE(node.log.add_order(make_id_range(2, 1).sign_order()));
  EXPECT_TRUE(make_id_range(2, 1).matches_state(node.log.get_state()));
  ASSERT_EQ(node.receive_order(make_id_range(1, 1).sign_order()), OrderOutcome::kApplied);
  EXPECT_TRUE(make_id_range(1, 2).matches_state(node.log.get_state()));
}

TEST(RevocationLogFaultTest, DroppingLastCorruptOrderKeepsPagesOfPartialOrder) {
  MemoryFlash flash;
  ObservedLog node(flash);
  ASSERT_TRUE(node.log.add_order(make_id_range(1, 1).sign_order()));
  flash.corrupt_byte(kOrderRegion.first_page * kFlashPageBytes + kPageHeaderBytes, 0x40);
  const Revocations large = make_id_range(2, 3000);
  ASSERT_EQ(node.receive_order(large.sign_order()), OrderOutcome::kApplied);
  EXPECT_EQ(node.read_order(0), large.sign_order());
  EXPECT_TRUE(large.matches_state(node.log.get_state()));
}

TEST(RevocationLogFaultTest, OrderWithARefusedMiddleChunkExcludesItsIds) {
  MemoryFlash flash;
  ObservedLog node(flash);
  finish_maintenance(node.log);
  flash.inject_io_errors(4, UINT32_MAX);
  EXPECT_EQ(node.receive_order(make_id_range(1, 900).sign_order()),
            tl::unexpected(OrderError::kStorageFailure));
  EXPECT_TRUE(node.log.has_lost_orders());
  EXPECT_TRUE(node.log.is_revoked(NodeId{1}));
}

Revocations generate_revocations() {
  Revocations revocations =
      make_id_range(*rc::gen::inRange(1, 300), *rc::gen::element(0, 1, 2, 34, 35, 94, 95, 340, 900),
                    *rc::gen::element(1, 3));
  revocations.rotation_count = *rc::gen::inRange(0, 50);
  return revocations;
}

RC_GTEST_PROP(RevocationLogFaultTest, MatchesModelUnderFaults, ()) {
  Revocations model = make_id_range(1, 50);
  static const MemoryFlash initial = make_fragmented_flash({model});
  MemoryFlash flash = initial;
  for (int boot_count = *rc::gen::inRange(1, 5); boot_count > 0; --boot_count) {
    ObservedLog node(flash);
    flash.schedule_power_loss(*rc::gen::inRange(0, 600));
    flash.inject_io_errors(*rc::gen::inRange(0, 300), *rc::gen::inRange(0, 4));
    std::vector<Revocations> possible_states;  // A failed order can still be durable.
    for (int order_count = 0; order_count < 6 && !flash.has_lost_power(); ++order_count) {
      const Revocations revocations = generate_revocations();
      const auto result = node.receive_order(revocations.sign_order(), *rc::gen::element(2, 99));
      if (!result) {
        possible_states.emplace_back(model).merge_from(revocations);
      } else if (*result != OrderOutcome::kIncomplete) {
        model.merge_from(revocations);
      }
      for (int step = *rc::gen::inRange(0, 80); step > 0; --step) node.log.step_maintenance();
      RC_ASSERT(model.matches_state(node.log.get_state()));
      const NodeId id{*rc::gen::inRange(1U, 1000U)};
      if (possible_states.empty()) RC_ASSERT(!node.log.has_lost_orders());
      if (node.log.is_revoked(id) == model.ids.contains(id)) continue;
      RC_ASSERT(node.log.is_revoked(id) && node.log.has_lost_orders());
      RC_ASSERT(std::ranges::any_of(
          possible_states, [id](const Revocations& state) { return state.ids.contains(id); }));
    }
    flash.cycle_power(*rc::gen::arbitrary<std::uint64_t>());
    const RevocationState loaded = ObservedLog(flash).log.get_state();
    for (const Revocations& state : possible_states) {
      if (state.matches_state(loaded)) model.merge_from(state);
    }
    RC_ASSERT(model.matches_state(loaded));
  }
}

}  // namespace
}  // namespace fieldmesh
