// Everything that the core needs from its host.
#pragma once

#include "core/base/time.h"
#include "core/platform/crypto.h"
#include "core/platform/flash.h"
#include "core/platform/radio.h"
#include "core/platform/update_platform.h"

namespace fieldmesh {

class StateSearch;

class Clock {
 public:
  /// Monotonic time since boot. It advances during cryptography and flash operations.
  virtual Instant get_time() = 0;

 protected:
  ~Clock() = default;
};

class Entropy {
 public:
  /// Cryptographically secure bytes that do not depend on stored state.
  virtual void fill_random(MutableByteView output) = 0;

  /// Returns a random Bytes<N> or Secret<N>.
  template <typename Array>
  Array generate_array() {
    Array array{};
    fill_random(array);
    return array;
  }

 protected:
  ~Entropy() = default;
};

struct Platform {
  Clock& clock;
  Entropy& entropy;
  Crypto& crypto;
  Flash& flash;
  Radio& radio;
  UpdatePlatform update{};
  /// Null unless the flash can have a key record without an id summary.
  StateSearch* state_search = nullptr;
};

}  // namespace fieldmesh
