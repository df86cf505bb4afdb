// Replays and forgeries by a simulated thief, before and after its revocation.
#include "core/epoch/order_receiver.h"
#include "core/epoch/token_window.h"
#include "faults/fault_mesh.h"

namespace fieldmesh::harness {
namespace {

using ThiefTest = PowerModeTest;
INSTANTIATE_FOR_POWER_MODES(ThiefTest);

constexpr NodeId kThief{6};

TEST_P(ThiefTest, ReplayOfEveryOldControlFrameChangesNothing) {
  FaultScenario scenario(GetParam(), 3, 2);
  scenario.duration = 160s;
  NodeIds ids = scenario.add_spare_nodes(40);
  ids.push_back(kThief);
  scenario.add_event(2s, Action::kKill, {NodeId{2}});
  scenario.add_rotation(5s, {kPump});
  scenario.add_revocation(10s, ids, {kPump});
  scenario.add_event(20s, Action::kRestart, {NodeId{2}});
  scenario.add_rotation(35s, {kPump});
  FaultMesh mesh(scenario);
  std::vector<FrameBuffer> recording;
  std::set<FrameType> types;
  mesh.add_frame_tap([&](NodeId /*sender*/, const Frame& frame) {
    if (mesh.simulation.get_time() >= 45s) return;
    recording.emplace_back(frame.bytes);
    types.insert(frame.header.type);
  });
  mesh.simulation.run_until(50s);
  using enum FrameType;
  ASSERT_THAT(types, testing::IsSupersetOf({kBeacon, kKeyOffer, kHello, kHelloReply, kHelloConfirm,
                                            kStatus, kOrderBroadcast, kOrderRequest, kOrderChunk,
                                            kPacket, kReceipts, kRouteUpdate}));
  ASSERT_EQ(types.contains(kWake), GetParam() == PowerMode::kLow);

  const NodeIds honest_ids = make_id_range(1, 5);
  for (const FrameBuffer& frame : recording) {
    for (const NodeId id : honest_ids) mesh.simulation.get_node(id).inject_frame(frame);
    mesh.simulation.run_until(mesh.simulation.get_time() + Duration{100s} / std::ssize(recording));
  }
  expect_all_acknowledged(mesh.expect_no_violation());
  mesh.expect_common_key(43, {kThief});
  for (const NodeId id : honest_ids) {
    EXPECT_GT(mesh.get_drop_count(id, DropReason::kReplay), 0U);
    EXPECT_LT(mesh.find_events(EventType::kEpoch, id).back().time, 50s);
    for (const HistoryEvent& event : mesh.find_events(EventType::kRoute, id))
      EXPECT_LT(to_seconds(event.time), 50);
  }
}

/// Returns the broadcast of `order` under a random signature. Its token is still genuine.
FrameBuffer forge_order_broadcast(ByteVector order, Entropy& entropy) {
  entropy.fill_random(MutableByteView(order).last(sizeof(Signature)));
  return encode_order_broadcast(kThief, {Epoch{2}, {parse_order(order).value().id, 0}, order});
}

TEST_P(ThiefTest, ForgeriesWithAGenuineTokenHaveBoundedCostAndNoEffect) {
  constexpr Duration kAttackDuration = 30s;
  const NodeIds victims{NodeId{2}, NodeId{5}, NodeId{7}, NodeId{10}};
  FaultScenario scenario(GetParam(), 4, 4);
  scenario.add_rotation(-10s, {kPump});
  scenario.add_revocation(kAttackDuration + 1s, {kThief}, {kPump});
  // A second run of the scenario signs the same order, which gives the thief an early copy.
  ByteVector order;
  {
    FaultMesh rehearsal(scenario);
    rehearsal.add_frame_tap([&](NodeId /*sender*/, const Frame& frame) {
      if (frame.header.type != FrameType::kOrderBroadcast) return;
      const ByteView chunk = parse_order_chunk_message(frame.body).value().chunk;
      order.assign(chunk.begin(), chunk.end());
    });
    rehearsal.simulation.run_until(kAttackDuration + 3s);
  }
  FaultMesh mesh(scenario);
  std::map<NodeId, int> relay_counts;
  mesh.add_frame_tap([&](NodeId sender, const Frame& frame) {
    if (frame.header.type == FrameType::kOrderBroadcast) ++relay_counts[sender];
  });
  mesh.simulation.run_until(0s);
  relay_counts.clear();
  const auto count_written_bytes = [&] {
    std::uint64_t byte_count = 0;
    for (const NodeId id : make_id_range(1, 16)) {
      const FlashWear& wear = mesh.simulation.get_node(id).get_disk().get_wear();
      byte_count += wear.key_byte_count + wear.order_byte_count;
    }
    return byte_count;
  };
  const std::uint64_t written_byte_count = count_written_bytes();
  SeededEntropy entropy(radio::Random(1));
  for (ScenarioTime time = 0s; time < kAttackDuration; time += 500ms) {
    mesh.simulation.run_until(time);
    for (const NodeId id : victims) {
      mesh.simulation.get_node(id).inject_frame(forge_order_broadcast(order, entropy));
    }
  }

  EXPECT_FALSE(relay_counts.empty()) << "the forgery was not relayed";
  mesh.expect_common_key(1);
  for (const NodeId id : make_id_range(1, 16)) {
    SCOPED_TRACE(to_underlying(id));
    const std::uint32_t repeat_count =
        std::ranges::count(victims, id) > 0
            ? OrderReceiver::kForgeryCredit + kAttackDuration / kForgeryRate.interval
            : 0;
    EXPECT_LE(relay_counts[id], TokenWindow::kMaxEarlyRelayCount);
    // Each neighbour may relay a different forgery.
    EXPECT_LE(mesh.get_drop_count(id, DropReason::kBadOrder),
              mesh.get_status(id).neighbor_count + repeat_count);
  }
  EXPECT_EQ(count_written_bytes(), written_byte_count);
  mesh.simulation.run_until(kAttackDuration + 6s);
  mesh.expect_common_key(2, {kThief});
  expect_all_acknowledged(mesh.expect_no_violation());
}

TEST_P(ThiefTest, ForgedOrderBroadcastsHaveBoundedCostAndNoEffect) {
  constexpr Duration kAttackDuration = 120s;
  FaultScenario scenario(GetParam(), 4, 4);
  scenario.duration = kAttackDuration;
  scenario.add_event(0s, Action::kSteal, {kThief});
  FaultMesh mesh(scenario);
  mesh.simulation.run_until(0s);
  int relayed_count = 0;
  mesh.add_frame_tap([&](NodeId /*sender*/, const Frame& frame) {
    relayed_count += frame.header.type == FrameType::kOrderBroadcast ? 1 : 0;
  });
  SeededEntropy entropy(radio::Random(1));
  const NodeIds victims{NodeId{2}, NodeId{5}, NodeId{7}, NodeId{10}};
  for (ScenarioTime time = 0s; time < kAttackDuration; time += 100ms) {
    mesh.simulation.run_until(time);
    const bool is_single_chunk = time % 200ms == 0s;
    const ByteVector order =
        Authority(entropy).sign_revocation(make_id_range(1, is_single_chunk ? 1 : 100))->bytes;
    const OrderHead head = parse_order(order).value();
    // A different source does not renew the budget.
    const NodeId source = static_cast<NodeId>(1 + time / 100ms % 20);
    for (const NodeId id : victims) {
      for (std::size_t index = 0; index < head.chunk_count; ++index) {
        mesh.simulation.get_node(id).inject_frame(encode_order_broadcast(
            source,
            {Epoch{kMaxEpoch}, {head.id, index}, head.get_layout().get_chunk(order, index)}));
      }
    }
  }

  EXPECT_EQ(relayed_count, 0);
  for (const NodeId id : make_id_range(1, 16)) {
    SCOPED_TRACE(to_underlying(id));
    const std::uint32_t check_count = mesh.get_drop_count(id, DropReason::kBadOrder);
    EXPECT_EQ(check_count > 0, std::ranges::count(victims, id) > 0);
    EXPECT_LE(check_count, 2 + kAttackDuration / kForgeryRate.interval);
    const FlashWear& wear = mesh.simulation.get_node(id).get_disk().get_wear();
    EXPECT_EQ(wear.key_byte_count + wear.order_byte_count, 0U);
  }
  mesh.expect_common_key(0);
  expect_all_acknowledged(mesh.expect_no_violation());
}

TEST_P(ThiefTest, ReplayedHeadWithForgedChunksDelaysNeitherTrafficNorAnOrder) {
  constexpr NodeId kRelay{3};
  FaultScenario scenario(GetParam(), 5, 1);
  scenario.duration = 160s;
  NodeIds ids = scenario.add_spare_nodes(41);
  scenario.add_revocation(0s, NodeIds(ids.begin(), ids.end() - 1), {kPump});
  scenario.add_revocation(15s, ids, {kPump});           // Compacts the first order.
  scenario.add_event(20s, Action::kRestart, {kRelay});  // It forgets that it has seen the head.
  scenario.add_revocation(100s, scenario.add_spare_nodes(1000), {kPump});
  FaultMesh mesh(scenario);
  mesh.restrict_to_chain();
  std::vector<FrameBuffer> chunks;
  mesh.add_frame_tap([&](NodeId sender, const Frame& frame) {
    if (sender == kPump && frame.header.type == FrameType::kOrderBroadcast) {
      chunks.emplace_back(frame.bytes);
    }
  });
  mesh.simulation.run_until(30s);
  const FrameBuffer head = chunks.at(0);
  FrameBuffer forged_chunk = chunks.at(1);
  ++forged_chunk[forged_chunk.size() - 1];
  for (ScenarioTime time = 30s; time < scenario.duration; time += 10ms) {
    mesh.simulation.run_until(time);
    mesh.simulation.get_node(kRelay).inject_frame(time % 100ms == 0s ? head : forged_chunk);
  }
  EXPECT_GT(mesh.get_drop_count(kRelay, DropReason::kBadOrder), 1000U);
  const Outcome outcome = mesh.expect_no_violation();
  expect_all_acknowledged(outcome);
  EXPECT_LT(outcome.report["readings"]["latency_s"]["max"].get<double>(), 5);
  EXPECT_LT(to_seconds(mesh.find_adoption_time(NodeId{5}, 1041)), 110);
}

TEST_P(ThiefTest, ReplayedCompactedOrdersDoNotBlockAnOrderWithoutANewIdInItsHead) {
  FaultScenario scenario(GetParam(), 5, 4);
  scenario.duration = 400s;
  const NodeIds spare_ids = scenario.add_spare_nodes(46);
  for (int index = 0; index < 5; ++index) {  // Each compacts the one before.
    scenario.add_revocation(index * 5s, NodeIds(spare_ids.begin(), spare_ids.begin() + 40 + index),
                            {kPump});
  }
  scenario.add_revocation(25s, {kThief}, {kPump});
  scenario.add_event(30s, Action::kSteal, {kThief}).attacks = {Attack::kReplay};
  scenario.add_revocation(300s, NodeIds(spare_ids.begin() + 5, spare_ids.end()), {kPump});
  FaultMesh mesh(scenario);
  expect_all_acknowledged(mesh.expect_no_violation());
  mesh.expect_common_key(47, {kThief});
}

TEST_P(ThiefTest, LargeOrdersPassAThiefThatForgesAndReplaysTheirChunks) {
  FaultScenario scenario(GetParam(), 4, 4);
  scenario.duration = 200s;
  NodeIds ids = scenario.add_spare_nodes(1000);
  scenario.add_event(1s, Action::kSteal, {kThief}).attacks = {Attack::kReplay, Attack::kForgeEpoch};
  scenario.add_revocation(10s, NodeIds(ids.begin(), ids.begin() + 100), {kPump});
  ids.push_back(kThief);
  scenario.add_revocation(70s, NodeIds(ids.begin() + 500, ids.end()), {kPump});
  scenario.add_revocation(130s, ids, {kPump});
  FaultMesh mesh(scenario);
  int spoofed_count = 0;
  mesh.add_frame_tap([&](NodeId sender, const Frame& frame) {
    const bool is_spoofed = sender != frame.header.source;
    spoofed_count += is_spoofed && frame.header.type == FrameType::kOrderBroadcast ? 1 : 0;
  });
  expect_all_acknowledged(mesh.expect_no_violation());
  EXPECT_GT(spoofed_count, 100);
  mesh.expect_common_key(1001, {kThief});
}

TEST_P(ThiefTest, RevokedThiefForgesLinkAcknowledgementsBesidePump) {
  FaultScenario scenario(GetParam(), 4, 3);
  scenario.duration = 200s;
  ScenarioEvent& theft = scenario.add_event(1s, Action::kSteal, {kThief});
  theft.attacks = {Attack::kForgeAck};
  theft.move_to = Position{30, 30};
  scenario.add_revocation(5s, {kThief}, {NodeId{12}});
  scenario.add_rotation(150s, {NodeId{12}});
  FaultMesh mesh(scenario);
  mesh.simulation.run_until(20s);
  mesh.expect_common_key(1, {kThief});
  // No node addresses the thief any more, so each of its acknowledgements is forged.
  int forged_count = 0;
  mesh.simulation.get_medium().add_tap([&](const radio::Transmission& transmission) {
    const FrameType type{transmission.bytes[0]};
    if (mesh.run->get_field().get_id(transmission.sender) == kThief &&
        (type == FrameType::kLinkAck || type == FrameType::kPhaseAck)) {
      ++forged_count;
    }
  });
  const Outcome outcome = mesh.expect_no_violation();
  expect_all_acknowledged(outcome);
  EXPECT_GE(forged_count, 50);
  EXPECT_LT(outcome.report["readings"]["latency_s"]["max"].get<double>(), 30);
  mesh.expect_common_key(2, {kThief});
}

}  // namespace
}  // namespace fieldmesh::harness
