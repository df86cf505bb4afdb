#include <gmock/gmock.h>

#include "core/routing/packet.h"
#include "harness/check/evidence.h"
#include "support/simulated_mesh.h"

namespace fieldmesh::harness {
namespace {

using testing::IsEmpty;

constexpr NodeId kThief{3};

/// The theft is at 5 s and the revocation at 25 s. An attack that needs an order gets one earlier.
std::string build_theft_scenario(Attack attack) {
  const bool needs_order = attack == Attack::kReplayOrder || attack == Attack::kRaceOrder;
  return build_small_scenario(fmt::format(
      R"(event = [{{ at_s = 5, action = "steal", nodes = [3], attacks = ["{}"] }},
                  {{ at_s = 25, action = "revoke", nodes = [3], via = [2] }}, {}])",
      kAttackNames[to_underlying(attack)],
      needs_order ? "{ at_s = 0, action = 'rotate', via = [2] }" : ""));
}

std::uint64_t count_drops_before_revocation(Attack attack, DropReason reason) {
  SimulatedMesh mesh(build_theft_scenario(attack));
  const auto count_drops_until = [&](ScenarioTime time) {
    mesh.simulation.run_until(time);
    return mesh.simulation.collect_measurements().drop_counts[to_underlying(reason)];
  };
  const std::uint64_t initial_count = count_drops_until(5s);
  return count_drops_until(24s) - initial_count;
}

class AttackTest : public testing::TestWithParam<std::size_t> {};

TEST_P(AttackTest, ContinuesAfterRevocationAndBreaksNoPromise) {
  SimulatedMesh mesh(build_theft_scenario(static_cast<Attack>(GetParam())));
  mesh.simulation.run_until(25s);
  const std::uint64_t insider_count =
      mesh.simulation.collect_measurements().attack_attempts[GetParam()];
  EXPECT_GT(insider_count, 100U);
  EXPECT_THAT(mesh.run_and_check().violations, IsEmpty());
  EXPECT_GT(mesh.simulation.collect_measurements().attack_attempts[GetParam()],
            insider_count + 100);
}

INSTANTIATE_TEST_SUITE_P(Attacks, AttackTest,
                         testing::Range<std::size_t>(0, to_underlying(Attack::kBlackhole)),
                         [](const auto& test) { return std::string(kAttackNames[test.param]); });

TEST(AttackEffectTest, FramesReachTheDefenseThatTheyTarget) {
  EXPECT_GT(count_drops_before_revocation(Attack::kReplay, DropReason::kReplay), 20U);
  EXPECT_GT(count_drops_before_revocation(Attack::kImpersonate, DropReason::kBadTag), 20U);
  EXPECT_GT(count_drops_before_revocation(Attack::kForgeEpoch, DropReason::kBadOrder), 2U);
  EXPECT_GT(count_drops_before_revocation(Attack::kHandshakeFlood, DropReason::kBadCertificate),
            10U);
}

TEST(AttackEffectTest, ThiefThatRenumbersFramesRelaysEachPacketOnce) {
  // The forged acknowledgements make the thief and its neighbours ask for confirmations.
  Scenario scenario = take_value_or_throw(parse_scenario(R"(
    duration_s = 60
    traffic = { reading_interval_s = 2 }
    field.nodes = [[1, "pump", 0, 0], [2, "controller", 150, 0], [3, "controller", 300, 0],
                   [4, "controller", 450, 0], [5, "controller", 600, 0]]
    event = [{ at_s = 0, action = "steal", nodes = [3], attacks = ["request_key", "forge_ack"] }])"));
  // They also destroy genuine ones, which repeats some packets. A thief whose packets are never
  // confirmed repeats each of them hundreds of times.
  std::size_t total_message_count = 0;
  std::size_t total_duplicate_count = 0;
  for (scenario.seed = 1; scenario.seed <= 16; ++scenario.seed) {
    SimulatedMesh mesh(scenario);
    mesh.simulation.run_until(60s);
    std::size_t message_count = 0;
    for (std::uint32_t id = 1; id <= 5; ++id)
      message_count += mesh.find_events(EventType::kSend, NodeId{id}).size();
    const std::size_t duplicate_count =
        mesh.simulation.collect_measurements().drop_counts[to_underlying(DropReason::kDuplicate)];
    EXPECT_LT(duplicate_count, message_count * 3 / 2) << "seed " << scenario.seed;
    total_message_count += message_count;
    total_duplicate_count += duplicate_count;
  }
  EXPECT_LT(total_duplicate_count, total_message_count);
}

TEST(AttackEffectTest, TrafficRecoversFromForgedSearchesAfterTheRevocation) {
  Scenario scenario =
      take_value_or_throw(parse_scenario(build_theft_scenario(Attack::kImpersonate)));
  scenario.traffic.commands_per_s = 4;
  SimulatedMesh mesh(scenario);
  // Searches are encrypted. A node sends one to several neighbours, and any other packet of the
  // size of a forged one to a single next hop.
  const std::size_t search_body_size =
      sizeof(std::uint32_t) + encode_packet({.kind = PacketKind::kDownward, .search = 0}).size() +
      sizeof(Tag) + kTagBytes;
  std::size_t forged_count = 0;
  std::size_t relayed_count = 0;
  std::map<NodeId, std::pair<NodeId, ScenarioTime>> last_frames;  // By source.
  mesh.simulation.set_drop_predicate([&](NodeId receiver, const Frame& frame) {
    if (frame.header.type != FrameType::kPacket || frame.body.size() != search_body_size) {
      return false;
    }
    if (frame.header.source == kThief) {
      ++forged_count;
    } else if (receiver != kThief) {
      const ScenarioTime now = mesh.simulation.get_time();
      const auto [last_receiver, last_time] =
          std::exchange(last_frames[frame.header.source], {receiver, now});
      if (last_receiver != kNoNode && last_receiver != receiver && now < last_time + 1s)
        ++relayed_count;
    }
    return false;
  });
  mesh.simulation.run_until(5s);
  EXPECT_EQ(relayed_count, 0U);
  mesh.simulation.run_until(25s);
  EXPECT_GT(relayed_count, 20U);
  mesh.simulation.run_until(30s);
  forged_count = 0;
  relayed_count = 0;
  EXPECT_THAT(mesh.run_and_check().violations, IsEmpty());
  EXPECT_GT(forged_count, 20U);

  std::size_t message_count = 0;
  const Evidence evidence(*mesh.run, mesh.simulation.get_time(), /*read_lag=*/{});
  for (const MessageRecord& message : evidence.messages) {
    const NodeId controller = mesh.run->get_field().get_id(message.get_controller());
    if (!message.is_accepted() || message.send_time < 30s || controller == kThief) continue;
    ++message_count;
    EXPECT_LT(message.delivery_time, message.send_time + 2s) << "message " << message.number;
  }
  EXPECT_GT(message_count, 40U);
  EXPECT_EQ(relayed_count, 0U);
}

TEST(AttackEffectTest, ThiefWithoutAttacksFollowsProtocolThroughRestart) {
  SimulatedMesh mesh(build_small_scenario(
      R"(event = [{ at_s = 5, action = "steal", nodes = [3], attacks = [] },
                  { at_s = 10, action = "restart", nodes = [3] },
                  { at_s = 20, action = "rotate", via = [2] }])"));
  mesh.simulation.run_until(60s);
  EXPECT_THAT(mesh.find_events(EventType::kAck, kThief), testing::SizeIs(8));
  EXPECT_EQ(mesh.get_status(kThief).key_commitment, mesh.get_status(NodeId{1}).key_commitment);
  const Measurements measurements = mesh.simulation.collect_measurements();
  EXPECT_THAT(measurements.attack_attempts, testing::Each(0U));
  EXPECT_THAT(measurements.violations, IsEmpty());
  // That of epoch 0, the one that node 2 has drawn, and the final one.
  EXPECT_EQ(measurements.extra["secrecy"]["obtained_epoch_key_count"], 3);
}

}  // namespace
}  // namespace fieldmesh::harness
