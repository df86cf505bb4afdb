// The drain cost steers upward traffic away from batteries that would run out early.
//
// It only selects among feasible next hops, so it cannot cause a loop, and it may change with every
// exchange without an advert. A node's cost includes that of its best next hop, because the
// children of an overloaded relay often have no other one.
#pragma once

#include "core/link/links.h"
#include "core/routing/route_table.h"

namespace fieldmesh {

/// Zero up to a load level that falls with the square of the battery's charge. It then approaches
/// 255 without reaching it, so that two overloaded relays still differ.
int compute_overload_cost(std::uint8_t level, PowerSupply supply);
/// The drain cost is that of the route to the node's own pump. A beacon omits `queued_count`, which
/// would be outdated long before the next one.
LoadReport build_load_report(Links& links, const RouteTable& routes, Instant now,
                             std::size_t queued_count = 0);

}  // namespace fieldmesh
