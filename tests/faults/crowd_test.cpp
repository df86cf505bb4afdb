// Generated dense layouts that overload the control channel. See journal/crowds.md.
#include "faults/fault_mesh.h"
#include "harness/random_scenario.h"

namespace fieldmesh::harness {
namespace {

void expect_seed_passes(std::uint64_t seed) {
  FaultMesh(generate_random_scenario(seed)).expect_no_violation();
}

TEST(CrowdHeavyTest, YardCatchesUpAfterAPauseHasAgedEveryPhase) { expect_seed_passes(1254); }

TEST(CrowdHeavyTest, YardDeliversItsBacklogAfterAMassRestart) { expect_seed_passes(21738); }

TEST(CrowdHeavyTest, KeyReachesTheEdgeOfAnOverloadedYard) { expect_seed_passes(3751); }

TEST(CrowdHeavyTest, RouteReturnsOverAWeakLinkThatOnlyOneEndLost) { expect_seed_passes(1584); }

TEST(CrowdHeavyTest, ConfirmationsDoNotKeepAPumpFromAnswering) { expect_seed_passes(318910); }

TEST(CrowdHeavyTest, ReplayingThiefDoesNotStopAClustersTraffic) { expect_seed_passes(20423); }

}  // namespace
}  // namespace fieldmesh::harness
