// Which routes a node advertises. Their number does not depend on that of the pumps.
#pragma once

#include "core/routing/route_messages.h"

namespace fieldmesh {

class RouteTable;

/// Every node advertises the lowest pump ids, which connect all pumps whatever their positions.
/// The second one stands in for the first.
inline constexpr std::size_t kLandmarkCount = 2;
/// And the cheapest of the others. With the landmarks, they fill one beacon.
inline constexpr std::size_t kNearPumpCount = 11;

/// Half the size of an Instant, for the timers of each route.
using CoarseInstant = std::chrono::time_point<BootClock, std::chrono::duration<std::int32_t>>;

constexpr CoarseInstant to_coarse_instant(Instant instant) {
  return std::chrono::time_point_cast<CoarseInstant::duration>(instant);
}

constexpr std::uint16_t get_remaining_seconds(CoarseInstant end_time, Instant now) {
  if (now >= end_time) return 0;
  return static_cast<std::uint16_t>((end_time - to_coarse_instant(now)).count());
}

enum class Proximity : std::uint8_t {
  /// A landmark, or in the cheaper half of the near pumps. It is near to the next hops too.
  kClose,
  kNear,
  kFar,
};

struct RouteScope {
  Proximity proximity = Proximity::kClose;
  /// The beacons that will still retract the route once it is out of scope.
  std::uint8_t retraction_count = 0;
  /// No beacon has announced the search since it was extended considerably.
  bool has_new_search : 1 = false;
  /// The route was close when it was last lost, so it returns without a search.
  bool was_close : 1 = false;
  /// The route was lost recently, and still counts among the near ones or the landmarks. Otherwise
  /// each failed pump would bring the next one into scope, just ahead of that one's withdrawal.
  bool holds_slot : 1 = false;
  bool is_keep_request_due = false;
  /// The route's rank when it was last reachable, if it ever was.
  Cost last_rank = kInfiniteCost;
  /// Other nodes use the route, or have asked for it.
  CoarseInstant demanded_until{};
  /// The node itself needs the route.
  CoarseInstant required_until{};
  CoarseInstant searched_until{};
  /// For a required route that is missing, when its search starts; otherwise zero.
  CoarseInstant search_starts_at{};
  CoarseInstant keep_requested_at{};

  bool has_demand(Instant now) const {
    return now < std::max({demanded_until, required_until, searched_until});
  }
  std::uint16_t get_search_seconds(Instant now) const {
    return get_remaining_seconds(searched_until, now);
  }
};

/// Returns the highest id of a landmark, or kNoNode if there is none.
NodeId find_last_landmark(const RouteTable& table);
void update_proximities(RouteTable& table);
/// True if a route to `pump_id` at `cost` would be a landmark's or among the near ones.
bool is_near(const RouteTable& table, NodeId pump_id, int cost);
/// False if every node of the mesh advertises all its routes, so that a search cannot find one,
/// or will do so once the slots of the lost routes are free.
bool is_scope_limited(const RouteTable& table);

}  // namespace fieldmesh
