// What a board implements for the controller's main loop. docs/porting.md has the requirements.
#pragma once

#include <tl/expected.hpp>

#include "core/observer.h"
#include "core/platform/platform.h"

namespace fieldmesh::firmware {

#ifdef __arm__
static_assert(alignof(Instant) == 4, "compile the board with -fpack-struct=4, as the core is");
#endif

class Board : public Observer {
 public:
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

 protected:
  ~Board() = default;
};

}  // namespace fieldmesh::firmware
