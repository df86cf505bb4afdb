#pragma once

#include <string>
#include <vector>

namespace fieldmesh::station {

/// Whom a token stands for. The default is the station's own token.
struct TokenHolder {
  std::string name;
  /// If it has any, the holder can only operate their valves.
  std::vector<std::string> blocks;
};

}  // namespace fieldmesh::station
