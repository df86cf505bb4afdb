// The evidence on which a controller's host starts a new range of inbox cursors.
#include "transport/testbed.h"

namespace fieldmesh::test {
namespace {

using LostHistoryTest = SessionTest;

TEST_F(LostHistoryTest, FirstBootAndRestartAreNoLoss) {
  EXPECT_FALSE(controller.transport->has_lost_history());
  controller.restart_node();
  run_for(2min);
  EXPECT_FALSE(controller.transport->has_lost_history());
}

TEST_F(LostHistoryTest, EmptyDiskThatFirstReachesABorrowerMayBeAReplacement) {
  constexpr NodeId kBorrowerId{9};
  TestNode<PumpTransport>& borrower = second_pump.emplace(environment, kBorrowerId);
  const SignedOrder order =
      environment.authority.sign_assignments({{kPumpId, kBorrowerId}}, {}).value();
  borrower.apply_order(order);
  controller.restart_node(Disk{});
  controller.apply_order(order);
  run_for(2min);
  EXPECT_TRUE(controller.transport->has_lost_history());
}

}  // namespace
}  // namespace fieldmesh::test
