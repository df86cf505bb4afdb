#pragma once

#include "pump/wall_clock.h"

namespace fieldmesh {

inline WallTime get_system_time() {
  return std::chrono::floor<WallTime::duration>(std::chrono::system_clock::now());
}

class SystemWallClock final : public WallClock {
 public:
  WallTime get_wall_time() override { return get_system_time(); }
};

}  // namespace fieldmesh
