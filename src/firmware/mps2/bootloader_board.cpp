// The bootloader on QEMU's mps2-an386. docs/porting.md describes how to run it.

#include <cstring>
#include <utility>

#include "core/update/bootloader.h"
#include "firmware/boot_crypto.h"
#include "firmware/mps2/devices.h"
#include "firmware/mps2/memory_map.h"
#include "firmware/mps2/startup.h"

namespace fieldmesh::mps2 {

/// Takes the stack pointer and the entry point from the vector table at `address`.
extern "C" [[noreturn]] void start_image(std::uintptr_t address);

namespace {

class BootPrinter final : public BootObserver {
 public:
  void on_boot_step(BootStep step, std::uint32_t serial) override {
    constexpr std::array kNames{"back_up", "install", "refuse", "revert"};
    print_line("bootloader", kNames[to_underlying(step)], serial);
  }
};

/// The board has no register for it. A word beyond every image's RAM survives a reset, but no power
/// cut.
ResetCause take_reset_cause() {
  constexpr std::uint32_t kPoweredMarker = 0x504F5752;
  // NOLINTNEXTLINE(performance-no-int-to-ptr)
  auto& word = *reinterpret_cast<std::uint32_t*>(0x203FFFFC);
  return std::exchange(word, kPoweredMarker) == kPoweredMarker ? ResetCause::kOther
                                                               : ResetCause::kPowerOn;
}

/// A file that was signed by mistake could enter the bootloader itself, which no trial would undo.
bool has_valid_entry_point(const UpdateManifest& manifest) {
  std::array<std::uint32_t, 2> vectors{};
  std::memcpy(vectors.data(), kProgramMemory.get_bytes().data(), sizeof(vectors));
  return vectors[1] - kProgramMemory.address < manifest.content_bytes;
}

}  // namespace

// The bootloader's vector table stays active, so this also ends a trial boot that faults.
void report_fault() {
  print_line("processor_fault");
  request_reset();
}

int run_program() {
  const std::optional<Identity> identity = load_identity();
  if (!identity) {
    print_line("error: the flash has no controller identity");
    return 1;
  }
  TimerClock clock;
  MappedFlash program_flash(kProgramMemory.get_bytes(), clock);
  MappedFlash update_flash(kUpdateMemory.get_bytes(), clock);
  firmware::BootCrypto crypto;
  BootPrinter printer;
  const std::optional<BootImage> image =
      Bootloader(program_flash, &update_flash, crypto, identity->root_key, kBoardName, printer)
          .prepare_image(take_reset_cause());
  if (!image) {
    print_line("error: no flash has an allowed image");
    return 1;
  }
  print_line("bootloader", image->is_on_trial ? "try" : "start", image->manifest.serial);
  if (image->is_on_trial) start_watchdog(std::chrono::seconds{image->manifest.trial_seconds});
  if (!has_valid_entry_point(image->manifest)) report_fault();
  start_image(kProgramMemory.address);
}

}  // namespace fieldmesh::mps2
