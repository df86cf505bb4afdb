// Latitudes and longitudes as GPS receivers, map sites, survey tools and people write them.
#pragma once

#include <optional>
#include <string_view>

#include "host/site.h"

namespace fieldmesh {

enum class Axis { kLatitude, kLongitude };

/// Accepts "-2.1802", "2,1802° W", "W 002 10.812", "2°10'48.7\"W" and NMEA's "00210.812W".
[[nodiscard]] std::optional<double> parse_coordinate(std::string_view text, Axis axis);

/// Accepts a latitude followed by a longitude, or the well-known text "POINT (longitude latitude)".
/// Returns nullopt if `text` can be divided in more than one way.
[[nodiscard]] std::optional<GeoPosition> parse_geo_position(std::string_view text);

}  // namespace fieldmesh
