// The faults, thefts and orders of random scenarios.
#pragma once

#include "harness/random_field.h"

namespace fieldmesh::harness {

/// Returns [[event]] tables. At `end_s` every thief is revoked, and every fault but
/// one-way links is undone.
std::string draw_fault_events(Sampler& sampler, const RandomField& field, double end_s);
/// Draws moves, a replacement, partitions and lost disks. `field` has at least two pumps.
std::string draw_move_events(Sampler& sampler, const RandomField& field, double end_s);

}  // namespace fieldmesh::harness
