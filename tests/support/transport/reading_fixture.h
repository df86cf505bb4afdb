#pragma once

#include "support/transport/holder_testbed.h"

namespace fieldmesh::test {

/// Ends each test without faults, and checks R1 to R5.
struct ReadingFixture : testing::Test, HolderTestbed {
  void TearDown() override {
    path.settings = {};
    run_for(10min);
    for (const Pump* node : pumps) check_safety(*node, controller);
    check_progress(pumps, controller);
  }

  void assign_controller(std::size_t reading_count) {
    move_controller(temporary_pump);
    deliver_readings(reading_count);
    move_controller(pump);
  }

  Pump& temporary_pump = *pumps[1];
  Pump& third_pump = *pumps[2];
};

}  // namespace fieldmesh::test
