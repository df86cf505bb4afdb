#pragma once

#include <ostream>
#include <set>
#include <vector>

#include "harness/violation.h"

namespace fieldmesh::harness {

inline std::set<std::string> collect_check_names(const std::vector<Violation>& violations) {
  std::set<std::string> names;
  for (const Violation& violation : violations) names.insert(violation.check);
  return names;
}

inline std::ostream& operator<<(std::ostream& stream, const Violation& violation) {
  return stream << violation.check << " at " << to_seconds(violation.time) << " s on node "
                << to_underlying(violation.node) << ": " << violation.message;
}

}  // namespace fieldmesh::harness
