#pragma once

#include <optional>
#include <string_view>

#include "core/platform/radio.h"

namespace fieldmesh::radio {

/// A broadcast strobe counts down in 24 bits of microseconds.
inline constexpr Duration kMaxStrobeDuration = 16s;

/// Returns the reason why a radio refuses `request`, if any. The type of its frames already limits
/// them to kMaxAirFrameBytes.
std::optional<std::string_view> find_request_error(const TransmitRequest& request);

}  // namespace fieldmesh::radio
