#include "pump/boot_set.h"

#include "support/transport/testbed.h"

namespace fieldmesh::test {
namespace {

constexpr NodeId kAskingId{5};
constexpr NodeId kAnsweringId{3};

class BootSetTest : public testing::Test {
 protected:
  BootSetTest() {
    asking.add_boot(kAskingId, 50, Instant{1000s});
    asking.add_boot(kAnsweringId, 30, Instant{1020s});
    answering.add_boot(kAnsweringId, 30, Instant{1s});
    answering.add_boot(kAskingId, 50, Instant{7s});
  }

  TestEnvironment environment{1};
  BootSet asking{environment.crypto};
  BootSet answering{environment.crypto};
};

TEST_F(BootSetTest, EchoIsDatedFromTheFirstOwnSummary) {
  answering.add_boot(kAskingId, 50, Instant{12s});
  const Instant bound =
      asking.find_signing_bound(answering.build_echo(Instant{17500ms}), kAskingId).value();
  EXPECT_GT(bound, Instant{1009s});
  EXPECT_LT(bound, Instant{1010s});
}

TEST_F(BootSetTest, EchoOfAnEarlierBootProvesNothing) {
  asking.add_boot(kAskingId, 51, Instant{2000s});
  EXPECT_FALSE(asking.find_signing_bound(answering.build_echo(Instant{17s}), kAskingId));
}

TEST_F(BootSetTest, EchoCountsOnceBothHaveTheSameBoots) {
  answering.add_boot(NodeId{4}, 40, Instant{9s});
  const BootEcho echo = answering.build_echo(Instant{17s});
  EXPECT_FALSE(asking.find_signing_bound(echo, kAskingId));
  asking.add_boot(NodeId{4}, 40, Instant{1030s});
  EXPECT_LT(asking.find_signing_bound(echo, kAskingId).value(), Instant{1010s});
}

}  // namespace
}  // namespace fieldmesh::test
