// No part of an update overtakes a revocation on its way to the thief.
#include "core/update/update_fixture.h"
#include "core/update/updater.h"
#include "support/mesh/node_device.h"

namespace fieldmesh::test {
namespace {

class UpdateServingTest : public UpdateFixture {
 protected:
  NodeDevice& add_node(NodeId id, std::initializer_list<NodeId> neighbor_ids = {}) {
    auto& device = mesh.add_device<NodeDevice>(id, neighbor_ids);
    device.update_platform = {&hardware[id].get_update_flash(), kTestBoard};
    device.restart_node();
    return device;
  }
  static void stage_update(NodeDevice& device, const SignedUpdate& update) {
    Updater& updater = *device.get_node().find_updater();
    ASSERT_TRUE(updater.submit_manifest(update.manifest));
    for (const ChunkMessage& chunk : list_chunk_messages(update))
      ASSERT_TRUE(updater.submit_chunk(chunk));
  }
  void stage_image(NodeDevice& device) { stage_update(device, sign_image(mesh.authority, 1)); }
  /// Activates the image of stage_image() on a node that does not exist.
  void stage_activation(NodeDevice& device, std::uint32_t serial) {
    stage_update(device, sign_activation(mesh.authority, serial, sign_image(mesh.authority, 1),
                                         {{ActivationRange::Type::kNodes, NodeId{9}, NodeId{9}}}));
  }
  void stage_cancellation(NodeDevice& device) {
    stage_update(device, sign_image(mesh.authority, 3, /*size=*/0));
  }
  static UpdateProgress get_progress(NodeDevice& device) {
    return device.get_node().find_updater()->get_store().get_progress();
  }
  static bool has_any_part(NodeDevice& device) { return get_progress(device) != UpdateProgress{}; }
  static bool has_image(NodeDevice& device) {
    return has_any_part(device) && device.get_node().find_updater()->get_store().is_complete();
  }

  std::map<NodeId, UpdateHardware> hardware;
  TestMesh mesh;
};

TEST_F(UpdateServingTest, PumpServesNothingWhileItWaitsForWitnesses) {
  NodeDevice& pump = add_node(kMeshPumpId);
  pump.get_pump().get_quarantine().start_quarantine(/*is_restored=*/false);
  NodeDevice& controller = add_node(NodeId{2}, {pump.id});
  stage_image(pump);
  mesh.run_for(5min);
  EXPECT_FALSE(has_any_part(controller));

  pump.get_pump().get_quarantine().end_quarantine();
  mesh.run_for(5min);
  EXPECT_TRUE(has_image(controller));
}

TEST_F(UpdateServingTest, RestartedPumpServesOnlyAnImageThatPredatesEachMissingRevocation) {
  enum class Start : std::uint8_t { kRestored, kOutdated, kStagedAfterwards, kOrdinary };
  NodeDevice& pump = add_node(kMeshPumpId);
  NodeDevice& witness = add_node(NodeId{2}, {pump.id});
  mesh.run_for(60s);
  mesh.disconnect_devices(pump.id, witness.id);
  NodeDevice& stranger = add_node(NodeId{3}, {pump.id});
  // Only the frozen link works, as between two protocol versions.
  mesh.should_drop = [](const FrameHeader& header) { return !is_frozen(header.type); };
  for (const Start start :
       {Start::kStagedAfterwards, Start::kRestored, Start::kOutdated, Start::kOrdinary}) {
    pump.restart_node();
    pump.get_pump().get_quarantine().start_quarantine(
        start == Start::kRestored,
        {.revoked_ids = start == Start::kOutdated ? std::set{stranger.id} : std::set<NodeId>{}});
    if (start == Start::kStagedAfterwards) stage_image(pump);
    mesh.run_for(5min);
    ASSERT_TRUE(pump.get_pump().get_quarantine().is_active());
    EXPECT_EQ(has_any_part(stranger), start == Start::kOrdinary) << int{to_underlying(start)};
  }
}

TEST_F(UpdateServingTest, WaitingPumpServesACancellationButNoOtherManifest) {
  NodeDevice& pump = add_node(kMeshPumpId);
  NodeDevice& relay = add_node(NodeId{2}, {pump.id});
  NodeDevice& leaf = add_node(NodeId{3}, {relay.id});
  pump.get_pump().get_quarantine().start_quarantine(/*is_restored=*/true,
                                                    {.revoked_ids = {NodeId{9}}});
  stage_activation(pump, 2);
  // Without its chunks, this manifest has the position of a cancellation.
  ASSERT_TRUE(
      pump.get_node().find_updater()->submit_manifest(sign_image(mesh.authority, 1).manifest));
  mesh.run_for(2min);
  EXPECT_FALSE(has_any_part(relay));

  stage_cancellation(pump);
  mesh.run_for(30s);
  ASSERT_TRUE(pump.get_pump().get_quarantine().is_active());
  EXPECT_EQ(get_progress(leaf)[UpdateKind::kImage], get_progress(pump)[UpdateKind::kImage]);
  EXPECT_EQ(get_progress(relay)[UpdateKind::kActivation], UpdatePosition{});
}

TEST_F(UpdateServingTest, RelayPassesOnACancellationFromTheFrozenLinkWithoutDelay) {
  NodeDevice& source = add_node(NodeId{2});
  NodeDevice& relay = add_node(NodeId{3}, {source.id});
  NodeDevice& leaf = add_node(NodeId{4}, {relay.id});
  mesh.should_drop = [&](const FrameHeader& header) {
    return header.source == source.id && !is_frozen(header.type);
  };
  mesh.run_for(60s);
  stage_cancellation(source);
  mesh.run_for(kFrozenSourceTimeout / 2);
  ASSERT_EQ(get_progress(relay), get_progress(source));
  EXPECT_EQ(get_progress(leaf), get_progress(source));
}

TEST_F(UpdateServingTest, RestartedPumpServesALaterActivationOnlyWithAnImageThatItMayServe) {
  enum class Start : std::uint8_t { kWithoutImage, kRestored, kOrdinary };
  NodeDevice& pump = add_node(kMeshPumpId);
  NodeDevice& controller = add_node(NodeId{2}, {pump.id});
  mesh.run_for(60s);
  // Only the frozen link works, as between two protocol versions.
  mesh.should_drop = [](const FrameHeader& header) { return !is_frozen(header.type); };
  for (const Start start : {Start::kWithoutImage, Start::kRestored, Start::kOrdinary}) {
    pump.restart_node();
    pump.get_pump().get_quarantine().start_quarantine(start == Start::kRestored);
    if (start == Start::kRestored) stage_image(pump);
    stage_activation(pump, 2 + to_underlying(start));
    mesh.run_for(5min);
    ASSERT_TRUE(pump.get_pump().get_quarantine().is_active());
    EXPECT_EQ(get_progress(controller),
              start == Start::kOrdinary ? get_progress(pump) : UpdateProgress{})
        << int{to_underlying(start)};
  }
}

// An open issue, which test_known_issues_updates.py runs.
TEST_F(UpdateServingTest, DISABLED_RelayWithoutTheOrderPassesNoImageToTheThief) {
  NodeDevice& source = add_node(NodeId{2});
  NodeDevice& relay = add_node(NodeId{3}, {source.id});
  NodeDevice& thief = add_node(NodeId{4}, {relay.id});
  mesh.should_drop = [&](const FrameHeader& header) {
    return header.source == source.id && !is_frozen(header.type);
  };
  ASSERT_TRUE(source.get_node().submit_order(mesh.sign_revocation(thief.id)));
  stage_image(source);
  mesh.run_for(10min);
  ASSERT_TRUE(has_image(relay));
  EXPECT_FALSE(has_any_part(thief)) << "the known issue shows";
}

// An open issue, which test_known_issues_updates.py runs.
TEST_F(UpdateServingTest, DISABLED_ReportOfAnotherImageWithTheSameSerialDiffers) {
  NodeDevice& first = add_node(NodeId{2});
  NodeDevice& second = add_node(NodeId{3});
  stage_update(first, sign_image(mesh.authority, 1, 100));
  stage_update(second, sign_image(mesh.authority, 1, 200));
  EXPECT_NE(first.get_node().find_updater()->get_report(),
            second.get_node().find_updater()->get_report())
      << "the known issue shows";
}

/// The parameter is true if only the frozen link works at first, and false if only the link does.
class UpdateHealTest : public UpdateServingTest, public testing::WithParamInterface<bool> {};
INSTANTIATE_TEST_SUITE_P(Links, UpdateHealTest, testing::Bool());

TEST_P(UpdateHealTest, NodeThatLacksTheRevocationPassesNothingToTheThief) {
  NodeDevice& source = add_node(NodeId{2});
  NodeDevice& relay = add_node(NodeId{3});
  NodeDevice& thief = add_node(NodeId{4}, {relay.id});
  NodeDevice& leaf = add_node(NodeId{5}, {relay.id});
  ASSERT_TRUE(source.get_node().submit_order(mesh.sign_revocation(thief.id)));
  stage_image(source);
  mesh.run_for(60s);

  mesh.should_drop = [&](const FrameHeader& header) {
    if (header.source != source.id) return false;
    return GetParam() ? !is_frozen(header.type)
                      : is_frozen(header.type) || header.type == FrameType::kOrderChunk;
  };
  source.restart_node();  // It advertises the image after its boot.
  mesh.connect_devices(source.id, relay.id);
  mesh.run_for(45s);
  ASSERT_EQ(relay.get_status().state.revoked_count, 0);
  EXPECT_EQ(has_image(relay), GetParam());
  EXPECT_FALSE(has_any_part(thief));

  mesh.should_drop = nullptr;
  mesh.run_for(5min);
  EXPECT_FALSE(has_any_part(thief));
  EXPECT_TRUE(has_image(leaf));
}

}  // namespace
}  // namespace fieldmesh::test
