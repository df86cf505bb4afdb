// The seals of signed orders against a node's real order log.
#include <gmock/gmock.h>

#include "authority/authority.h"
#include "core/epoch/revocation_log.h"
#include "core/wire/codec.h"
#include "flash/memory_flash.h"

namespace fieldmesh {
namespace {

class FinalKeyIssuerTest : public testing::Test, protected Observer {
 protected:
  void add_pumps(std::uint32_t pump_count) {
    while (pumps.size() < pump_count)
      pumps.push_back({.id = static_cast<NodeId>(pumps.size() + 1), .role = Role::kPump});
    authority.set_pump_sites(pumps);
  }
  static std::vector<NodeId> make_ids(std::uint32_t first_id, std::size_t id_count,
                                      std::uint32_t step = 1) {
    std::vector<NodeId> ids;
    while (ids.size() < id_count) ids.push_back(static_cast<NodeId>(first_id + step * ids.size()));
    return ids;
  }
  /// Stores `order`, and returns the pumps that can open its final key.
  std::vector<NodeId> list_sealed_pumps(const Result<SignedOrder>& order) {
    EXPECT_TRUE(log.add_order(order.value().bytes));
    const OrderHead head = parse_order(order->bytes).value();
    std::vector<NodeId> ids;
    for (const Site& site : pumps) {
      const SealSecret secret =
          compute_seal_secret(crypto, authority.derive_identity(site)).value();
      const auto key = open_final_key(crypto, secret, log.get_state(), head);
      if (!key) continue;
      EXPECT_TRUE(log.get_final_key_index().is_final_key(key->commitment));
      ids.push_back(site.id);
    }
    return ids;
  }

  HostCrypto crypto;
  Authority authority{{}, {}};
  std::vector<Site> pumps;
  MemoryFlash flash;
  RevocationLog log{flash, crypto, authority.get_root_key(), *this};
};

TEST_F(FinalKeyIssuerTest, RevokedPumpGetsNoSeal) {
  add_pumps(3);
  EXPECT_EQ(list_sealed_pumps(authority.sign_rotation()), make_ids(1, 3));
  EXPECT_EQ(list_sealed_pumps(authority.sign_revocation(make_ids(2, 1))), make_ids(1, 2, 2));
  EXPECT_EQ(list_sealed_pumps(authority.sign_rotation()), make_ids(1, 2, 2));
}

TEST_F(FinalKeyIssuerTest, OrderOfOneIdStaysOneChunkWithTheMostPumps) {
  add_pumps(kMaxPumpCount);
  for (const NodeId id : make_ids(1000, 20)) {
    const Result<SignedOrder> order = authority.sign_revocation(std::array{id});
    EXPECT_EQ(parse_order(order.value().bytes).value().chunk_count, 1U);
    const std::vector<NodeId> ids = list_sealed_pumps(order);
    EXPECT_EQ(ids.size(), OrderLayout::kMaxSealCount);
  }
}

TEST_F(FinalKeyIssuerTest, SealsGoToEachCornerOfTheFieldAndInTurnToEveryPump) {
  add_pumps(12);
  for (std::size_t index = 0; index < pumps.size(); ++index) {
    const std::size_t row = index / 4;
    pumps[index].position = {6000.0 * static_cast<double>(index % 4),
                             8000.0 * static_cast<double>(row)};
  }
  authority.set_pump_sites(pumps);
  NodeIdSet sealed_ids;
  for (std::size_t order_count = 0; order_count < pumps.size(); ++order_count) {
    const std::vector<NodeId> ids = list_sealed_pumps(authority.sign_rotation());
    EXPECT_THAT(ids, testing::IsSupersetOf({NodeId{1}, NodeId{4}, NodeId{9}, NodeId{12}}));
    sealed_ids.insert(ids.begin(), ids.end());
  }
  EXPECT_EQ(sealed_ids.size(), pumps.size());
}

TEST_F(FinalKeyIssuerTest, EveryKindOfOrderAndStateHasAtLeastTwoSeals) {
  add_pumps(8);
  const auto expect_seals = [&](const Result<SignedOrder>& order) {
    EXPECT_GE(list_sealed_pumps(order).size(), 2U) << log.get_state().revoked_count;
  };
  expect_seals(authority.sign_revocation(make_ids(100, OrderLayout::kMaxSingleChunkIdCount)));
  // The digest's chain has a full block, and then an empty one.
  expect_seals(authority.sign_revocation(make_ids(200, kDigestBlockIdCount - 30)));
  expect_seals(authority.sign_assignments({{NodeId{50}, NodeId{2}}}, make_ids(51, 1)));
  expect_seals(authority.sign_revocation(make_ids(1000, kMaxChainedIdCount - 341, 3)));
  expect_seals(authority.sign_revocation(make_ids(60, 1)));
  expect_seals(authority.sign_revocation(make_ids(kIndexedIdLimit - 500, 1000, 7)));
  expect_seals(authority.sign_rotation());
}

TEST_F(FinalKeyIssuerTest, PumpWithItsOwnKeyOpensItsSeal) {
  const PrivateKey private_key = crypto.compute_prf(SymmetricKey{}, {to_bytes("own key")});
  pumps.push_back(
      {.id = NodeId{1}, .role = Role::kPump, .public_key = crypto.derive_public_key(private_key)});
  authority.set_pump_sites(pumps);
  Identity identity = authority.derive_identity(pumps[0]);
  identity.private_key = private_key;
  const ByteVector order = authority.sign_rotation().value().bytes;
  ASSERT_TRUE(log.add_order(order));
  EXPECT_TRUE(open_final_key(crypto, compute_seal_secret(crypto, identity).value(), log.get_state(),
                             parse_order(order).value()));
}

TEST_F(FinalKeyIssuerTest, SignatureCoversEveryByteOfTheExtension) {
  add_pumps(2);
  const ByteVector order = authority.sign_rotation().value().bytes;
  ASSERT_EQ(order.size(), OrderLayout(0).get_total_size() + OrderLayout::kMaxExtensionBytes);
  for (std::size_t index = 0; index < OrderLayout::kMaxExtensionBytes; ++index) {
    ByteVector altered = order;
    altered[OrderLayout::kHeaderBytes + index] ^= 1U;
    EXPECT_FALSE(log.add_order(altered)) << index;
  }
  ByteVector with_reserved_flag = order;
  with_reserved_flag[OrderLayout::kHeaderBytes] |= 0x40U;
  EXPECT_EQ(parse_order(with_reserved_flag).error(), OrderError::kUnsupportedVersion);
}

}  // namespace
}  // namespace fieldmesh
