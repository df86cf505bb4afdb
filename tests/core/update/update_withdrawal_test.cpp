// A cancellation or a newer image reaches a node before it starts the image that they withdraw, and
// no fault of the node ends an update.
#include "core/update/update_fixture.h"
#include "core/update/updater.h"
#include "support/mesh/node_device.h"

namespace fieldmesh::test {
namespace {

class UpdateWithdrawalTest : public UpdateFixture {
 protected:
  NodeDevice& add_node(std::uint32_t number, std::initializer_list<NodeId> neighbor_ids = {}) {
    auto& device = mesh.add_device<NodeDevice>(NodeId{number}, neighbor_ids);
    device.update_platform = {&hardware[device.id].get_update_flash(), kTestBoard};
    device.restart_node();
    return device;
  }
  static Updater& get_updater(NodeDevice& device) { return *device.get_node().find_updater(); }
  static ImageState get_state(NodeDevice& device) { return get_updater(device).get_report().state; }
  static void stage_update(NodeDevice& device, const SignedUpdate& update) {
    ASSERT_TRUE(get_updater(device).submit_manifest(update.manifest));
    for (const ChunkMessage& chunk : list_chunk_messages(update))
      ASSERT_TRUE(get_updater(device).submit_chunk(chunk));
  }
  void activate_image(NodeDevice& device) {
    stage_update(device, image);
    stage_update(device, activation);
  }

  std::map<NodeId, UpdateHardware> hardware;
  TestMesh mesh;
  const SignedUpdate image = sign_image(mesh.authority, 2);
  const SignedUpdate activation = sign_activation(
      mesh.authority, 3, image, {{ActivationRange::Type::kNodes, NodeId{1}, NodeId{kMaxNodeId}}});
};

/// The parameter is the size of the newer image, which is a cancellation if that is 0.
class NewerImageTest : public UpdateWithdrawalTest,
                       public testing::WithParamInterface<std::size_t> {
 protected:
  void expect_withdrawn(NodeDevice& device) const {
    EXPECT_EQ(get_updater(device).get_report().serial, newer.manifest.serial);
    EXPECT_FALSE(get_updater(device).is_activation_due());
  }
  /// Returns the rest of the line `source`, relay, leaf, where the image is due.
  std::pair<NodeDevice&, NodeDevice&> build_line(NodeDevice& source) {
    NodeDevice& relay = add_node(3, {source.id});
    NodeDevice& leaf = add_node(4, {relay.id});
    activate_image(source);
    mesh.run_for(2min);
    EXPECT_TRUE(get_updater(leaf).is_activation_due());
    return {relay, leaf};
  }

  const SignedUpdate newer = sign_image(mesh.authority, 4, GetParam());
  const ImageState final_state = GetParam() == 0 ? ImageState::kCancelled : ImageState::kStaged;
};
INSTANTIATE_TEST_SUITE_P(Sizes, NewerImageTest, testing::Values(0, 40'000));

TEST_P(NewerImageTest, PassesARelayWhoseFlashFailsAndIsStoredAfterwards) {
  NodeDevice& source = add_node(2);
  const auto [relay, leaf] = build_line(source);
  hardware[relay.id].schedule_power_loss(0);
  stage_update(source, newer);
  mesh.run_for(5s);
  expect_withdrawn(relay);
  expect_withdrawn(leaf);

  mesh.run_for(3min);
  hardware[relay.id].cycle_power(1);
  mesh.run_for(2min);
  EXPECT_EQ(get_state(leaf), final_state);
  relay.restart_node();
  EXPECT_EQ(get_state(relay), final_state);
}

TEST_P(NewerImageTest, PassesARelayOnTrial) {
  NodeDevice& source = add_node(2);
  const auto [relay, leaf] = build_line(source);
  relay.update_platform.running_revision = image.manifest.get_revision();
  relay.update_platform.is_on_trial = true;
  relay.restart_node();
  mesh.run_for(30s);
  hardware[relay.id].schedule_power_loss(0);
  stage_update(source, newer);
  mesh.run_for(5s);
  expect_withdrawn(leaf);
  mesh.run_for(1min);
  EXPECT_FALSE(hardware[relay.id].has_lost_power()) << "a trial must leave both slots unchanged";

  hardware[relay.id].cycle_power(1);
  get_updater(relay).end_trial();
  mesh.run_for(2min);
  EXPECT_EQ(get_state(leaf), final_state);
}

TEST_P(NewerImageTest, PrecedesTheActivationAtAHeal) {
  NodeDevice& source = add_node(2);
  std::vector<NodeDevice*> yard;
  for (std::uint32_t number = 3; number < 11; ++number)
    yard.push_back(&add_node(number, {source.id}));
  stage_update(source, image);
  mesh.run_for(5min);
  for (NodeDevice* device : yard) {
    ASSERT_EQ(get_state(*device), ImageState::kStaged);
    mesh.disconnect_devices(source.id, device->id);
  }
  stage_update(source, activation);
  stage_update(source, newer);
  mesh.run_for(1min);
  for (NodeDevice* device : yard) mesh.connect_devices(source.id, device->id);
  for (Duration time{}; time < 10min; time += 20ms) {
    mesh.run_for(20ms);
    for (NodeDevice* device : yard) ASSERT_NE(get_state(*device), ImageState::kActivating);
  }
  for (NodeDevice* device : yard) EXPECT_EQ(get_state(*device), final_state);
}

TEST_F(UpdateWithdrawalTest, ActivationWaitsForANamedCancellationUntilATimeout) {
  NodeDevice& pump = add_node(to_underlying(kMeshPumpId));
  NodeDevice& controller = add_node(2, {pump.id});
  activate_image(pump);
  mesh.run_for(2min);
  ASSERT_TRUE(get_updater(controller).is_activation_due());

  // Only the pump's offer arrives.
  int frame_count = 0;
  mesh.should_drop = [&](const FrameHeader& header) {
    return header.source == pump.id &&
           (is_frozen(header.type) || (header.type == FrameType::kUpdate && ++frame_count > 1));
  };
  stage_update(pump, sign_image(mesh.authority, 4, 0));
  mesh.run_for(9min);
  EXPECT_EQ(get_state(controller), ImageState::kActivating);
  EXPECT_FALSE(get_updater(controller).is_activation_due());
  mesh.run_for(2min);
  EXPECT_TRUE(get_updater(controller).is_activation_due());
}

TEST_F(UpdateWithdrawalTest, LineThatWasOffDuringACancellationStartsNoImage) {
  NodeDevice& source = add_node(2);
  std::vector<NodeDevice*> line;
  for (std::uint32_t number = 3; number < 103; ++number) {
    line.push_back(&add_node(number, {NodeId{number - 1}}));
    activate_image(*line.back());
  }
  mesh.disconnect_devices(source.id, line.front()->id);
  activate_image(source);
  stage_update(source, sign_image(mesh.authority, 4, 0));
  for (NodeDevice* device : line) device->restart_node();
  mesh.run_for(9s);
  mesh.connect_devices(source.id, line.front()->id);
  for (Duration time{}; time < 4min && get_state(*line.back()) != ImageState::kCancelled;
       time += 200ms) {
    mesh.run_for(200ms);
    for (NodeDevice* device : line) ASSERT_FALSE(get_updater(*device).is_activation_due());
  }
  EXPECT_EQ(get_state(*line.back()), ImageState::kCancelled);
}

TEST_F(UpdateWithdrawalTest, RestartDelaysAnActivationOnlyIfEveryNeighborHasRestarted) {
  NodeDevice& source = add_node(2);
  NodeDevice& leaf = add_node(3, {source.id});
  activate_image(source);
  mesh.run_for(1min);
  leaf.restart_node();
  mesh.run_for(25s);
  EXPECT_TRUE(get_updater(leaf).is_activation_due());

  source.restart_node();
  leaf.restart_node();
  mesh.run_for(170s);
  EXPECT_FALSE(get_updater(leaf).is_activation_due());
  mesh.run_for(11s);
  EXPECT_TRUE(get_updater(leaf).is_activation_due());
}

TEST_F(UpdateWithdrawalTest, WithheldImageStopsTheActivationBeyondTheNeighborsOfItsSource) {
  NodeDevice& pump = add_node(to_underlying(kMeshPumpId));
  NodeDevice* leaf = &pump;
  for (std::uint32_t number = 2; number < 7; ++number) leaf = &add_node(number, {leaf->id});
  activate_image(pump);
  mesh.run_for(2min);
  ASSERT_TRUE(get_updater(*leaf).is_activation_due());

  Quarantine& quarantine = pump.get_pump().get_quarantine();
  quarantine.start_quarantine(/*is_restored=*/true, {.revoked_ids = {NodeId{9}}});
  stage_update(pump, sign_image(mesh.authority, 4));
  mesh.run_for(5s);
  EXPECT_FALSE(get_updater(*leaf).is_activation_due());
  mesh.run_for(9min);
  EXPECT_FALSE(get_updater(*leaf).is_activation_due());
  EXPECT_EQ(get_updater(*leaf).get_report().serial, image.manifest.serial);

  quarantine.end_quarantine();
  mesh.run_for(5min);
  EXPECT_EQ(get_state(*leaf), ImageState::kStaged);
}

// An open issue, which test_known_issues_updates.py runs.
TEST_F(UpdateWithdrawalTest, DISABLED_WithheldImageStopsTheActivationAtANodeThatWasOff) {
  NodeDevice& pump = add_node(to_underlying(kMeshPumpId));
  NodeDevice& relay = add_node(2, {pump.id});
  activate_image(pump);
  mesh.run_for(2min);
  pump.get_pump().get_quarantine().start_quarantine(/*is_restored=*/true,
                                                    {.revoked_ids = {NodeId{9}}});
  stage_update(pump, sign_image(mesh.authority, 4));
  mesh.run_for(15s);
  NodeDevice& leaf = add_node(3, {relay.id});
  mesh.run_for(2min);
  ASSERT_FALSE(get_updater(relay).is_activation_due());
  ASSERT_EQ(get_state(leaf), ImageState::kActivating);
  EXPECT_FALSE(get_updater(leaf).is_activation_due()) << "the known issue shows";
}

TEST_F(UpdateWithdrawalTest, CancellationReachesANodeOfAnotherVersionPromptly) {
  NodeDevice& source = add_node(2);
  NodeDevice& relay = add_node(3, {source.id});
  NodeDevice& leaf = add_node(4, {relay.id});
  mesh.should_drop = [&](const FrameHeader& header) {
    return !is_frozen(header.type) && (header.source == leaf.id || header.destination == leaf.id);
  };
  activate_image(source);
  mesh.run_for(20min);
  ASSERT_TRUE(get_updater(leaf).is_activation_due());
  stage_update(source, sign_image(mesh.authority, 4, 0));
  mesh.run_for(15s);
  EXPECT_EQ(get_state(leaf), ImageState::kCancelled);
}

TEST_F(UpdateWithdrawalTest, CorruptChunkIsFetchedAgainAndTheResultStays) {
  NodeDevice& source = add_node(2);
  NodeDevice& relay = add_node(3, {source.id});
  activate_image(source);
  mesh.run_for(2min);
  ASSERT_TRUE(get_updater(relay).mark_image(UpdateSlot::Mark::kFailed));
  for (const FlashRegion region : kImageRegions)
    hardware[relay.id].corrupt_update_byte((region.first_page + 1) * kFlashPageBytes + 1000);
  NodeDevice& leaf = add_node(4, {relay.id});
  mesh.run_for(3min);
  EXPECT_EQ(get_state(leaf), ImageState::kActivating);
  EXPECT_EQ(get_state(relay), ImageState::kFailed);
}

TEST_F(UpdateWithdrawalTest, CorruptActivationIsFetchedAgain) {
  NodeDevice& source = add_node(2);
  NodeDevice& leaf = add_node(3, {source.id});
  activate_image(source);
  mesh.run_for(2min);
  hardware[leaf.id].corrupt_update_byte((kActivationRegion.first_page + 1) * kFlashPageBytes + 30);
  leaf.restart_node();
  mesh.run_for(2min);
  EXPECT_TRUE(get_updater(leaf).is_activation_due());
}

TEST_F(UpdateWithdrawalTest, ControllerStartsNoTrialWithoutAPeerAndRepeatsAFailedRequest) {
  NodeDevice& controller = add_node(2);
  controller.update_platform.running_revision =
      sign_image(mesh.authority, 1).manifest.get_revision();
  controller.restart_node();
  activate_image(controller);
  mesh.run_for(2min);
  EXPECT_FALSE(get_updater(controller).is_activation_due());
  add_node(3, {controller.id});
  mesh.run_for(2min);
  ASSERT_TRUE(get_updater(controller).is_activation_due());

  hardware[controller.id].schedule_error(1);  // The sync of the mark.
  EXPECT_FALSE(get_updater(controller).mark_image(UpdateSlot::Mark::kRequested));
  mesh.run_for(21s);
  EXPECT_TRUE(get_updater(controller).is_activation_due());

  // The bootloader has started the old image again.
  controller.restart_node();
  mesh.run_for(59min);
  EXPECT_FALSE(get_updater(controller).is_activation_due());
  mesh.run_for(2min);
  EXPECT_TRUE(get_updater(controller).is_activation_due());
}

}  // namespace
}  // namespace fieldmesh::test
