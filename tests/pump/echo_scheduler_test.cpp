#include "pump/echo_scheduler.h"

#include "pump/summary_limits.h"
#include "support/transport/testbed.h"

namespace fieldmesh::test {
namespace {

/// An echo above the other pump's clock would make a withheld record look fresh.
TEST(EchoSchedulerTest, EchoIsALowerBoundOfTheSlowestPermittedClock) {
  constexpr std::chrono::milliseconds kPeerVersion = 50s;
  constexpr std::chrono::milliseconds kOwnVersion = 60s;
  constexpr std::chrono::milliseconds kHoldTime = 10500ms;
  constexpr Duration kSlowestClock =
      kPeerVersion + kHoldTime - Duration{kHoldTime} * kMaxClockDriftPpm / 1'000'000;
  for (const std::size_t peer_count : {std::size_t{1}, kMaxSingleEchoCount + 1}) {
    TestEnvironment environment{1};
    EchoScheduler scheduler(environment.crypto, NodeId{1});
    for (std::uint32_t index = 0; index < peer_count; ++index) {
      scheduler.handle_summary({.pump_id = NodeId{2 + index}, .version = kPeerVersion.count()},
                               Instant{7s});
    }
    Summary summary{.version = kOwnVersion.count()};
    scheduler.add_echoes(summary, RecordKind::kSummary, {.now = Instant{7s} + kHoldTime});
    const auto& echoes = peer_count == 1 ? summary.echoes : summary.group_echo.value().members;
    ASSERT_EQ(echoes.size(), peer_count);
    for (const ClockEcho& echo : echoes) {
      EXPECT_LE(kOwnVersion + echo.offset, kSlowestClock) << peer_count;
      EXPECT_GT(kOwnVersion + echo.offset, kSlowestClock - 1s) << peer_count;
    }
  }
}

}  // namespace
}  // namespace fieldmesh::test
