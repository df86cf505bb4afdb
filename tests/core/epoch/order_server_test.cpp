#include <gtest/gtest.h>

#include "core/epoch/order_messages.h"
#include "support/mesh/relay_mesh.h"

namespace fieldmesh::test {
namespace {

TEST(OrderServer, StopsRetryingAnAnswerToAnUnreachableRequester) {
  RelayMesh test(PowerMode::kLow, kOqpsk250k);
  ASSERT_TRUE(test.relay.get_node().submit_order(test.mesh.sign_revocation(NodeId{99})));
  test.mesh.run_for(5s);
  test.mesh.disconnect_devices(test.relay.id, test.child.id);
  test.child.send_frame(test.relay, FrameType::kOrderRequest, encode_order_request({}));
  test.mesh.run_for(60s);
  const std::size_t chunk_count = test.count_relay_frames(FrameType::kOrderChunk);
  EXPECT_GT(chunk_count, 1U);
  test.mesh.run_for(10s);
  EXPECT_EQ(test.count_relay_frames(FrameType::kOrderChunk), chunk_count);
}

TEST(OrderServer, StopsRetryingAnAnswerOfWhichOnlyTheStartIsAcknowledged) {
  RelayMesh test;
  ASSERT_TRUE(test.relay.get_node().submit_order(test.mesh.sign_revocation(NodeId{99})));
  test.mesh.run_for(5s);
  test.mesh.truncates_bursts = true;
  test.child.send_frame(test.relay, FrameType::kOrderRequest, encode_order_request({}));
  test.mesh.run_for(5s);
  const std::size_t chunk_count = test.count_relay_frames(FrameType::kOrderChunk);
  EXPECT_GT(chunk_count, 1U);
  EXPECT_LT(chunk_count, 50U);
}

}  // namespace
}  // namespace fieldmesh::test
