// What a host configures in the mesh layers and reads back from them.
#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "core/epoch/revocation_log.h"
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
};

/// Indexed by DropReason.
inline constexpr std::array<std::string_view, 13> kDropReasonNames{
    "malformed",  "revoked",         "unknown_neighbor", "unknown_key",  "bad_tag",
    "replay",     "bad_certificate", "bad_order",        "rate_limited", "no_route",
    "queue_full", "hop_limit",       "duplicate"};

using DropCounts = std::array<std::uint32_t, kDropReasonNames.size()>;

struct RouteStatus {
  NodeId pump_id{};
  NodeId next_hop{};
  float expected_transmissions = 0;
};

struct MeshStatus {
  RevocationState state;
  /// Empty while the node has no key for `state`.
  std::optional<KeyCommitment> key_commitment;
  /// RevocationLog::has_lost_orders().
  bool is_missing_orders = false;
  /// False from boot until the node has compared its state with its neighbours'.
  bool is_reconciled = false;
  /// The key of this state has been replaced so often that an insider is probably generating keys.
  bool is_key_contested = false;
  /// The neighbour that keeps showing better keys.
  NodeId key_suspect = kNoNode;
  std::size_t neighbor_count = 0;
  std::size_t queued_packet_count = 0;
  /// The other pumps that are reachable.
  StaticVector<RouteStatus, kMaxPumpCount> routes;
  DropCounts drop_counts{};
};

}  // namespace fieldmesh
