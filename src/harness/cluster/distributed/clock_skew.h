// Restores the order of causes and effects that the clocks of different hosts have timed.
#pragma once

#include <deque>

#include "harness/cluster/observation.h"
#include "harness/step.h"

namespace fieldmesh::cluster {

/// The tolerated difference between two hosts' clocks. An effect that precedes its cause by more
/// keeps its time, so the checks report it.
inline constexpr Duration kMaxClockSkew = 100ms;

/// Moves a revocation or epoch event to the first step whose order supports it, if it precedes that
/// step by at most kMaxClockSkew. The node's observations in between stay after the event. Returns
/// the largest correction.
Duration correct_order_skew(const std::deque<harness::Step>& steps,
                            std::span<Observation> observations);

/// Moves a send back to the time of its delivery, if it follows that delivery by at most
/// kMaxClockSkew. Returns the largest correction.
Duration correct_send_skew(std::span<Observation> observations);

}  // namespace fieldmesh::cluster
