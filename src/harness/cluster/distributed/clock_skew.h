// Restores the order of causes and effects that the clocks of different hosts have timed.
#pragma once

#include <deque>

#include "harness/cluster/observation.h"
#include "harness/step.h"

namespace fieldmesh::cluster {

/// An order that a node reports earlier than this before its step remains a violation.
inline constexpr Duration kMaxOrderSkew = 100ms;

/// Moves a revocation or epoch event to the first step whose order supports it, if it precedes that
/// step by at most kMaxOrderSkew. The node's observations in between stay after the event. Returns
/// the largest correction.
Duration correct_order_skew(const std::deque<harness::Step>& steps,
                            std::span<Observation> observations);

/// Moves each send to no later than its delivery. Returns the largest correction.
Duration correct_send_skew(std::span<Observation> observations);

}  // namespace fieldmesh::cluster
