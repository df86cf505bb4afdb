// A genuine order that arrives after forgeries have used up the budgets for unauthenticated frames.
#include <gtest/gtest.h>

#include "core/epoch/key_offer.h"
#include "support/mesh/relay_mesh.h"

namespace fieldmesh::test {
namespace {

class ExhaustedBudgetTest : public testing::Test, public RelayMesh {
 protected:
  void broadcast_forged_orders(int count) {
    for (; count > 0; --count) {
      child.broadcast_head(
          relay, other_authority.sign_revocation(std::array{NodeId{++forged_id}}).value().bytes);
      mesh.run_for(10ms);
    }
  }
  /// Returns the order requests that the relay sends for an offer of a later epoch.
  std::size_t count_requests_for_offer() {
    mesh.sent_frames.clear();
    relay.receive_frame(encode_key_offer(child.id, {Epoch{1}, KeyCommitment{1}}));
    mesh.run_for(2s);
    return count_relay_frames(FrameType::kOrderRequest);
  }

  Authority other_authority{mesh.entropy};
  std::uint32_t forged_id = 100;
};

TEST_F(ExhaustedBudgetTest, BroadcastWithANewTokenIsVerified) {
  broadcast_forged_orders(2 * kForgeryRate.burst_count);
  child.broadcast_head(relay, mesh.sign_revocation(NodeId{99}));
  mesh.run_for(1s);
  EXPECT_EQ(relay.get_status().state.epoch, Epoch{1});
}

TEST_F(ExhaustedBudgetTest, NewTokenPermitsABoundedNumberOfFailedChecks) {
  broadcast_forged_orders(2 * kForgeryRate.burst_count);
  const ByteVector order = mesh.sign_revocation(NodeId{99});
  for (std::uint8_t mask = 1; mask <= 100; ++mask) {
    ByteVector altered = order;
    altered.back() ^= mask;
    child.broadcast_head(relay, altered);
    mesh.run_for(10ms);
  }
  const std::uint32_t failure_count = relay.get_drop_count(DropReason::kBadOrder);
  EXPECT_GT(failure_count, std::uint32_t{kForgeryRate.burst_count});
  EXPECT_LE(failure_count, kForgeryRate.burst_count +
                               TokenWindow::kMaxEarlyRelayCount * OrderReceiver::kForgeryCredit);
}

TEST_F(ExhaustedBudgetTest, NewWakeTokenPermitsRequestsAgain) {
  for (int count = 0; count <= kHintedRequestRate.burst_count; ++count) count_requests_for_offer();
  ASSERT_EQ(count_requests_for_offer(), 0U);
  const OrderToken token = parse_order_head(mesh.sign_revocation(NodeId{99})).value().token.value();
  relay.receive_frame(encode_wake_frame(
      child.id, compute_previous_token(mesh.crypto, relay.identity.root_key, token)));
  mesh.run_for(10ms);
  EXPECT_GT(count_requests_for_offer(), 0U);
}

}  // namespace
}  // namespace fieldmesh::test
