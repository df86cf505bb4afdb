// Order chunks that arrive when the node no longer waits for their sender.
#include <gtest/gtest.h>

#include "core/epoch/order_messages.h"
#include "core/epoch/status_message.h"
#include "support/mesh/relay_mesh.h"

namespace fieldmesh::test {
namespace {

class LateAnswerTest : public testing::Test, public RelayMesh {
 protected:
  void send_head(const ByteVector& order) {
    const OrderChunkMessage message{Epoch{1}, {parse_order_head(order).value().id, 0}, order};
    child.send_frame(relay, FrameType::kOrderChunk, encode_order_chunk_message(message));
  }
  NodeId get_last_request_destination() const {
    const FrameBuffer bytes = mesh.find_sent_frames(FrameType::kOrderRequest, relay.id).back();
    return parse_frame(bytes).value().header.destination;
  }
};

TEST_F(LateAnswerTest, OrderIsAppliedAfterTheNextRequestHasGoneToAnotherSource) {
  ScriptedDevice& other_source = add_neighbor(relay);
  for (ScriptedDevice* source : {&child, &other_source}) {
    source->send_frame(relay, FrameType::kStatus,
                       encode_status({.snr_db = kTestSnrDb, .epoch = Epoch{1}}));
    mesh.run_for(10ms);
  }
  for (int step = 0; get_last_request_destination() != other_source.id; ++step) {
    ASSERT_LT(step, 100);
    mesh.run_for(10ms);
  }
  send_head(mesh.sign_revocation(NodeId{99}));
  EXPECT_EQ(relay.get_status().state.epoch, Epoch{1});
}

TEST_F(LateAnswerTest, ForgeriesCauseABoundedNumberOfSignatureChecks) {
  Authority other_authority(mesh.entropy);
  for (std::uint32_t id = 50; id < 70; ++id)
    send_head(other_authority.sign_revocation(std::array{NodeId{id}}).value().bytes);
  EXPECT_EQ(relay.get_drop_count(DropReason::kBadOrder), std::uint32_t{kForgeryRate.burst_count});
}

}  // namespace
}  // namespace fieldmesh::test
