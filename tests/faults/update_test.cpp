// Images that spread while nodes fail, change their protocol version or attack.

#include "faults/fault_mesh.h"
#include "harness/random_streams.h"

namespace fieldmesh::harness {
namespace {

constexpr std::size_t kImageBytes = 65'536;
constexpr std::size_t kImageChunkCount = count_chunks(kImageBytes);

FaultScenario create_update_scenario(PowerMode power_mode, std::uint32_t column_count,
                                     std::uint32_t row_count) {
  FaultScenario scenario(power_mode, column_count, row_count);
  scenario.duration = 120s;
  scenario.traffic.reading_interval = 30s;
  ScenarioEvent& event = scenario.add_event(0s, Action::kUpdate);
  event.image_bytes = kImageBytes;
  event.via = NodeIds{kPump};
  return scenario;
}

std::size_t count_stored_chunks(FaultMesh& mesh, NodeId id) {
  SimulatedNode& node = mesh.simulation.get_node(id);
  HostCrypto crypto;
  return UpdateStore({&node.get_update_flash()}, crypto, node.get_identity().root_key)
      .get_progress()[UpdateKind::kImage]
      .chunk_count;
}

nlohmann::ordered_json expect_all_staged(FaultMesh& mesh, int controller_count) {
  nlohmann::ordered_json update = mesh.expect_no_violation().report.at("updates").at(0);
  EXPECT_EQ(update.at("eligible_count"), controller_count);
  EXPECT_EQ(update.at("staged_count"), controller_count) << update;
  return update;
}

/// Nodes below `boundary` and the others drop each other's frames, except the frozen ones.
void split_protocol_versions(FaultMesh& mesh, NodeId boundary) {
  mesh.simulation.set_drop_predicate([boundary](NodeId receiver, const Frame& frame) {
    return (receiver < boundary) != (frame.header.source < boundary) &&
           !is_frozen(frame.header.type);
  });
}

using UpdateTest = PowerModeTest;

TEST_P(UpdateTest, ImageIsPipelinedAlongAChain) {
  FaultMesh mesh(create_update_scenario(GetParam(), 16, 1));
  mesh.restrict_to_chain();
  const nlohmann::ordered_json staged_s = expect_all_staged(mesh, 15).at("staged_s");
  // One hop after the other would take twice as long for 15 hops as for 8.
  EXPECT_LT(staged_s.at("max").get<double>(), 1.6 * staged_s.at("p50").get<double>());
}

TEST_P(UpdateTest, RestartedNodeResumesAndAbsentNodeCatchesUp) {
  constexpr NodeId kRestarted{6};
  constexpr NodeId kAbsent{12};
  FaultScenario scenario = create_update_scenario(GetParam(), 4, 3);
  scenario.add_event(-10s, Action::kKill, {kAbsent});
  scenario.add_event(70s, Action::kRestart, {kAbsent});
  FaultMesh mesh(scenario);
  ASSERT_TRUE(mesh.simulation.wait_until(
      [&] { return count_stored_chunks(mesh, kRestarted) > kImageChunkCount / 2; }, 90s, 1s));
  const std::size_t stored_count = count_stored_chunks(mesh, kRestarted);
  ASSERT_LT(stored_count, kImageChunkCount);
  mesh.simulation.get_node(kRestarted).boot_firmware();
  EXPECT_EQ(count_stored_chunks(mesh, kRestarted), stored_count);
  expect_all_staged(mesh, 11);
}

TEST_P(UpdateTest, ImageContinuesWhenItsOnlySourceReturns) {
  FaultScenario scenario = create_update_scenario(GetParam(), 5, 1);
  scenario.duration = 400s;
  scenario.add_event(2s, Action::kKill, {kPump});
  scenario.add_event(330s, Action::kRestart, {kPump});
  FaultMesh mesh(scenario);
  mesh.restrict_to_chain();
  mesh.simulation.run_until(200s);
  ASSERT_THAT(count_stored_chunks(mesh, NodeId{5}),
              testing::AllOf(testing::Gt(0), testing::Lt(kImageChunkCount)));
  int frame_count = 0;
  mesh.add_frame_tap([&](NodeId, const Frame& frame) {
    frame_count += frame.header.type == FrameType::kUpdate ? 1 : 0;
  });
  mesh.simulation.run_until(300s);
  EXPECT_LT(frame_count, 100) << "a stalled fetch must back off";
  expect_all_staged(mesh, 4);
}

TEST_P(UpdateTest, ImageCrossesToAnotherProtocolVersion) {
  FaultScenario scenario = create_update_scenario(GetParam(), 3, 4);
  scenario.duration = 240s;
  scenario.traffic = {.reading_interval = 0s, .commands_per_s = 0};
  FaultMesh mesh(scenario);
  split_protocol_versions(mesh, NodeId{7});
  mesh.simulation.run_until(240s);
  EXPECT_TRUE(mesh.get_status(NodeId{7}).routes.empty());
  for (const NodeId id : make_id_range(2, 12))
    EXPECT_EQ(count_stored_chunks(mesh, id), kImageChunkCount) << to_underlying(id);
}

TEST_P(UpdateTest, LostFrozenReplyIsRequestedAgain) {
  FaultScenario scenario = create_update_scenario(GetParam(), 4, 1);
  scenario.duration = 240s;
  scenario.traffic = {.reading_interval = 0s, .commands_per_s = 0};
  FaultMesh mesh(scenario);
  constexpr NodeId kBoundary{3};
  // Only one advert crosses, and the reply to the first hello is lost.
  std::optional<ScenarioTime> first_hello_time;
  mesh.simulation.set_drop_predicate([&](NodeId receiver, const Frame& frame) {
    const FrameType type = frame.header.type;
    if ((receiver < kBoundary) == (frame.header.source < kBoundary)) return false;
    const ScenarioTime now = mesh.simulation.get_time();
    if (type == FrameType::kUpdateHello && !first_hello_time) first_hello_time = now;
    return !is_frozen(type) || (type == FrameType::kUpdateAdvert && first_hello_time) ||
           (type == FrameType::kUpdateReply && now < first_hello_time.value() + 400ms);
  });
  mesh.simulation.run_until(240s);
  EXPECT_EQ(count_stored_chunks(mesh, NodeId{4}), kImageChunkCount);
}

TEST_P(UpdateTest, FrozenHelloIsNotRepeatedToARevokedNode) {
  constexpr NodeId kRevoked{2};
  FaultScenario scenario = create_update_scenario(GetParam(), 4, 1);
  scenario.traffic = {.reading_interval = 0s, .commands_per_s = 0};
  FaultMesh mesh(scenario);
  mesh.restrict_to_chain();
  mesh.simulation.set_drop_predicate([](NodeId receiver, const Frame& frame) {
    // The pump's advert would suppress the one of kRevoked, which causes the hellos.
    if (frame.header.type == FrameType::kUpdateAdvert) return frame.header.source == kPump;
    return (receiver <= kRevoked) != (frame.header.source <= kRevoked);
  });
  int hello_count = 0;
  mesh.add_frame_tap([&](NodeId /*sender*/, const Frame& frame) {
    if (frame.header.type == FrameType::kUpdateHello && frame.header.destination == kRevoked)
      ++hello_count;
  });
  ASSERT_TRUE(mesh.simulation.wait_until([&] { return hello_count > 0; }, 180s));
  SeededEntropy entropy(create_random(scenario.seed, RandomStream::kAuthority));
  mesh.simulation.get_node(NodeId{3}).submit_order(
      Authority(entropy).sign_revocation(NodeIds{kRevoked}).value());
  mesh.simulation.run_until(mesh.simulation.get_time() + 1s);
  hello_count = 0;
  mesh.simulation.run_until(mesh.simulation.get_time() + 10s);
  EXPECT_EQ(hello_count, 0);
}

TEST_P(UpdateTest, NodeOfAnotherVersionFindsTheImageLongAfterwards) {
  constexpr NodeId kStraggler{6};
  FaultScenario scenario = create_update_scenario(GetParam(), 3, 2);
  scenario.duration = 400s;
  scenario.add_event(-30s, Action::kKill, {kStraggler});
  scenario.add_event(300s, Action::kRestart, {kStraggler});
  FaultMesh mesh(scenario);
  split_protocol_versions(mesh, kStraggler);
  mesh.simulation.run_until(400s);
  EXPECT_EQ(mesh.get_status(kStraggler).neighbor_count, 0U);
  EXPECT_EQ(count_stored_chunks(mesh, kStraggler), kImageChunkCount);
}

TEST_P(UpdateTest, RevokedNodeGetsNothing) {
  constexpr NodeId kRevoked{5};
  FaultScenario scenario = create_update_scenario(GetParam(), 3, 2);
  scenario.duration = 300s;
  scenario.add_revocation(-5s, {kRevoked}, {kPump});
  FaultMesh mesh(scenario);
  int hello_count = 0;
  mesh.add_frame_tap([&](NodeId sender, const Frame& frame) {
    hello_count += sender == kRevoked && frame.header.type == FrameType::kUpdateHello ? 1 : 0;
  });
  expect_all_staged(mesh, 4);
  EXPECT_GT(hello_count, 0);
  EXPECT_EQ(count_stored_chunks(mesh, kRevoked), 0U);
}

// Nodes in the field have these formats for ever, so this test must never change. It uses the
// definitions in docs/updates.md instead of the product's encoders.
TEST(FrozenFormatTest, FramesOnTheAirMatchTheirDefinition) {
  FaultScenario scenario = create_update_scenario(PowerMode::kAlwaysOn, 2, 1);
  FaultMesh mesh(scenario);
  split_protocol_versions(mesh, NodeId{2});
  std::map<std::string, std::vector<ByteVector>> frames;
  mesh.simulation.get_medium().add_tap([&](const radio::Transmission& transmission) {
    const ByteView bytes = transmission.bytes;
    if (bytes[0] >= 0x20) return;
    frames[encode_hex(bytes.first(bytes[0] == 1 ? 6 : 9))].emplace_back(bytes.begin(), bytes.end());
  });
  mesh.simulation.run_until(100s);

  const UpdateManifest& manifest = mesh.run->get_steps().front().update.manifest;
  const std::string revision = "00000001" + encode_hex(ByteView(manifest.first_hash).first(4));
  EXPECT_EQ(encode_hex(frames.at("010000010000").back()),
            "010000010000" + ("0101" + std::string(20, '0')) + revision + "013c");

  const Identity& pump = mesh.simulation.get_node(kPump).get_identity();
  const Identity& controller = mesh.simulation.get_node(NodeId{2}).get_identity();
  const ByteView hello = frames.at("100000020000010000").front();
  const ByteView reply = frames.at("110000010000020000").front();
  ASSERT_EQ(hello.size(), 9U + 101 + 16);
  EXPECT_EQ(encode_hex(hello.subspan(9, 37)),
            "0100000201" + encode_hex(controller.certificate.public_key));
  HostCrypto crypto;
  const auto key = take_prefix<SymmetricKey>(crypto.compute_prf(
      crypto.compute_shared_secret(pump.private_key, controller.certificate.public_key).value(),
      {to_bytes("fieldmesh update session:"), pump.root_key, hello.last(16), reply.last(16)}));
  std::set<std::string> messages;
  for (const ByteView frame : frames.at("120000010000020000")) {
    AeadNonce nonce{0, 0, 0, 0, 0, 0, 0, 0, 1};
    std::ranges::copy(frame.subspan(9, 4), nonce.begin() + 9);
    ByteVector message(frame.size() - 21);
    if (crypto.open_aead(key, nonce, frame.first(13), frame.subspan(13), message))
      messages.insert(encode_hex(message));
  }

  const std::string fields = "01010000000100010000" + encode_hex(manifest.first_hash) +
                             encode_hex(to_bytes("scenario")) + std::string(52, '0');
  EXPECT_THAT(messages, testing::Contains("02" + fields + encode_hex(manifest.signature)));
  const std::string signed_text = encode_hex(to_bytes("fieldmesh update image:")) + fields;
  EXPECT_TRUE(
      crypto.verify_signature(pump.root_key, decode_hex(signed_text).value(), manifest.signature));
  const auto chunk_message = messages.lower_bound("040000");
  ASSERT_NE(chunk_message, messages.end());
  const Digest hash =
      crypto.compute_hash({to_bytes("fieldmesh update chunk:"), Bytes<6>{0, 0, 0, 1},
                           decode_hex(chunk_message->substr(6)).value()});
  EXPECT_EQ(take_prefix<ChunkHash>(hash), manifest.first_hash);
}

TEST(UpdateAttackTest, InsiderDoesNotStopAnImage) {
  FaultScenario scenario = create_update_scenario(PowerMode::kLow, 4, 3);
  scenario.add_event(-10s, Action::kSteal, {NodeId{6}}).attacks = {Attack::kForgeUpdate};
  FaultMesh mesh(scenario);
  EXPECT_LT(expect_all_staged(mesh, 10).at("staged_s").at("max"), 90);
}

TEST(UpdateAttackTest, InsiderExhaustsItsBudgetAndPlantsNothing) {
  constexpr NodeId kVictim{2};
  FaultScenario scenario = create_update_scenario(PowerMode::kLow, 3, 1);
  scenario.duration = 2000s;
  scenario.traffic = {.reading_interval = 0s, .commands_per_s = 0};
  scenario.add_event(-10s, Action::kSteal, {NodeId{3}}).attacks = {Attack::kForgeUpdate};
  FaultMesh mesh(scenario);
  mesh.restrict_to_chain();
  int frame_count = 0;
  mesh.add_frame_tap([&](NodeId sender, const Frame& frame) {
    if (sender == kVictim &&
        (frame.header.type == FrameType::kUpdate || is_frozen(frame.header.type)))
      ++frame_count;
  });
  mesh.simulation.run_until(300s);
  EXPECT_GT(frame_count, 2000) << "a new image gives each peer a full budget";
  mesh.simulation.run_until(1700s);
  frame_count = 0;
  mesh.simulation.run_until(2000s);
  // A full frame takes 0.02 mC, so this is 0.02 mA.
  EXPECT_LT(frame_count, 300);
  EXPECT_GT(mesh.get_drop_count(kVictim, DropReason::kBadTag), 0U);
  EXPECT_EQ(count_stored_chunks(mesh, kVictim), kImageChunkCount);
}

TEST(UpdateCostTest, FieldWithoutAnUpdateSendsNoUpdateFrame) {
  FaultScenario scenario(PowerMode::kLow, 4, 3);
  scenario.duration = 120s;
  FaultMesh mesh(scenario);
  mesh.add_frame_tap([](NodeId, const Frame& frame) {
    EXPECT_FALSE(frame.header.type == FrameType::kUpdate || is_frozen(frame.header.type));
  });
  mesh.expect_no_violation();
}

INSTANTIATE_FOR_POWER_MODES(UpdateTest);

}  // namespace
}  // namespace fieldmesh::harness
