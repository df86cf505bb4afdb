#include "core/update/update_fixture.h"

namespace fieldmesh {
namespace {

constexpr NodeId kController{70};
constexpr NodeId kOwner{3};

using UpdateStoreTest = UpdateFixture;

TEST_F(UpdateStoreTest, RefusesForgedAndOutdatedPartsWithoutAWrite) {
  UpdateStore store = open_store(hardware_);
  const SignedUpdate image = sign_image(authority_, 5);
  ASSERT_TRUE(store.add_manifest(image.manifest));
  hardware_.schedule_power_loss(0);

  EXPECT_EQ(store.add_manifest(sign_image(create_authority(2), 6).manifest).error(),
            UpdateError::kNotAuthentic);
  UpdateManifest altered = image.manifest;
  ++altered.serial;
  EXPECT_EQ(store.add_manifest(altered).error(), UpdateError::kNotAuthentic);
  EXPECT_EQ(store.add_manifest(sign_image(authority_, 4).manifest).error(), UpdateError::kOutdated);
  EXPECT_EQ(store.add_manifest(sign_image(authority_, 6, 445'537).manifest).error(),
            UpdateError::kTooLarge);
  const std::vector<ChunkMessage> messages = list_chunk_messages(image);
  EXPECT_EQ(store.add_chunk(messages[1]).error(), UpdateError::kUnexpected);
  for (std::size_t index = 0; index < sizeof(UpdateChunk); ++index) {
    ChunkMessage message = messages[0];
    message.chunk[index] ^= 1;
    EXPECT_EQ(store.add_chunk(message).error(), UpdateError::kNotAuthentic);
  }
  EXPECT_FALSE(hardware_.has_lost_power());
}

TEST_F(UpdateStoreTest, ResumesAfterAPowerCutAtEveryOperation) {
  const SignedUpdate image = sign_image(authority_, 3, 8000);
  for (const std::uint32_t serial : {1, 2}) {
    UpdateStore store = open_store(hardware_);
    ASSERT_TRUE(store_update(store, sign_image(authority_, serial, 9000)));
  }
  for (std::int64_t operation_count = 0;; ++operation_count) {
    SCOPED_TRACE(operation_count);
    UpdateHardware hardware = hardware_;
    hardware.schedule_power_loss(operation_count);
    UpdateStore interrupted = open_store(hardware);
    if (store_update(interrupted, image)) {
      EXPECT_GT(operation_count, 200);
      break;
    }
    hardware.cycle_power(operation_count);

    UpdateStore store = open_store(hardware);
    const UpdateSlot& slot = interrupted.get_slot(UpdateKind::kImage);
    const UpdatePosition before{slot.get_revision(),
                                static_cast<std::uint16_t>(slot.get_stored_chunk_count())};
    EXPECT_GE(get_serial(store.get_progress()[UpdateKind::kImage].revision), 2U);
    EXPECT_GE(store.get_progress()[UpdateKind::kImage].revision, before.revision);
    if (before.revision == image.manifest.get_revision()) {
      EXPECT_GE(store.get_progress()[UpdateKind::kImage].chunk_count + kUpdateChunksPerPage,
                before.chunk_count);
    }
    ASSERT_TRUE(store_update(store, image));
    const UpdateStore reopened = open_store(hardware);
    ASSERT_EQ(reopened.read_image_state(kController, kOwner), ImageState::kStaged);
    for (const ChunkMessage& message : list_chunk_messages(image))
      ASSERT_EQ(reopened.get_slot(UpdateKind::kImage).read_chunk(message.index), message.chunk);
  }
}

TEST_F(UpdateStoreTest, LaterImagesAndACancellationKeepTheRunningOne) {
  UpdateStore store = open_store(hardware_, sign_image(authority_, 1).manifest.get_revision());
  for (const std::uint32_t serial : {1, 2, 3})
    ASSERT_TRUE(store_update(store, sign_image(authority_, serial)));
  ASSERT_TRUE(store_update(store, sign_image(authority_, 4, 0)));
  EXPECT_EQ(store.read_image_state(kController, kOwner), ImageState::kCancelled);
  std::vector<std::uint32_t> serials;
  for (const FlashRegion region : kImageRegions) {
    const UpdateSlot slot(hardware_.get_update_flash(), crypto_, authority_.get_root_key(), region);
    serials.push_back(get_serial(slot.get_revision()));
  }
  EXPECT_THAT(serials, testing::UnorderedElementsAre(1, 4));
}

TEST_F(UpdateStoreTest, TakesNoImageDuringATrial) {
  UpdateStore store({&hardware_.get_update_flash(), kTestBoard,
                     sign_image(authority_, 1).manifest.get_revision(), /*is_on_trial=*/true},
                    crypto_, authority_.get_root_key());
  EXPECT_EQ(store.add_manifest(sign_image(authority_, 2).manifest).error(), UpdateError::kOnTrial);
  store.end_trial();
  EXPECT_TRUE(store.add_manifest(sign_image(authority_, 2).manifest));
}

TEST_F(UpdateStoreTest, AnotherImageWithTheRunningSerialIsNotRunning) {
  const Revision running_revision = sign_image(authority_, 1).manifest.get_revision();
  for (const UpdateName& board : {kTestBoard, to_update_name("other")}) {
    UpdateHardware hardware;
    UpdateStore store = open_store(hardware, running_revision);
    const SignedUpdate image = sign_image(authority_, 1, 500, board);
    ASSERT_TRUE(store.add_manifest(image.manifest));
    EXPECT_EQ(store.read_image_state(kController, kOwner), ImageState::kFetching);
    ASSERT_TRUE(store_update(store, image));
    EXPECT_EQ(store.read_image_state(kController, kOwner), ImageState::kNotApplicable);
  }
}

TEST_F(UpdateStoreTest, CancelledImageStaysCancelledIfTheCancellationIsLost) {
  for (const bool is_erase_failing : {false, true}) {
    UpdateHardware hardware;
    UpdateStore store = open_store(hardware);
    ASSERT_TRUE(store_update(store, sign_image(authority_, 1)));
    if (is_erase_failing) hardware.schedule_error(0);
    EXPECT_EQ(store_update(store, sign_image(authority_, 2, 0)), !is_erase_failing);
    for (const FlashRegion region : kImageRegions) {
      if (UpdateSlot(hardware.get_update_flash(), crypto_, authority_.get_root_key(), region)
              .get_revision() == store.get_progress()[UpdateKind::kImage].revision)
        hardware.corrupt_update_byte(region.first_page * kFlashPageBytes + 70);
    }
    EXPECT_EQ(open_store(hardware).read_image_state(kController, kOwner), ImageState::kNone);
  }
}

TEST_F(UpdateStoreTest, ActivationSelectsByIdOrOwnerAndForOneImage) {
  using Type = ActivationRange::Type;
  UpdateStore store = open_store(hardware_);
  const SignedUpdate image = sign_image(authority_, 1);
  ASSERT_TRUE(store_update(store, image));
  // The last two ranges are in the fourth chunk.
  std::vector<ActivationRange> ranges(90, {Type{9}, NodeId{1}, NodeId{kMaxNodeId}});
  ranges.push_back({Type::kNodes, NodeId{60}, kController});
  ranges.push_back({Type::kControllersOfPumps, kOwner, kOwner});
  ASSERT_TRUE(store_update(store, sign_activation(authority_, 2, image, ranges)));

  EXPECT_EQ(store.read_image_state(kController, NodeId{4}), ImageState::kActivating);
  EXPECT_EQ(store.read_image_state(NodeId{71}, kOwner), ImageState::kActivating);
  EXPECT_EQ(store.read_image_state(NodeId{71}, NodeId{4}), ImageState::kStaged);
  EXPECT_EQ(store.read_image_state(kOwner, kNoNode), ImageState::kStaged);
  EXPECT_EQ(
      open_store(hardware_, image.manifest.get_revision()).read_image_state(kController, kOwner),
      ImageState::kRunning);
  EXPECT_EQ(open_store(hardware_, sign_image(authority_, 9).manifest.get_revision())
                .read_image_state(kController, kOwner),
            ImageState::kNotApplicable);

  ASSERT_TRUE(store_update(store, sign_image(authority_, 3)));
  EXPECT_EQ(store.read_image_state(kController, kOwner), ImageState::kStaged);
  const SignedUpdate foreign = sign_image(authority_, 4, 100, to_update_name("other"));
  ASSERT_TRUE(store_update(store, foreign) &&
              store_update(store, sign_activation(authority_, 5, foreign, ranges)));
  EXPECT_EQ(store.read_image_state(kController, kOwner), ImageState::kNotApplicable);
}

}  // namespace
}  // namespace fieldmesh
