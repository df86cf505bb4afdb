// What a board implements for a radio on its own chip. docs/porting.md has the requirements.
#pragma once

#include "core/platform/phy.h"

namespace fieldmesh::firmware {

struct RadioEvent {
  enum class Kind : std::uint8_t {
    kTimer,
    /// On the control channel, the radio has started to listen during a signal of 8 dB or more, or
    /// has locked on to a frame that is longer than a wake frame. Wake tones are found this way.
    kCarrier,
    /// A frame with a valid checksum has ended.
    kFrame,
  };

  Kind kind{};
  PhyTimer timer{};  // kTimer.
  // kFrame. `bytes` has 1 to kMaxFrameBytes bytes, without the checksum, and stays valid until the
  // next event is taken.
  std::uint8_t channel = 0;
  std::int8_t snr_db = 0;
  ByteView bytes;
  RadioInstant start_time{};
};

class RadioDriver : public Phy {
 public:
  /// Returns the oldest pending event, and makes its time that of Phy::get_time().
  virtual std::optional<RadioEvent> take_event() = 0;
  /// Mask and unmask the radio's interrupt. The names are those of std::lock_guard.
  virtual void lock() = 0;
  virtual void unlock() = 0;

 protected:
  ~RadioDriver() = default;
};

}  // namespace fieldmesh::firmware
