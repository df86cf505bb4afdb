// A controller confirms a new state at once, and relays merge the confirmations.
#include "support/transport/testbed.h"

namespace fieldmesh::test {
namespace {

struct StateConfirmationTest : SessionTest {
  bool has_confirmed() const { return pump.transport->list_controllers().at(0).has_current_key; }
  /// Returns a batch for the present state with `count` entries of other controllers.
  Segment make_batch(std::uint32_t count) const {
    Segment batch = start_confirmation_batch(controller.revocations->get_state().digest);
    for (std::uint32_t index = 0; index < count; ++index)
      Writer(batch).write_node_id(NodeId{100 + index}).write_bytes(ConfirmationTag{});
    return batch;
  }
  /// Gives both nodes a new state, and returns the controller's batch without delivering it.
  Datagram capture_batch() {
    path.settings.drop_filter = drop_all;
    path.history.clear();
    revoke_node(NodeId{900 + pump.revocations->get_state().revoked_count});
    run_for(1s);
    return *std::ranges::find_if(path.history, [](const Datagram& datagram) {
      return datagram.has_type(SegmentType::kStateConfirmations);
    });
  }
};

TEST_F(StateConfirmationTest, IdleControllerConfirmsWithinASecond) {
  revoke_node(NodeId{900});
  ASSERT_FALSE(has_confirmed());
  run_for(1s);
  EXPECT_TRUE(has_confirmed());
  EXPECT_EQ(path.history.size(), 1U);
}

TEST_F(StateConfirmationTest, RelayMergesEntriesAndLosesNone) {
  revoke_node(NodeId{900});
  Segment first = make_batch(20);
  Segment second = make_batch(10);
  Segment foreign = make_batch(1);
  EXPECT_TRUE(controller.transport->merge_segment(kPumpId, first));
  EXPECT_FALSE(controller.transport->merge_segment(kPumpId, second));
  EXPECT_FALSE(controller.transport->merge_segment(NodeId{7}, foreign));
  run_for(1s);

  ASSERT_EQ(path.history.size(), 1U);
  EXPECT_GT(second.size() + kConfirmationEntryBytes, kMaxSegmentBytes);
  EXPECT_EQ(path.history[0].bytes.size() + second.size(),
            2 * kConfirmationHeaderBytes + 31 * kConfirmationEntryBytes);
  EXPECT_TRUE(has_confirmed());  // The invalid tags beside its own have spoiled nothing.
}

TEST_F(StateConfirmationTest, LateBatchesAreMergedButALoneOneIsNotDelayed) {
  revoke_node(NodeId{900});
  run_for(2s);
  path.history.clear();
  Segment batch = make_batch(2);
  EXPECT_FALSE(controller.transport->merge_segment(kPumpId, batch));
  EXPECT_EQ(batch.size(), make_batch(2).size());
  for (int count = 0; count < 5; ++count)
    EXPECT_TRUE(controller.transport->merge_segment(kPumpId, batch));
  run_for(100ms);

  ASSERT_EQ(path.history.size(), 1U);
  EXPECT_EQ(path.history[0].bytes.size(), kConfirmationHeaderBytes + 10 * kConfirmationEntryBytes);
}

TEST_F(StateConfirmationTest, TagOfAnotherStateOrAGuessConfirmsNothing) {
  Datagram replay = capture_batch();
  const Datagram genuine = capture_batch();
  std::copy_n(genuine.bytes.begin(), kConfirmationHeaderBytes, replay.bytes.begin());
  deliver_datagram(replay);
  EXPECT_FALSE(has_confirmed());
  deliver_datagram(genuine);
  EXPECT_TRUE(has_confirmed());

  const Datagram next = capture_batch();
  Datagram guess = next;
  for (int attempt = 0; attempt < 16; ++attempt) {
    ++guess.bytes[guess.bytes.size() - 1];
    deliver_datagram(guess);
  }
  deliver_datagram(next);
  EXPECT_FALSE(has_confirmed());
}

TEST_F(StateConfirmationTest, PumpAsksAControllerWhoseConfirmationIsLost) {
  path.settings.drop_filter = [](const Datagram& datagram) {
    return datagram.has_type(SegmentType::kStateConfirmations);
  };
  revoke_node(NodeId{900});
  run_for(1s);
  ASSERT_FALSE(has_confirmed());
  run_for(2s);
  EXPECT_TRUE(has_confirmed());
}

TEST_F(StateConfirmationTest, PumpDoesNotAwaitAControllerThatReportsElsewhere) {
  path.settings.drop_filter = drop_all;
  pump.apply_order(environment.authority.sign_assignments({{kControllerId, NodeId{9}}}).value());
  run_for(10s);
  EXPECT_FALSE(has_confirmed());
  EXPECT_EQ(path.count_segments(SegmentType::kDownControl), 0U);
}

TEST_F(StateConfirmationTest, PumpAsksRarelyOnASlowRadio) {
  path.settings.frame_time = 8ms;
  path.history.clear();
  path.settings.drop_filter = drop_all;
  revoke_node(NodeId{900});
  run_for(10s);
  EXPECT_EQ(path.count_segments(SegmentType::kDownControl), 2U);
}

}  // namespace
}  // namespace fieldmesh::test
