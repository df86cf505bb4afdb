// The faults, thefts and orders of random scenarios.
#pragma once

#include "harness/random_field.h"

namespace fieldmesh::harness {

/// Returns [[event]] tables. At `end_s` every thief is revoked, and every fault but
/// one-way links is undone.
std::string draw_fault_events(Sampler& sampler, const RandomField& field, double end_s);
/// As draw_fault_events(), with fewer of its faults. Adds outages of many pumps if `field` has over
/// three, and nodes that lose or miss the revocation history if `has_history`.
std::string draw_limit_events(Sampler& sampler, const RandomField& field, double end_s,
                              bool has_history);
/// Draws moves, a replacement, partitions and lost disks. `field` has at least two pumps.
std::string draw_move_events(Sampler& sampler, const RandomField& field, double end_s);

}  // namespace fieldmesh::harness
