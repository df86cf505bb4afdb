// What a node keeps about the pumps for which its route table has no room: their feasibility
// distances, as in Babel's source table, and the searches for them.
#pragma once

#include "core/routing/route_scope.h"

namespace fieldmesh {

struct RouteSource {
  /// Without it, the adverts of the node's own descendants would be feasible again.
  Distance distance;
  /// The end of the search. If `is_answered`, the end of the demand that it has left.
  CoarseInstant demanded_until{};
  std::uint32_t pump_id : 24 = 0;
  /// As in RouteScope.
  std::uint32_t retraction_count : 2 = 0;
  bool has_new_search : 1 = false;
  /// A neighbour has the route, so the node does not pass the search on.
  bool is_answered : 1 = false;
  /// Calls of SourceTable::expire_sources() since a neighbour last advertised the route.
  std::uint32_t age : 2 = 0;

  NodeId get_pump_id() const { return NodeId{pump_id}; }
  bool has_demand(Instant now) const { return now < demanded_until; }
  std::uint16_t get_search_seconds(Instant now) const {
    return is_answered ? 0 : get_remaining_seconds(demanded_until, now);
  }
};

class SourceTable {
 public:
  std::span<RouteSource> get_sources() { return sources_; }
  bool is_full() const { return sources_.full(); }
  RouteSource* find_source(NodeId pump_id);
  /// Only an insider's invented ids can fill the table. A new entry then replaces one without a
  /// distance or else, if it has a distance itself, the first. Returns null if it has no room.
  RouteSource* add_source(NodeId pump_id, Distance distance = {});
  void remove_source(RouteSource& source) { sources_.erase(&source); }
  /// Call it every kRouteExpiryInterval. Removes the entries that no advert can still depend on.
  void expire_sources(Instant now);

 private:
  /// It gets entries only while the route table is full.
  StaticVector<RouteSource, kMaxPumpCount - kRouteCapacity> sources_;
};

}  // namespace fieldmesh
