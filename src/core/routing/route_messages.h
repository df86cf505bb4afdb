// Route adverts and sequence requests.
#pragma once

#include "core/link/link_keys.h"
#include "core/network.h"
#include "core/wire/codec.h"

namespace fieldmesh {

/// A pump's sequence number: its epoch in the upper 24 bits and a counter in the lower 24. A
/// counter that a thief inflated is therefore void after its revocation.
enum class RouteSequence : std::uint64_t {};

constexpr RouteSequence get_first_sequence(Epoch epoch) {
  return RouteSequence{std::uint64_t{to_underlying(epoch)} << 24U};
}
constexpr Epoch get_epoch(RouteSequence sequence) {
  return static_cast<Epoch>(to_underlying(sequence) >> 24U);
}
constexpr RouteSequence get_next(RouteSequence sequence) {
  return RouteSequence{to_underlying(sequence) + 1};
}

/// A node's feasibility distance: a sequence number and its rank, the lowest cost that the node
/// has had under that number. It only improves and a next hop's is strictly better, so routes
/// cannot form a loop.
class Distance {
 public:
  constexpr Distance() = default;
  constexpr Distance(RouteSequence sequence, Cost rank)
      : value_(to_underlying(sequence) << 16U | (kInfiniteCost - rank)) {}

  constexpr RouteSequence get_sequence() const { return RouteSequence{value_ >> 16U}; }
  constexpr Epoch get_epoch() const { return fieldmesh::get_epoch(get_sequence()); }
  constexpr Cost get_rank() const { return static_cast<Cost>(~value_); }
  constexpr bool is_better_than(Distance other) const { return value_ > other.value_; }
  bool operator==(const Distance&) const = default;

 private:
  std::uint64_t value_ = 0;
};

struct RouteAdvert {
  NodeId pump_id{};
  Distance distance;
  /// The current cost, which may exceed the rank. kInfiniteCost retracts the route.
  Cost cost = kInfiniteCost;
  BootTag boot_tag{};
  /// The route carries packets beyond the nodes to which its pump is near.
  bool is_in_use = false;
  /// In a retraction: the sender has not lost the route, which has only left its scope.
  bool is_out_of_scope = false;
  /// In a retraction: for how many more seconds some node searches for the route.
  std::uint16_t search_seconds = 0;

  /// A retraction of rank 0 says that the pump has failed, so no route of that number is left.
  bool is_withdrawal() const { return cost == kInfiniteCost && distance.get_rank() == 0; }
};

/// The highest BootTag and the highest RouteAdvert::search_seconds.
inline constexpr std::uint16_t kMaxAdvertDetail = 0x7FFF;

inline constexpr std::size_t kRouteAdvertBytes = 15;
inline constexpr std::size_t kMaxAdvertsPerFrame = 13;
using RouteAdverts = StaticVector<RouteAdvert, kMaxAdvertsPerFrame>;

/// As the number of a RouteRequest, it only asks the nodes along the route to keep it.
inline constexpr RouteSequence kKeepSequence{0xFFFFFF'FFFFFF};

/// Asks for a route with at least this sequence number.
struct RouteRequest {
  NodeId pump_id{};
  RouteSequence sequence{};
};

LinkPayload encode_route_adverts(const RouteAdverts& adverts);
LinkPayload encode_route_request(const RouteRequest& request);
[[nodiscard]] std::optional<RouteAdverts> parse_route_adverts(ByteView bytes);
[[nodiscard]] std::optional<RouteRequest> parse_route_request(ByteView bytes);

}  // namespace fieldmesh
