#include "core/epoch/token_window.h"

#include <gtest/gtest.h>

#include "authority/token_chain.h"
#include "crypto/host_crypto.h"

namespace fieldmesh::test {
namespace {

class TokenWindowTest : public testing::Test {
 protected:
  TokenWindowTest() { window.restore_token(get_token(0)); }

  OrderToken get_token(int index) const {
    return chain.compute_token(static_cast<std::uint16_t>(index));
  }

  HostCrypto crypto;
  const RootPublicKey root_key{1};
  const TokenChain chain{root_key, {}};
  TokenWindow window{crypto, root_key};
};

TEST_F(TokenWindowTest, WakeTokenStartsOneWave) {
  EXPECT_EQ(window.compute_wake_token(get_token(2)), get_token(1));
  EXPECT_TRUE(window.try_use_wake_token(get_token(1)));
  EXPECT_FALSE(window.try_use_wake_token(get_token(1)));
}

TEST_F(TokenWindowTest, NeitherKindOfTokenServesAsTheOther) {
  EXPECT_FALSE(window.try_use_order_token(get_token(1), 0));
  EXPECT_FALSE(window.try_use_wake_token(get_token(2)));
}

TEST_F(TokenWindowTest, ForgedTokenDoesNotUseUpTheGenuineOne) {
  OrderToken forged = get_token(1);
  ++forged.value[0];
  EXPECT_FALSE(window.try_use_wake_token(forged));
  EXPECT_TRUE(window.try_use_wake_token(get_token(1)));
}

TEST_F(TokenWindowTest, SignatureEndsTheEarlyRelays) {
  EXPECT_TRUE(window.try_use_order_token(get_token(2), 0));
  window.add_signed_token(get_token(2));
  EXPECT_FALSE(window.try_use_order_token(get_token(2), 0));
}

TEST_F(TokenWindowTest, EarlierTokensAreUsableWithinTheWindowUntilARestart) {
  ASSERT_TRUE(window.try_use_order_token(get_token(20), 0));
  EXPECT_FALSE(window.try_use_wake_token(get_token(19 - TokenWindow::kWindowSize)));
  EXPECT_TRUE(window.try_use_wake_token(get_token(21 - TokenWindow::kWindowSize)));
  window.restore_token(get_token(20));
  EXPECT_FALSE(window.try_use_wake_token(get_token(19)));
}

TEST_F(TokenWindowTest, SignatureBridgesAGapOrAMissingAnchor) {
  EXPECT_FALSE(window.try_use_wake_token(get_token(TokenWindow::kMaxGap + 1)));
  TokenWindow unanchored(crypto, root_key);
  EXPECT_FALSE(unanchored.try_use_wake_token(get_token(1)));
  for (TokenWindow* tokens : {&window, &unanchored}) {
    tokens->add_signed_token(get_token(1000));
    EXPECT_TRUE(tokens->try_use_wake_token(get_token(1001)));
  }
}

}  // namespace
}  // namespace fieldmesh::test
