// The invariants of docs/transport.md#invariants, checked against what the test has sent.
// Testbed checks R3 at each acknowledgement.
#pragma once

#include "pump/coverage.h"
#include "support/transport/testbed.h"

namespace fieldmesh::test {

/// As a station reads them: from the committed rows and the controller's record.
std::vector<ReadingRange> read_ranges(const TestNode<PumpTransport>& pump);
/// Returns the number of messages in the intervals of `pump` that have `state`.
std::size_t count_covered_messages(const TestNode<PumpTransport>& pump, CoverageState state);
std::set<CoverageAlarm> list_alarms(const TestNode<PumpTransport>& pump);

/// R1, R2 and R4, which hold at all times.
void check_safety(const TestNode<PumpTransport>& pump,
                  const TestNode<ControllerTransport>& controller);
/// R5, which holds once the faults have stopped for long enough. Former pumps get their messages
/// too, so each intact reading in the log must be on an unrevoked pump.
void check_progress(std::span<TestNode<PumpTransport>* const> pumps,
                    const TestNode<ControllerTransport>& controller);

}  // namespace fieldmesh::test
