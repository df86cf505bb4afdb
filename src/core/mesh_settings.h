// What a host configures in the mesh layers, and the reasons for which they drop a frame.
#pragma once

#include <array>
#include <string_view>

#include "core/platform/radio.h"

namespace fieldmesh {

enum class PowerMode : std::uint8_t { kAlwaysOn, kLow };

/// Equal on every node of a network. A pump's own receiver is on in both power modes.
struct MeshSettings {
  RadioProfile profile = kGfsk2m;
  PowerMode power_mode = PowerMode::kLow;
};

enum class DropReason : std::uint8_t {
  kMalformed,
  kRevoked,
  kUnknownNeighbor,
  kUnknownKey,
  kBadTag,
  kReplay,
  kBadCertificate,
  kBadOrder,
  kRateLimited,
  kNoRoute,
  kQueueFull,
  kHopLimit,
  kDuplicate,
  kRouteTableFull,
};

/// Indexed by DropReason.
inline constexpr std::array<std::string_view, 14> kDropReasonNames{
    "malformed",  "revoked",         "unknown_neighbor", "unknown_key",     "bad_tag",
    "replay",     "bad_certificate", "bad_order",        "rate_limited",    "no_route",
    "queue_full", "hop_limit",       "duplicate",        "route_table_full"};

using DropCounts = std::array<std::uint32_t, kDropReasonNames.size()>;

}  // namespace fieldmesh
