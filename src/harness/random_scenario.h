#pragma once

#include <cstdint>
#include <string>

namespace fieldmesh::harness {

/// Returns a self-contained scenario file: a random layout, profile and load, a phase of faults
/// and attacks, and then a fault-free phase in which the mesh must converge.
std::string generate_random_scenario(std::uint64_t seed);
/// Returns such a scenario with several pumps, among which controllers move during the faults.
std::string generate_move_scenario(std::uint64_t seed);

}  // namespace fieldmesh::harness
