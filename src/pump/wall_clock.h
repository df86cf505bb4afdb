#pragma once

#include <chrono>

namespace fieldmesh {

using WallTime = std::chrono::sys_time<std::chrono::milliseconds>;

/// The pump host's calendar time. Valve expiries and last-seen times use it, because they must
/// outlast a restart. No retransmission timer depends on it.
class WallClock {
 public:
  virtual WallTime get_wall_time() = 0;

 protected:
  ~WallClock() = default;
};

}  // namespace fieldmesh
