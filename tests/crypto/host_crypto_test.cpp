#include "crypto/host_crypto.h"

#include <gtest/gtest.h>

#include "core/limits.h"
#include "core/wire/codec.h"
#include "host/text.h"

namespace fieldmesh {
namespace {

// The expected values come from Python's hashlib and cryptography packages.
class HostCryptoTest : public testing::Test {
 protected:
  HostCrypto crypto;
  const SymmetricKey key = Reader(to_bytes("0123456789abcdef")).read_array<SymmetricKey>();
  const ByteView header = to_bytes("header");
  const std::string_view plaintext = "soil moisture 31 percent";
  const ByteVector sealed =
      *decode_hex("d551edc519a4f9153178c4b270790cc6f89412e804cd590b1ac63ed73eb6c848");
};

TEST_F(HostCryptoTest, HashesTheConcatenationOfParts) {
  EXPECT_EQ(encode_hex(crypto.compute_hash({to_bytes("a"), {}, to_bytes("bc")})),
            "bddd813c634239723171ef3fee98579b94964e3bb1cb3e427262c8c068d52319");
  EXPECT_EQ(encode_hex(crypto.compute_prf(key, {to_bytes("ab"), to_bytes("c")})),
            "66b4857d42c644c61fca8c0bcea243e0e75088582c7964bbac6b92c02381d9c7");
}

TEST_F(HostCryptoTest, SealsAndOpensWithAesCcm) {
  ByteVector output(sealed.size());
  crypto.seal_aead(key, {}, header, to_bytes(plaintext), output);
  EXPECT_EQ(output, sealed);
  output.resize(plaintext.size());
  ASSERT_TRUE(crypto.open_aead(key, {}, header, sealed, output));
  EXPECT_EQ(to_string_view(output), plaintext);
}

TEST_F(HostCryptoTest, RejectsAnyModifiedAeadInput) {
  ByteVector output(plaintext.size());
  EXPECT_FALSE(crypto.open_aead(SymmetricKey(), {}, header, sealed, output));
  EXPECT_FALSE(crypto.open_aead(key, {1}, header, sealed, output));
  EXPECT_FALSE(crypto.open_aead(key, {}, {}, sealed, output));
  EXPECT_FALSE(crypto.open_aead(key, {}, header, ByteView(sealed).first(kTagBytes - 1), output));
  for (std::size_t index = 0; index < sealed.size(); ++index) {
    ByteVector modified = sealed;
    modified[index] ^= 1U;
    EXPECT_FALSE(crypto.open_aead(key, {}, header, modified, output)) << index;
  }
}

TEST_F(HostCryptoTest, AuthenticatesAnEmptyPlaintext) {
  Bytes<kTagBytes> tag{};
  crypto.seal_aead(key, {}, header, {}, tag);
  EXPECT_TRUE(crypto.open_aead(key, {}, header, tag, {}));
  EXPECT_FALSE(crypto.open_aead(key, {}, {}, tag, {}));
}

TEST_F(HostCryptoTest, AgreesOnASharedSecretAndRejectsLowOrderPoints) {
  const auto first = SystemEntropy().generate_array<PrivateKey>();
  const auto second = SystemEntropy().generate_array<PrivateKey>();
  EXPECT_NE(encode_hex(first), encode_hex(second));
  EXPECT_EQ(crypto.compute_shared_secret(first, crypto.derive_public_key(second)).value(),
            crypto.compute_shared_secret(second, crypto.derive_public_key(first)).value());
  EXPECT_FALSE(crypto.compute_shared_secret(first, PublicKey{0}));
  EXPECT_FALSE(crypto.compute_shared_secret(first, PublicKey{1}));
}

}  // namespace
}  // namespace fieldmesh
