#pragma once

#include <algorithm>
#include <cctype>
#include <string_view>

#include "core/base/types.h"

namespace fieldmesh {

/// Returns the pump id that the tag of a message or a close covers. The clients of two pumps may
/// choose equal request ids, so an id belongs to one pump, unless it starts with a UUID.
inline NodeId get_request_scope(std::string_view request_id, NodeId pump_id) {
  constexpr std::string_view kUuidPattern = "xxxxxxxx-xxxx-xxxx-xxxx-xxxxxxxxxxxx";
  const auto is_match = [](unsigned char character, char pattern) {
    return pattern == 'x' ? std::isxdigit(character) != 0 : character == '-';
  };
  return std::ranges::equal(request_id.substr(0, kUuidPattern.size()), kUuidPattern, is_match)
             ? kNoNode
             : pump_id;
}

}  // namespace fieldmesh
