// What a forged flag of a stream can cause.
#include <gtest/gtest.h>

#include "core/epoch/order_messages.h"
#include "support/mesh/relay_mesh.h"

namespace fieldmesh::test {
namespace {

class OrderStreamTest : public testing::Test, public RelayMesh {
 protected:
  OrderStreamTest() : RelayMesh(PowerMode::kLow) {}

  ByteVector sign_range(std::uint32_t first_id, std::uint32_t id_count) {
    std::vector<NodeId> ids;
    while (ids.size() < id_count) ids.push_back(static_cast<NodeId>(first_id + 999 * ids.size()));
    return Authority(mesh.authority).sign_revocation(ids).value().bytes;
  }
  void broadcast_streamed_head(const ByteVector& order) {
    const OrderHead head = parse_order(order).value();
    relay.receive_frame(
        encode_order_broadcast(child.id, {Epoch{kMaxEpoch}, {head.id, 0}, head.bytes, 0, true}));
  }
  bool is_relay_awake() { return relay.listen_settings.continuous_until > relay.get_time(); }
};

TEST_F(OrderStreamTest, HeadOfACoveredOrderStartsNoStream) {
  ASSERT_TRUE(relay.get_node().submit_order(sign_range(1000, 300)));
  mesh.run_for(60s);
  broadcast_streamed_head(sign_range(1000, 200));
  mesh.run_for(10s);
  EXPECT_FALSE(is_relay_awake());
}

TEST_F(OrderStreamTest, StreamWithoutFurtherChunksEnds) {
  mesh.run_for(60s);
  broadcast_streamed_head(sign_range(1000, 200));
  mesh.run_for(10s);
  EXPECT_TRUE(is_relay_awake());
  mesh.run_for(20s);
  EXPECT_FALSE(is_relay_awake());
}

TEST_F(OrderStreamTest, FalseClaimOfFurtherOrdersDelaysTheKeyByAtMost20Seconds) {
  broadcast_streamed_head(sign_range(1000, 1));
  mesh.run_for(9s);
  ASSERT_EQ(relay.get_status().state.epoch, Epoch{1});
  EXPECT_FALSE(relay.get_status().key_commitment);
  mesh.run_for(12s);
  EXPECT_TRUE(relay.get_status().key_commitment);
}

}  // namespace
}  // namespace fieldmesh::test
