// A controller confirms a new state at once, and relays merge the confirmations.
#include "support/transport/testbed.h"

namespace fieldmesh::test {
namespace {

struct StateConfirmationTest : SessionTest {
  bool has_confirmed() const { return pump.transport->list_controllers().at(0).has_current_key; }
  /// Returns a batch for the present state with `count` other controllers, whose tags are zero.
  Segment make_batch(std::uint32_t first_id, std::uint32_t count) const {
    Segment batch = start_confirmation_batch(controller.revocations->get_state().digest);
    for (std::uint32_t index = 0; index < count; ++index)
      EXPECT_TRUE(add_confirmation_group(batch, make_group(NodeId{first_id + 20000 * index})));
    return batch;
  }
  static ConfirmationGroup make_group(NodeId id, const ConfirmationTag& tag = {}) {
    ConfirmationGroup group{.tag = tag};
    group.ids.push_back(id);
    return group;
  }
  static std::vector<NodeId> list_ids(std::initializer_list<ByteView> batches) {
    std::vector<NodeId> ids;
    for (const ByteView batch : batches) {
      for (ConfirmationReader reader(batch); const auto group = reader.read_group();)
        std::ranges::copy(group->ids, std::back_inserter(ids));
    }
    std::ranges::sort(ids);
    return ids;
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

TEST_F(StateConfirmationTest, RelayMergesGroupsAndLosesNone) {
  revoke_node(NodeId{900});
  Segment first = make_batch(100, 36);
  Segment second = make_batch(101, 36);
  Segment foreign = make_batch(102, 1);
  Segment own = start_confirmation_batch({});
  ASSERT_TRUE(add_confirmation_group(own, make_group(kControllerId)));
  const std::vector<NodeId> expected_ids = list_ids({first, second, own});
  EXPECT_TRUE(controller.transport->merge_segment(kPumpId, first));
  EXPECT_FALSE(controller.transport->merge_segment(kPumpId, second));
  EXPECT_FALSE(controller.transport->merge_segment(NodeId{7}, foreign));
  run_for(300ms);

  ASSERT_EQ(path.history.size(), 2U);  // The controller's own tag has followed the full batch.
  EXPECT_EQ(list_ids({path.history[0].bytes, path.history[1].bytes, second}), expected_ids);
  EXPECT_TRUE(has_confirmed());  // The invalid tags are in closed groups.
}

TEST_F(StateConfirmationTest, BatchHoldsOverEightyControllersOfALargeFarm) {
  Segment batch = start_confirmation_batch({});
  std::uint32_t count = 0;
  while (add_confirmation_group(batch, make_group(NodeId{1 + count * 61'803 % 100'000}))) ++count;
  EXPECT_GT(count, 80U);
  EXPECT_EQ(list_ids({batch}).size(), count);
}

TEST_F(StateConfirmationTest, LateBatchIsNotDelayed) {
  revoke_node(NodeId{900});
  run_for(2s);
  for (int count = 0; count < 2; ++count) {
    Segment batch = make_batch(100, 2);
    EXPECT_FALSE(controller.transport->merge_segment(kPumpId, batch));
    EXPECT_EQ(list_ids({batch}).size(), 2U);
  }
}

TEST_F(StateConfirmationTest, ControllerWaitsBrieflyForTheFinalKey) {
  path.settings.drop_filter = drop_downward;
  for (const bool has_final_key : {true, false}) {
    revoke_node(NodeId{has_final_key ? 900U : 901U});
    controller.transport->handle_key_adoption(/*is_awaiting_final_key=*/true);
    run_for(300ms);
    EXPECT_FALSE(has_confirmed());
    if (has_final_key) controller.transport->handle_key_adoption(/*is_awaiting_final_key=*/false);
    run_for(has_final_key ? 200ms : 500ms);
    EXPECT_TRUE(has_confirmed());
  }
}

TEST_F(StateConfirmationTest, GroupNeedsTheTagOfEachOfItsIds) {
  const Datagram genuine = capture_batch();
  const ConfirmationTag tag = ConfirmationReader(genuine.bytes).read_group().value().tag;
  const auto deliver_group = [&](std::initializer_list<std::uint8_t> increments,
                                 const ConfirmationTag& group_tag) {
    Segment batch(ByteView(genuine.bytes).first(kConfirmationHeaderBytes));
    Writer(batch).write_u8(static_cast<std::uint8_t>(increments.size())).write_bytes(group_tag);
    Writer(batch).write_bytes(increments);
    pump.transport->handle_segment(NodeId{50}, batch);
  };
  deliver_group({2, 0}, {});  // The two tags of the repeated id would sum to zero.
  deliver_group({2, 5}, tag);
  deliver_group({2}, {});
  EXPECT_FALSE(has_confirmed());
  deliver_group({2}, tag);
  EXPECT_TRUE(has_confirmed());
}

TEST_F(StateConfirmationTest, GroupsCombineTheirTagsUnlessTheyShareAnId) {
  Segment batch = start_confirmation_batch({});
  ASSERT_TRUE(add_confirmation_group(batch, make_group(NodeId{kMaxNodeId}, {1, 2})));
  ASSERT_TRUE(add_confirmation_group(batch, make_group(NodeId{5}, {3, 4})));
  ASSERT_TRUE(add_confirmation_group(batch, make_group(NodeId{5}, {3, 4})));
  ConfirmationReader reader(batch);
  const ConfirmationGroup combined = reader.read_group().value();
  EXPECT_THAT(combined.ids, testing::ElementsAre(NodeId{5}, NodeId{kMaxNodeId}));
  EXPECT_EQ(combined.tag, (ConfirmationTag{2, 6}));
  EXPECT_EQ(reader.read_group().value().tag, (ConfirmationTag{3, 4}));
  EXPECT_FALSE(reader.read_group());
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
    ++guess.bytes[kConfirmationHeaderBytes + 1];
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
  run_for(400ms);
  ASSERT_FALSE(has_confirmed());
  run_for(600ms);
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
