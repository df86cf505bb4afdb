// Whom the penalty for a forged answer to an order request affects.
#include <gtest/gtest.h>

#include "core/epoch/order_receiver.h"
#include "support/mesh/scripted_device.h"

namespace fieldmesh::test {
namespace {

class ForgeryPenaltyTest : public testing::Test, private EpochListener, private Observer {
 protected:
  ForgeryPenaltyTest()
      : revocations(device.flash, mesh.crypto, device.identity.root_key, *this),
        key_manager(device.get_environment(), device.flash, revocations, device.get_links(), *this),
        receiver(device.get_environment(), key_manager) {}

  bool merge_order(const ByteVector& order, const Neighbor& source) {
    const OrderChunkMessage message{Epoch{1}, {parse_order_head(order).value().id, 0}, order};
    return receiver.merge_chunk(message, &source).has_value();
  }

  TestMesh mesh;
  ScriptedDevice& device = mesh.add_device<ScriptedDevice>(NodeId{2});
  RevocationLog revocations;
  KeyManager key_manager;
  OrderReceiver receiver;

 private:
  void handle_state_change() override {}
  void handle_key_adoption() override {}
};

TEST_F(ForgeryPenaltyTest, IsNotInheritedWithATableIndex) {
  const Neighbor forger{.id = NodeId{3}, .index = 5};
  const Neighbor successor{.id = NodeId{4}, .index = forger.index};
  Authority other_authority(mesh.entropy);
  for (int count = 0; count < kForgeryRate.burst_count; ++count) {
    ASSERT_FALSE(merge_order(other_authority.sign_revocation(std::array{NodeId(50 + count)})->bytes,
                             forger));
  }
  const ByteVector order = mesh.sign_revocation(NodeId{99});
  EXPECT_FALSE(merge_order(order, forger));
  EXPECT_TRUE(merge_order(order, successor));
}

}  // namespace
}  // namespace fieldmesh::test
