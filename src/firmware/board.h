// What a board implements for the controller's main loop. docs/porting.md has the requirements.
#pragma once

#include <tl/expected.hpp>

#include "core/observer.h"
#include "core/platform/platform.h"
#include "core/transport/settings.h"

namespace fieldmesh::firmware {

#ifdef __arm__
static_assert(alignof(Instant) == 4, "compile the board with -fpack-struct=4, as the core is");
#endif

/// What a board adds for updates over the air.
class UpdateBoard {
 public:
  virtual UpdateName get_name() const = 0;
  /// kProgramFlashPageCount pages, which start with the running code.
  virtual Flash& get_program_flash() = 0;
  /// kUpdateFlashPageCount pages.
  virtual Flash& get_update_flash() = 0;
  /// The image has confirmed itself, so the timer that the bootloader has started must not reset
  /// it.
  virtual void stop_trial_timer() = 0;
  /// Starts the bootloader.
  [[noreturn]] virtual void reset_processor() = 0;

 protected:
  ~UpdateBoard() = default;
};

class Board : public Observer {
 public:
  /// Returns null on a board without an update flash or a bootloader.
  virtual UpdateBoard* find_update_board() { return nullptr; }
  virtual Clock& get_clock() = 0;
  virtual Entropy& get_entropy() = 0;
  virtual Flash& get_flash() = 0;
  /// Returns at `deadline`, or as soon as an input or an interrupt has occurred since the last
  /// call.
  virtual void sleep_until(Instant deadline) = 0;

  /// Returns the oldest reading that the sensors have taken and that has not been returned.
  virtual std::optional<Payload> pop_reading() = 0;
  /// Follows each reading. With an id, the reading is in the durable outbox.
  virtual void report_send_result(const tl::expected<MessageId, SendError>& result) = 0;
  /// Called before each reading is sent. Returns nullopt without a battery gauge.
  virtual std::optional<std::uint8_t> measure_battery_percent() = 0;
  /// Drives the valve, which must be closed at power-on.
  void on_valve_changed(bool is_open) override = 0;
  /// Takes readings at kReadingIntervalSetting from now on, or at the board's default without it.
  void on_settings_changed(const Settings& settings) override = 0;

 protected:
  ~Board() = default;
};

}  // namespace fieldmesh::firmware
