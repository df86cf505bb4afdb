// Takes a controller through a whole update: the fetch, the bootloader, the trial and the
// confirmation. No fault of its flash, its power or its neighbour may fail a good image.
#include <cstdlib>

#include "core/update/bootloader.h"
#include "core/update/update_fixture.h"
#include "firmware/image_manager.h"
#include "support/mesh/node_device.h"

namespace fieldmesh::test {
namespace {

constexpr std::uint32_t kFactorySerial = 10;
constexpr std::uint32_t kNewSerial = 11;
constexpr std::uint16_t kTrialSeconds = 20;
constexpr int kRepetitionCount = 30;

struct ProcessorReset : std::exception {};

/// A controller with a bootloader, beside a source that has an activated image for it.
class UpdateFarm final : public firmware::UpdateBoard, private BootObserver {
 public:
  UpdateFarm() {
    source_.update_platform = {&source_hardware_.get_update_flash(), kTestBoard};
    source_.restart_node();
    const SignedUpdate factory_image = sign_image(kFactorySerial);
    stage_update(factory_image);
    Updater& updater = *source_.get_node().find_updater();
    EXPECT_TRUE(open_program().install_image(factory_image.manifest,
                                             updater.get_store().get_slot(UpdateKind::kImage)));
    const SignedUpdate image = sign_image(kNewSerial);
    stage_update(image);
    const auto revision = encode_integer<8>(to_underlying(image.manifest.get_revision()));
    ByteVector content(revision.begin(), revision.end());
    std::ranges::copy(
        encode_activation_range({ActivationRange::Type::kNodes, controller_.id, controller_.id}),
        std::back_inserter(content));
    stage_update(mesh_.authority.sign_update(
        {.kind = UpdateKind::kActivation, .serial = kNewSerial}, content));
    boot_controller(ResetCause::kPowerOn);
  }

  void cycle_power(std::uint64_t seed) {
    hardware.cycle_power(seed);
    is_off_ = true;
  }
  void set_connected(bool is_connected) {
    is_connected ? mesh_.connect_devices(source_.id, controller_.id)
                 : mesh_.disconnect_devices(source_.id, controller_.id);
  }
  /// Returns false if `condition` is still false after `timeout`.
  bool run_until(const std::function<bool()>& condition, Duration timeout) {
    if (std::exchange(is_off_, false)) boot_controller(ResetCause::kPowerOn);
    for (const Instant deadline = mesh_.get_time() + timeout; !condition();) {
      if (mesh_.get_time() >= deadline) return false;
      run_step();
    }
    return true;
  }
  ImageState get_state() { return controller_.get_node().find_updater()->get_report().state; }
  bool is_updated() {
    return open_program().read_confirmed_serial() == kNewSerial &&
           get_state() == ImageState::kRunning;
  }
  bool run_to_result() {
    return run_until([this] { return is_updated() || get_state() == ImageState::kFailed; }, 3h) &&
           is_updated();
  }

  UpdateHardware hardware;

 private:
  UpdateName get_name() const override { return kTestBoard; }
  Flash& get_program_flash() override { return hardware.get_program_flash(); }
  Flash& get_update_flash() override { return hardware.get_update_flash(); }
  void stop_trial_timer() override { reset_at_ = kNever; }
  [[noreturn]] void reset_processor() override { throw ProcessorReset(); }

  ProgramStore open_program() {
    return {get_program_flash(), crypto_, controller_.identity.root_key};
  }
  SignedUpdate sign_image(std::uint32_t serial) const {
    return mesh_.authority.sign_update({.kind = UpdateKind::kImage,
                                        .serial = serial,
                                        .board = kTestBoard,
                                        .trial_seconds = kTrialSeconds},
                                       ByteVector(300, static_cast<std::uint8_t>(serial)));
  }
  void stage_update(const SignedUpdate& update) {
    Updater& updater = *source_.get_node().find_updater();
    ASSERT_TRUE(updater.submit_manifest(update.manifest));
    for (const ChunkMessage& chunk : list_chunk_messages(update))
      ASSERT_TRUE(updater.submit_chunk(chunk));
  }

  void boot_controller(ResetCause cause) {
    const RootPublicKey& root_key = controller_.identity.root_key;
    const auto image =
        Bootloader(get_program_flash(), &get_update_flash(), crypto_, root_key, kTestBoard, *this)
            .prepare_image(cause);
    // A board without an image resets again.
    reset_at_ = mesh_.get_time() + (image ? kTrialSeconds : 0) * 1s;
    if (image && !image->is_on_trial) reset_at_ = kNever;
    controller_.update_platform = manager_.emplace(this, crypto_, root_key).get_platform();
    if (controller_.update_platform.flash == nullptr)
      controller_.update_platform.flash = &get_update_flash();
    controller_.restart_node();
  }

  void run_step() {
    if (mesh_.get_time() >= reset_at_) boot_controller(ResetCause::kOther);
    mesh_.run_for(1s);
    mesh_.sent_frames.clear();
    try {
      if (manager_) manager_->run_timers(controller_.get_controller(), controller_.get_time());
    } catch (const ProcessorReset&) {
      boot_controller(ResetCause::kOther);
    }
  }

  HostCrypto crypto_;
  UpdateHardware source_hardware_;
  TestMesh mesh_;
  NodeDevice& source_ = mesh_.add_device<NodeDevice>(NodeId{2});
  NodeDevice& controller_ = mesh_.add_device<NodeDevice>(NodeId{3}, {source_.id});
  std::optional<firmware::ImageManager> manager_;
  Instant reset_at_ = kNever;
  bool is_off_ = false;
};

bool run_to_trial(UpdateFarm& farm) {
  return farm.run_until([&] { return farm.get_state() == ImageState::kTrial; }, 2h);
}

TEST(UpdateTrialTest, PowerCutsDuringTheTrialDoNotFailTheImage) {
  UpdateFarm farm;
  ASSERT_TRUE(run_to_trial(farm));
  for (int count = 0; count < 2 * kRepetitionCount; ++count) {
    farm.cycle_power(count);
    ASSERT_FALSE(farm.run_until([&] { return farm.is_updated(); }, 2s));
  }
  EXPECT_TRUE(farm.run_to_result());
}

TEST(UpdateTrialTest, ImageWhoseEveryBootEndsInAPowerCutFailsInTheEnd) {
  UpdateFarm farm;
  ASSERT_TRUE(run_to_trial(farm));
  for (int count = 0; count < 110; ++count) {
    farm.cycle_power(count);
    farm.run_until([] { return false; }, 1s);
  }
  EXPECT_EQ(farm.get_state(), ImageState::kFailed);
}

TEST(UpdateTrialTest, ImageFailsOnlyAfterThreeTrialsWithoutAPeer) {
  for (const int lost_trial_count : {1, 2, 3}) {
    UpdateFarm farm;
    for (int count = 0; count < lost_trial_count; ++count) {
      ASSERT_TRUE(run_to_trial(farm));
      farm.set_connected(false);
      ASSERT_TRUE(farm.run_until([&] { return farm.get_state() != ImageState::kTrial; }, 62s));
      farm.set_connected(true);
    }
    EXPECT_EQ(farm.run_to_result(), lost_trial_count < 3);
  }
}

TEST(UpdateTrialTest, ResetDoesNotReplaceTheSyncOfAConfirmation) {
  for (int index = 0; index < 4; ++index) {
    SCOPED_TRACE(testing::Message() << "operation " << index);
    UpdateFarm farm;
    ASSERT_TRUE(run_to_trial(farm));
    // The errors continue after the trial timer has reset the processor.
    farm.hardware.schedule_error(index, kRepetitionCount);
    ASSERT_TRUE(farm.run_to_result());
    farm.cycle_power(0);
    EXPECT_TRUE(farm.run_until([&] { return farm.is_updated(); }, 0s));
  }
}

struct UpdateFault {
  const char* name;
  /// The operations that fail in a row, or 0 for a power loss.
  int failure_count;
  int attempt_count;
  /// CI takes one in this many operations, and FIELDMESH_SWEEP_STRIDE=1 all.
  int stride;
};

class UpdateFaultSweepHeavyTest : public testing::TestWithParam<UpdateFault> {};
INSTANTIATE_TEST_SUITE_P(Faults, UpdateFaultSweepHeavyTest,
                         testing::Values(UpdateFault{"Error", 1, 1, 3},
                                         UpdateFault{"ErrorBurst", kRepetitionCount, 1, 7},
                                         UpdateFault{"RepeatedError", 1, kRepetitionCount, 7},
                                         UpdateFault{"PowerLoss", 0, 1, 1},
                                         UpdateFault{"RepeatedPowerLoss", 0, kRepetitionCount, 7}),
                         [](const auto& test) { return test.param.name; });

TEST_P(UpdateFaultSweepHeavyTest, TheImageRunsWithoutAnOperator) {
  const UpdateFault& fault = GetParam();
  const char* const stride_text = std::getenv("FIELDMESH_SWEEP_STRIDE");
  const int stride = stride_text == nullptr ? fault.stride : std::stoi(stride_text);
  for (int index = 0; !HasFailure(); index += stride) {
    SCOPED_TRACE(testing::Message() << "operation " << index);
    UpdateFarm farm;
    const auto has_had_fault = [&] {
      return farm.hardware.has_lost_power() || farm.hardware.has_had_error();
    };
    for (int attempt = 0; attempt < fault.attempt_count && !farm.is_updated(); ++attempt) {
      if (fault.failure_count == 0) farm.hardware.schedule_power_loss(index);
      if (fault.failure_count != 0) farm.hardware.schedule_error(index, fault.failure_count);
      farm.run_until([&] { return has_had_fault() || farm.is_updated(); }, 2h);
      if (!has_had_fault() && attempt == 0) {
        EXPECT_GT(index, 300) << "the update has too few operations";
        return;
      }
      if (fault.failure_count == 0) farm.cycle_power(index * kRepetitionCount + attempt);
    }
    // A burst must end also while nothing writes.
    if (fault.failure_count > 1) farm.run_until([&] { return farm.is_updated(); }, 10min);
    farm.hardware.schedule_error(INT64_MAX);
    EXPECT_TRUE(farm.run_to_result()) << get_image_state_name(farm.get_state());
    farm.cycle_power(0);
    EXPECT_TRUE(farm.run_until([&] { return farm.is_updated(); }, 0s))
        << "the confirmation is not durable";
  }
}

}  // namespace
}  // namespace fieldmesh::test
