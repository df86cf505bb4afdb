// Pumps that share the air with an overloaded one. See journal/shared-overload.md.
#include "faults/fault_mesh.h"

namespace fieldmesh::harness {
namespace {

/// A grid of 8 x 6 nodes with two pumps in the middle. Pump 1 has every `stride`-th controller,
/// and pump 2 the others. Together they are offered 115 readings a second, or half in low power.
std::string build_shared_scenario(PowerMode power_mode, int stride) {
  std::string nodes = R"([1, "pump", 360, 300], [2, "pump", 480, 300])";
  for (int index = 0; index < 48; ++index) {
    nodes += fmt::format(R"(, [{}, "controller", {}, {}, {}])", index + 3, index % 8 * 120,
                         index / 8 * 120, index % stride == 0 ? 1 : 2);
  }
  return fmt::format(R"(
    warmup_s = 60
    duration_s = 150
    drain_s = 400
    field = {{ nodes = [{}] }}
    radio = {{ profile = "oqpsk-250k", power = "{}" }}
    traffic = {{ reading_interval_s = {} }})",
                     nodes, kPowerNames[to_underlying(power_mode)],
                     power_mode == PowerMode::kLow ? 0.84 : 0.42);
}

using SharedOverloadHeavyTest = PowerModeTest;
INSTANTIATE_FOR_POWER_MODES(SharedOverloadHeavyTest);

TEST_P(SharedOverloadHeavyTest, PumpWithinItsCapacityMeetsItsDeadlines) {
  FaultMesh mesh(build_shared_scenario(GetParam(), 7));
  mesh.expect_no_violation();
  EXPECT_GT(mesh.find_events(EventType::kDeliver, NodeId{2}).size(), 2000U);
}

}  // namespace
}  // namespace fieldmesh::harness
