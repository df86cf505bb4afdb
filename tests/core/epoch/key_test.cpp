// Key derivations, wraps and rank. The expected bytes were computed from the formulas of
// docs/protocol.md with Python's hashlib and cryptography packages.
#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include "core/epoch/key_wrap.h"
#include "core/link/link_keys.h"
#include "crypto/host_crypto.h"
#include "harness/seeded_entropy.h"
#include "support/mesh/hex_bytes.h"

namespace fieldmesh::test {
namespace {

class KeyTest : public testing::Test {
 protected:
  HostCrypto crypto;
  const SymmetricKey link_key = repeat_byte<SymmetricKey>(0x11);
  const RevocationState state{Epoch{1}, repeat_byte(0x33)};
  const EpochKey epoch_key =
      bind_key(crypto, state.epoch, state.digest, repeat_byte<SymmetricKey>(0x22));
  const WrapContext context{kLowerId, kHigherId, state, epoch_key.commitment};
  const KeyWrap wrap = wrap_key(crypto, link_key, context, epoch_key.key);
};

TEST_F(KeyTest, StaticSecretMatchesTheSpecification) {
  // Alice's private key and Bob's public key in RFC 7748.
  const ByteVector keys = parse_hex_fields(
      "77076d0a7318a57d3c16c17251b26645df4c2f87ebc0992ab177fba51db92c2a "
      "de9edb7d7b7dc1b4d35b61c2ece435373f8343c85b78674dadfc7e146f882b4f");
  Reader reader(keys);
  const Identity identity{.private_key = reader.read_array<PrivateKey>(),
                          .root_key = repeat_byte<RootPublicKey>(0x33)};
  EXPECT_EQ(
      encode_hex(derive_static_secret(crypto, identity, reader.read_array<PublicKey>()).value()),
      "afb11ea35364cf74ca29188d74dd7384");
  EXPECT_FALSE(derive_static_secret(crypto, identity, PublicKey{})) << "a low-order point";
}

TEST_F(KeyTest, SessionMatchesTheSpecificationAtBothEnds) {
  const HandshakeParty lower{kLowerId, repeat_byte(0xAA)};
  const HandshakeParty higher{kHigherId, repeat_byte(0xBB)};
  for (const LinkSession& session : {derive_link_session(crypto, link_key, lower, higher),
                                     derive_link_session(crypto, link_key, higher, lower)}) {
    EXPECT_EQ(encode_hex(session.pairwise_key), "98b28087882f87b0d0139f06657012b3");
    EXPECT_EQ(encode_hex(session.control_key), "17f60f1a1f454b96b3f9c4301ca47614");
  }
}

TEST_F(KeyTest, DerivationsMatchTheSpecification) {
  EXPECT_EQ(
      encode_hex(compute_handshake_tag(crypto, {.pairwise_key = link_key}, to_bytes("frame"))),
      "8180b457ea2b921c");
  EXPECT_EQ(encode_hex(derive_traffic_key(crypto, link_key, epoch_key.key)),
            "c82a378a9c126d5bd143414eecd4d9ba");
  EXPECT_EQ(encode_hex(epoch_key.commitment), "64326aff1cf527f66cb1fb80caa19655");
  EXPECT_EQ(epoch_key.get_id(), KeyId{0x6432});
  EXPECT_EQ(encode_hex(wrap), "7c50a0615a8c671b9f5286dd71a3d44d");
}

TEST_F(KeyTest, SealedFrameMatchesTheSpecificationAndAuthenticatesEveryBit) {
  const FrameBuffer sealed =
      seal_link_frame(crypto, link_key, {FrameType::kPacket, kLowerId, kHigherId, KeyId{0xABCD}},
                      0x0A0B0C0D, to_bytes("payload"));
  EXPECT_EQ(ByteVector(sealed.begin(), sealed.end()),
            parse_hex_fields("f8 010203 040506 abcd 0a0b0c0d 2a905119e5678f 39cf2579df61dea5"));
  LinkPayload payload;
  EXPECT_EQ(open_link_frame(crypto, link_key, parse_frame(sealed).value(), payload), 0x0A0B0C0DU);
  EXPECT_EQ(to_string_view(payload), "payload");
  for (std::size_t bit = 0; bit < 8 * sealed.size(); ++bit) {
    FrameBuffer corrupt = sealed;
    corrupt[bit / 8] ^= static_cast<std::uint8_t>(1U << bit % 8);
    const auto frame = parse_frame(corrupt);
    EXPECT_FALSE(frame && open_link_frame(crypto, link_key, *frame, payload)) << "bit " << bit;
  }
}

TEST_F(KeyTest, WrapOpensOnlyInItsOwnContext) {
  EXPECT_EQ(unwrap_key(crypto, link_key, context, wrap).value().key, epoch_key.key);
  EXPECT_FALSE(unwrap_key(crypto, repeat_byte<SymmetricKey>(0x12), context, wrap));

  const RevocationState other_state{state.epoch, repeat_byte(0x34)};
  const KeyCommitment other_commitment = repeat_byte(0x35);
  const KeyCommitment& commitment = epoch_key.commitment;
  for (const WrapContext& other :
       std::initializer_list<WrapContext>{{NodeId{9}, kHigherId, state, commitment},
                                          {kLowerId, NodeId{9}, state, commitment},
                                          {kHigherId, kLowerId, state, commitment},
                                          {kLowerId, kHigherId, other_state, commitment},
                                          {kLowerId, kHigherId, state, other_commitment}}) {
    EXPECT_FALSE(unwrap_key(crypto, link_key, other, wrap));
  }
}

TEST_F(KeyTest, RecordedWrapCannotBeTurnedIntoOneForAChosenKey) {
  const EpochKey chosen =
      bind_key(crypto, state.epoch, state.digest, repeat_byte<SymmetricKey>(0x66));
  KeyWrap forged = wrap;
  for (std::size_t index = 0; index < forged.size(); ++index) {
    forged[index] ^= static_cast<std::uint8_t>(epoch_key.key[index] ^ chosen.key[index]);
  }
  EXPECT_FALSE(
      unwrap_key(crypto, link_key, {kLowerId, kHigherId, state, chosen.commitment}, forged));
}

TEST_F(KeyTest, OriginDecidesTheRank) {
  harness::SeededEntropy entropy{radio::Random(1)};
  const auto generate_commitment = [&](KeyOrigin origin) {
    return generate_key(crypto, entropy, state, origin, kNoKeyId).commitment;
  };
  for (int trial = 0; trial < 100; ++trial) {
    const KeyCommitment merge = generate_commitment(KeyOrigin::kMerge);
    EXPECT_TRUE(has_better_rank(generate_commitment(KeyOrigin::kHandOver), merge));
    EXPECT_TRUE(has_better_rank(merge, generate_commitment(KeyOrigin::kTimeout)));
  }
}

TEST_F(KeyTest, GeneratedKeyAvoidsThePreviousKeyId) {
  const auto generate_id = [&](KeyId previous_id) {
    harness::SeededEntropy entropy{radio::Random(1)};
    return generate_key(crypto, entropy, state, KeyOrigin::kHandOver, previous_id).get_id();
  };
  const KeyId first_id = generate_id(kNoKeyId);
  EXPECT_NE(generate_id(first_id), first_id);
}

RC_GTEST_PROP(KeyRank, ComparesFromTheLastByte, (KeyCommitment left, KeyCommitment right)) {
  const bool is_better = has_better_rank(left, right);
  std::ranges::reverse(left);
  std::ranges::reverse(right);
  RC_ASSERT(is_better == (left < right));
}

}  // namespace
}  // namespace fieldmesh::test
