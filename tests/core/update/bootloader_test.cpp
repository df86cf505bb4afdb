#include "core/update/bootloader.h"

#include "core/update/update_fixture.h"

namespace fieldmesh {
namespace {

constexpr std::uint32_t kFactorySerial = 10;
constexpr std::uint32_t kNewSerial = 11;

class BootloaderTest : public UpdateFixture, public BootObserver {
 protected:
  BootloaderTest() {
    UpdateHardware programmer;
    UpdateStore store = open_store(programmer);
    EXPECT_TRUE(store_update(store, factory_image_));
    EXPECT_TRUE(open_program(hardware_).install_image(factory_image_.manifest,
                                                      store.get_slot(UpdateKind::kImage)));
    expect_boot(hardware_, factory_image_, /*is_on_trial=*/false);
  }

  ProgramStore open_program(UpdateHardware& hardware) {
    return {hardware.get_program_flash(), crypto_, authority_.get_root_key()};
  }

  std::optional<BootImage> run_bootloader(UpdateHardware& hardware) {
    return Bootloader(hardware.get_program_flash(), &hardware.get_update_flash(), crypto_,
                      authority_.get_root_key(), kTestBoard, *this)
        .prepare_image();
  }

  static void expect_code(UpdateHardware& hardware, const SignedUpdate& image) {
    ByteVector code(image.content.size());
    hardware.get_program_flash().read_bytes(0, code);
    EXPECT_EQ(code, image.content);
  }

  void expect_boot(UpdateHardware& hardware, const SignedUpdate& image, bool is_on_trial) {
    const BootImage boot = run_bootloader(hardware).value_or(BootImage{});
    EXPECT_EQ(boot.manifest.serial, image.manifest.serial);
    EXPECT_EQ(boot.is_on_trial, is_on_trial);
    expect_code(hardware, image);
  }

  /// Bypasses the checks of a node, as an attacker with access to the update flash can.
  void request_image(const SignedUpdate& image, std::size_t slot_index = 0) {
    UpdateSlot slot(hardware_.get_update_flash(), crypto_, authority_.get_root_key(),
                    kImageRegions.at(slot_index));
    ASSERT_TRUE(slot.start_manifest(image.manifest));
    for (const ChunkMessage& message : list_chunk_messages(image))
      ASSERT_TRUE(slot.append_chunk(message.index, message.chunk));
    ASSERT_TRUE(slot.set_mark(UpdateSlot::Mark::kRequested));
  }

  /// Calls `check` after a power cut at each operation of one boot, with several kinds of tearing.
  /// Returns the number of operations.
  std::int64_t interrupt_every_operation(const std::function<void(UpdateHardware&)>& check) {
    for (std::int64_t operation_count = 0; !HasFailure(); ++operation_count) {
      SCOPED_TRACE(operation_count);
      UpdateHardware interrupted = hardware_;
      interrupted.schedule_power_loss(operation_count);
      run_bootloader(interrupted);
      if (!interrupted.has_lost_power()) return operation_count;
      for (const std::uint64_t seed : {1, 2}) {
        UpdateHardware hardware = interrupted;
        hardware.cycle_power(2 * operation_count + seed);
        if (seed == 2) {
          // A second cut interrupts the recovery.
          hardware.schedule_power_loss(operation_count * 7 % 150);
          run_bootloader(hardware);
          hardware.cycle_power(operation_count);
        }
        check(hardware);
      }
    }
    return 0;
  }

  void fail_trials(UpdateHardware& hardware) {
    for (std::size_t boot = 0; boot < kMaxTrialBootCount; ++boot) run_bootloader(hardware);
  }

  const SignedUpdate factory_image_ = sign_image(authority_, kFactorySerial);
  const SignedUpdate new_image_ = sign_image(authority_, kNewSerial, 5002);
};

TEST_F(BootloaderTest, InstallsThroughAPowerCutAtEveryOperationAndCanStillRevert) {
  request_image(new_image_);
  const std::int64_t operation_count = interrupt_every_operation([this](UpdateHardware& hardware) {
    expect_boot(hardware, new_image_, /*is_on_trial=*/true);
    fail_trials(hardware);
    expect_boot(hardware, factory_image_, /*is_on_trial=*/false);
  });
  EXPECT_GT(operation_count, 300);
}

TEST_F(BootloaderTest, FlashErrorAtAnyOperationDoesNotFailTheImage) {
  request_image(new_image_);
  for (std::int64_t operation_count = 0; !HasFailure(); ++operation_count) {
    SCOPED_TRACE(operation_count);
    UpdateHardware hardware = hardware_;
    hardware.schedule_error(operation_count);
    EXPECT_TRUE(run_bootloader(hardware));
    if (!hardware.has_had_error()) {
      EXPECT_GT(operation_count, 300);
      break;
    }
    expect_boot(hardware, new_image_, /*is_on_trial=*/true);
  }
}

TEST_F(BootloaderTest, RevertsThroughAPowerCutAtEveryOperationAndNeverRetries) {
  request_image(new_image_);
  for (std::size_t boot = 0; boot < kMaxTrialBootCount; ++boot)
    expect_boot(hardware_, new_image_, /*is_on_trial=*/true);
  const std::int64_t operation_count = interrupt_every_operation([this](UpdateHardware& hardware) {
    expect_boot(hardware, factory_image_, /*is_on_trial=*/false);
    expect_boot(hardware, factory_image_, /*is_on_trial=*/false);
    EXPECT_EQ(open_store(hardware, factory_image_.manifest.get_revision())
                  .read_image_state(NodeId{2}, NodeId{1}),
              ImageState::kFailed);
  });
  EXPECT_GT(operation_count, 150);
}

TEST_F(BootloaderTest, InterruptedConfirmationLeavesEitherImageBootable) {
  request_image(new_image_);
  expect_boot(hardware_, new_image_, /*is_on_trial=*/true);
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    UpdateHardware hardware = hardware_;
    hardware.schedule_power_loss(0);
    EXPECT_FALSE(open_program(hardware).confirm_serial(kNewSerial));
    hardware.cycle_power(seed);
    EXPECT_THAT(open_program(hardware).read_confirmed_serial(),
                testing::AnyOf(kFactorySerial, kNewSerial));
    EXPECT_TRUE(open_program(hardware).confirm_serial(kNewSerial));
    fail_trials(hardware);
    expect_boot(hardware, new_image_, /*is_on_trial=*/false);
  }
}

TEST_F(BootloaderTest, RefusesAForgedAnOlderAForeignAndAnOversizedImage) {
  for (const SignedUpdate& image :
       {sign_image(create_authority(2), kNewSerial), sign_image(authority_, kFactorySerial - 1),
        sign_image(authority_, kNewSerial, 100, to_update_name("other")),
        sign_image(authority_, kNewSerial, kMaxCodeBytes + 1)}) {
    request_image(image);
    expect_boot(hardware_, factory_image_, /*is_on_trial=*/false);
  }
}

TEST_F(BootloaderTest, DiscardsACorruptImageSoThatItIsFetchedAgain) {
  request_image(new_image_);
  hardware_.corrupt_update_byte(2 * kFlashPageBytes + 20);
  expect_boot(hardware_, factory_image_, /*is_on_trial=*/false);
  EXPECT_EQ(open_store(hardware_).get_progress(), UpdateProgress{});
}

TEST_F(BootloaderTest, RepairsCorruptCodeButNeverWithAnEarlierImage) {
  request_image(new_image_);
  expect_boot(hardware_, new_image_, /*is_on_trial=*/true);
  ASSERT_TRUE(open_program(hardware_).confirm_serial(kNewSerial));
  hardware_.corrupt_program_byte(100);
  expect_boot(hardware_, new_image_, /*is_on_trial=*/false);

  hardware_.corrupt_program_byte(100);
  request_image(factory_image_);
  EXPECT_FALSE(run_bootloader(hardware_));
}

TEST_F(BootloaderTest, StartsTheImageWithoutAnUpdateFlash) {
  struct : BootObserver {
  } observer;
  const auto boot = Bootloader(hardware_.get_program_flash(), nullptr, crypto_,
                               authority_.get_root_key(), kTestBoard, observer)
                        .prepare_image();
  EXPECT_EQ(boot.value_or(BootImage{}).manifest.serial, kFactorySerial);
}

}  // namespace
}  // namespace fieldmesh
