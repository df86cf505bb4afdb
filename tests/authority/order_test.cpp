#include <gtest/gtest.h>

#include "authority/authority.h"
#include "host/order_ids.h"

namespace fieldmesh {
namespace {

class OrderTest : public testing::Test {
 protected:
  static SignedOrder sign_order(std::uint32_t id_count) {
    std::vector<NodeId> ids(id_count);
    for (std::uint32_t index = 0; index < id_count; ++index)
      ids[index] = NodeId{kMaxNodeId - index * 7};
    Authority signer({}, {});
    return (id_count == 0 ? signer.sign_rotation() : signer.sign_revocation(ids)).value();
  }

  std::optional<OrderError> find_error(ByteView order) {
    const auto head = verify_order(crypto, authority.get_root_key(), order);
    return head ? std::nullopt : std::optional(head.error());
  }

  HostCrypto crypto;
  Authority authority{{}, {}};
};

TEST_F(OrderTest, EncodesOneIdIn85Bytes) {
  ASSERT_TRUE(authority.sign_rotation(258));
  const ByteVector order = authority.sign_revocation(std::array{NodeId{17}}).value().bytes;
  EXPECT_EQ(order.size(), 85U);
  EXPECT_EQ(encode_hex(ByteView(order).first(8)), "0200010200010004");
  EXPECT_EQ(encode_hex(ByteView(order).subspan(18, 3)), "000011");
}

TEST_F(OrderTest, EachOrderRevealsTheSuccessorOfThePreviousToken) {
  OrderToken previous = authority.derive_identity({.id = NodeId{5}}).token_anchor.value();
  EXPECT_EQ(previous.index, 0);
  for (int count = 0; count < 600; ++count) {
    const OrderToken revealed = parse_order(authority.sign_rotation()->bytes)->token.value();
    const OrderToken token = compute_previous_token(crypto, authority.get_root_key(), revealed);
    ASSERT_EQ(compute_previous_token(crypto, authority.get_root_key(), token), previous);
    ASSERT_NE(compute_previous_token(crypto, RootPublicKey{}, token), previous);
    previous = revealed;
  }
}

TEST_F(OrderTest, RestoredAuthoritySkipsFourOrdersOfTheSameChain) {
  OrderLedger ledger;
  ledger.record_restore();
  for (int count = 0; count < 4; ++count) ASSERT_TRUE(authority.sign_rotation());
  EXPECT_EQ(parse_order(Authority({}, ledger).sign_rotation()->bytes)->token.value(),
            parse_order(authority.sign_rotation()->bytes)->token.value());
}

TEST_F(OrderTest, OrdersPastTheEndOfTheChainAreValidWithoutAToken) {
  Authority signer({}, OrderLedger(0, {}, kDutyAnchorIndex - 4));
  EXPECT_EQ(parse_order(signer.sign_rotation()->bytes)->token.value().index, kDutyAnchorIndex - 2);
  const ByteVector order = signer.sign_rotation()->bytes;
  EXPECT_EQ(find_error(order), std::nullopt);
  EXPECT_EQ(parse_order(order)->token, std::nullopt);
}

TEST_F(OrderTest, VerifiesAndLocatesIdsAtEveryChunkBoundary) {
  const std::pair<std::uint32_t, std::size_t> cases[] = {
      {0, 1}, {1, 1}, {24, 1}, {30, 1}, {31, 2}, {279, 2}, {280, 3}, {1000, 5}, {8192, 34}};
  for (const auto& [id_count, chunk_count] : cases) {
    const SignedOrder order = sign_order(id_count);
    const OrderHead head = verify_order(crypto, authority.get_root_key(), order.bytes).value();
    EXPECT_EQ(head.chunk_count, chunk_count);
    EXPECT_LE(head.bytes.size(), kMaxOrderHeadBytes + head.extension_size);
    EXPECT_EQ(parse_order_head(head.bytes).value().id, head.id);
    ASSERT_EQ(head.id_count, id_count);
    EXPECT_EQ(list_order_ids({head, order.bytes}), order.ids);
  }
}

TEST_F(OrderTest, RejectsEveryModificationTruncationAndExtension) {
  ByteVector order = sign_order(100).bytes;
  for (std::size_t index = 0; index < order.size(); ++index) {
    EXPECT_EQ(find_error(ByteView(order).first(index)), OrderError::kTruncated);
    order[index] ^= 1U;
    EXPECT_TRUE(find_error(order)) << index;
    order[index] ^= 1U;
  }
  order.push_back(0);
  EXPECT_EQ(find_error(order), OrderError::kMalformed);
}

TEST_F(OrderTest, RejectsAnOrderOfAnotherNetwork) {
  SystemEntropy entropy;
  EXPECT_EQ(find_error(Authority(entropy).sign_rotation()->bytes), OrderError::kBadSignature);
}

TEST_F(OrderTest, ChunkVerifierResumesAfterAnUnexpectedChunk) {
  const ByteVector order = sign_order(800).bytes;
  const OrderLayout layout = parse_order(order).value().get_layout();
  ChunkVerifier verifier(parse_order(order).value());
  EXPECT_FALSE(verifier.verify_chunk(crypto, layout.get_chunk(order, 2)));
  for (std::size_t index = 1; index < layout.get_chunk_count(); ++index) {
    EXPECT_TRUE(verifier.verify_chunk(crypto, layout.get_chunk(order, index)));
    EXPECT_FALSE(verifier.verify_chunk(crypto, layout.get_chunk(order, index)));
  }
  EXPECT_TRUE(verifier.is_complete());
}

TEST_F(OrderTest, CertificateSignatureCoversEveryByte) {
  auto bytes = encode_certificate(authority.derive_identity({.id = NodeId{5}}).certificate);
  const auto is_valid = [&] {
    const std::optional<Certificate> certificate = parse_certificate(bytes);
    return certificate && verify_certificate(crypto, authority.get_root_key(), *certificate);
  };
  EXPECT_TRUE(is_valid());
  for (std::uint8_t& byte : bytes) {
    byte ^= 3U;  // In the role byte, this changes a controller to a pump.
    EXPECT_FALSE(is_valid());
    byte ^= 3U;
  }
}

}  // namespace
}  // namespace fieldmesh
