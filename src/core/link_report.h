// What a node knows about its links, for diagnostics.
#pragma once

#include "core/base/static_vector.h"
#include "core/base/types.h"

namespace fieldmesh {

struct LinkReport {
  static constexpr int kUnitCost = 16;

  NodeId neighbor = kNoNode;
  /// Signal strength above the noise floor.
  std::int8_t snr_db = 0;
  /// Expected transmissions, in units of 1 / kUnitCost.
  std::uint16_t cost = 0;
};

/// As many as fit in one segment beside a DeviceReport.
using LinkReports = StaticVector<LinkReport, 27>;

}  // namespace fieldmesh
