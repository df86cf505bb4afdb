// What a host reads back from the mesh layers.
#pragma once

#include <optional>

#include "core/epoch/revocation_log.h"
#include "core/mesh_settings.h"
#include "core/routing/suspect_report.h"

namespace fieldmesh {

struct RouteStatus {
  NodeId pump_id{};
  NodeId next_hop{};
  float expected_transmissions = 0;
};

struct MeshStatus {
  RevocationState state;
  /// Empty while the node has no key for `state`.
  std::optional<KeyCommitment> key_commitment;
  /// The key is the one that the authority has chosen for `state`, so nothing replaces it.
  bool is_key_final = false;
  /// RevocationLog::is_missing_orders().
  bool is_missing_orders = false;
  /// False from boot until the node has compared its state with its neighbours'.
  bool is_reconciled = false;
  /// The neighbour that keeps showing better keys.
  NodeId key_suspect = kNoNode;
  /// Pumps only. Valid until the next call that changes the node.
  std::span<const SuspectReport> suspect_reports;
  std::size_t neighbor_count = 0;
  std::size_t queued_packet_count = 0;
  /// The other pumps that are reachable.
  StaticVector<RouteStatus, kRouteCapacity> routes;
  DropCounts drop_counts{};
};

}  // namespace fieldmesh
