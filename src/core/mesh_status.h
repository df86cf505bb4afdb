// What a host configures in the mesh layers and reads back from them.
#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "core/epoch/revocation_log.h"
#include "core/platform/radio.h"

namespace fieldmesh {

enum class PowerMode : std::uint8_t { kAlwaysOn, kLow };

/// The parameters that journal/low-power-designs.md sweeps.
struct ScheduleSettings {
  /// The wake-up interval of either design. Zero selects the default of sampled listening.
  Duration interval{};
  /// The common active window. Zero selects sampled listening.
  Duration window{};
  /// The margin for synchronization error at both ends of the window.
  Duration guard = 150us;
  Duration linger = 800us;
  Duration call_duration = 1500us;
  /// The part of the window over which first attempts are spread.
  Duration contention = 640us;
  /// The initial backoff after a failed call.
  Duration retry = 8ms;
  /// How far a wake frame travels ahead of the key. With zero, only key holders send one.
  std::uint8_t wake_hop_limit = 8;
  /// One beacon in this many is announced for a whole interval. Zero disables discovery.
  std::uint8_t discovery_odds = 32;
  /// A node halves its interval at this LoadMeter level, and again at 3 and 9 times this level.
  /// Zero disables the extra windows.
  std::uint8_t load_threshold = 0;
  /// If not zero, selects the hybrid: the common window carries only broadcasts, and each node
  /// samples for calls this many times per interval, at a phase derived from its id.
  std::uint8_t sample_count = 0;
};

/// Equal on every node of a network. A pump's own receiver is on in both power modes.
struct MeshSettings {
  RadioProfile profile = kGfsk2m;
  PowerMode power_mode = PowerMode::kLow;
  ScheduleSettings schedule{};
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
  /// False from boot until the node has compared its state with its neighbours'.
  bool is_reconciled = false;
  std::size_t neighbor_count = 0;
  std::size_t queued_packet_count = 0;
  /// The other pumps that are reachable.
  StaticVector<RouteStatus, kMaxPumpCount> routes;
  DropCounts drop_counts{};
};

}  // namespace fieldmesh
