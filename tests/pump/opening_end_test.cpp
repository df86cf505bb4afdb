// Which report of an opening's end the pump accepts.
#include "support/transport/valve_fixture.h"

namespace fieldmesh::test {
namespace {

using OpeningEndTest = ValveTest;

TEST_F(OpeningEndTest, OlderDiskDoesNotInterruptAnOpeningThatACommandHasEnded) {
  for (const bool is_replaced : {false, true}) {
    const MessageId open = open_valve(1h);
    run_for(10s);
    const Disk image = controller.disk;
    is_replaced ? open_valve(1s) : close_valve();
    run_for(10s);
    controller.restart_node(image);
    run_for(3min);
    EXPECT_EQ(get_status(open).outcome, ValveOutcome::kApplied);
  }
}

TEST_F(OpeningEndTest, RestartDoesNotInterruptAnOpeningWhoseCloseTheFlashHasRefused) {
  const MessageId open = open_valve(1h);
  run_for(10s);
  controller.disk.flash.inject_io_errors(0, UINT32_MAX);
  const MessageId close = close_valve();
  run_for(10s);
  controller.disk.flash.inject_io_errors(0, 0);
  controller.restart_node();
  run_for(3min);
  EXPECT_EQ(get_status(close).outcome, ValveOutcome::kApplied);
  EXPECT_NE(get_status(open).outcome, ValveOutcome::kInterrupted);
}

TEST_F(OpeningEndTest, OlderDiskInterruptsTheRunningOpening) {
  const MessageId open = open_valve(1h);
  run_for(10s);
  const Disk image = controller.disk;
  controller.send_messages(1);
  run_for(10s);
  // The backlog keeps the report behind the outcome of the close.
  controller.restart_node(image);
  controller.send_messages(300);
  close_valve();
  run_for(3min);
  EXPECT_EQ(get_status(open).outcome, ValveOutcome::kInterrupted);
}

}  // namespace
}  // namespace fieldmesh::test
