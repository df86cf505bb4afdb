// Opens that are queued before a controller's boot, once the table's history is truncated.
#include <gtest/gtest-spi.h>

#include "transport/valve_fixture.h"

namespace fieldmesh::test {
namespace {

constexpr NodeId kBorrowerId{9};
constexpr NodeId kOtherControllerId{50};

/// The pump has never heard the controller.
struct MoveHistoryTest : ValveTest {
  MoveHistoryTest() {
    path.settings.is_reachable = false;
    pump.restart_node(Disk{});
    controller.restart_node(Disk{});
  }

  /// Signs a loan of `id` and its return. The pump gets both, or with `is_missed` neither.
  void lend_and_return(NodeId id, bool is_missed = false) {
    for (const AssignmentMap& table : {AssignmentMap{{id, kBorrowerId}}, AssignmentMap{}}) {
      last_order = environment.authority.sign_assignments(table, {}).value();
      if (!is_missed) pump.apply_order(*last_order);
      run_for(1s);
    }
  }
  void truncate_history(bool is_missed = false) {
    for (int count = 0; count < 6; ++count) lend_and_return(kOtherControllerId, is_missed);
  }
  ValveCommandState open_before_boot() {
    controller.apply_order(*last_order);
    const MessageId id = open_valve(1h, 1h);
    run_for(5s);
    controller.restart_node();
    path.settings.is_reachable = true;
    run_for(3min);
    return get_status(id).state;
  }

  std::optional<SignedOrder> last_order;
};

TEST_F(MoveHistoryTest, OpenForANewControllerRuns) {
  truncate_history();
  pump.restart_node();
  EXPECT_EQ(open_before_boot(), ValveCommandState::kApplied);
  EXPECT_TRUE(controller.is_valve_open);
}

TEST_F(MoveHistoryTest, OpenRunsIfTheHistoryCoversTheTablesThatABackupLacks) {
  truncate_history();
  const Disk backup = pump.disk;
  lend_and_return(kOtherControllerId);
  lend_and_return(kOtherControllerId);
  pump.restart_node(backup);
  pump.transport->handle_restore();
  pump.apply_order(*last_order);
  EXPECT_EQ(open_before_boot(), ValveCommandState::kApplied);
}

TEST_F(MoveHistoryTest, OpenIsCancelledIfAForgottenTableHasLentTheController) {
  lend_and_return(kControllerId);
  truncate_history();
  pump.restart_node();
  EXPECT_EQ(open_before_boot(), ValveCommandState::kCancelled);
}

TEST_F(MoveHistoryTest, OpenIsCancelledIfAForgottenTableHasLentAllControllers) {
  lend_and_return(kPumpId);
  truncate_history();
  EXPECT_EQ(open_before_boot(), ValveCommandState::kCancelled);
}

TEST_F(MoveHistoryTest, OpenIsCancelledIfOnlyAnEarlierHistoryHasShownTheLoan) {
  lend_and_return(kControllerId, /*is_missed=*/true);
  truncate_history();
  EXPECT_EQ(open_before_boot(), ValveCommandState::kCancelled);
}

TEST_F(MoveHistoryTest, OpenIsCancelledIfNoHistoryCoversAMissedLoan) {
  lend_and_return(kControllerId, /*is_missed=*/true);
  truncate_history(/*is_missed=*/true);
  truncate_history();
  EXPECT_EQ(open_before_boot(), ValveCommandState::kCancelled);
}

// The pump and the controller get the same tables as in the test above.
TEST_F(MoveHistoryTest, KnownIssueOpenIsCancelledIfThePumpHasMissedTooManyTables) {
  lend_and_return(kOtherControllerId, /*is_missed=*/true);
  truncate_history(/*is_missed=*/true);
  truncate_history();
  const ValveCommandState state = open_before_boot();
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(state, ValveCommandState::kApplied), "kApplied");
  EXPECT_EQ(state, ValveCommandState::kCancelled);
}

TEST_F(MoveHistoryTest, RestartUnderAnotherStateDoesNotCountAnEarlierLoanAgain) {
  lend_and_return(kControllerId);
  controller.apply_order(*last_order);
  path.settings.is_reachable = true;
  run_for(3min);
  path.settings.is_reachable = false;
  lend_and_return(kOtherControllerId);
  pump.restart_node();
  EXPECT_EQ(open_before_boot(), ValveCommandState::kApplied);
}

}  // namespace
}  // namespace fieldmesh::test
