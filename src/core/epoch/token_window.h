// A node's position in the hash chains of the authority and of the duty key.
//
// Each order reveals two more tokens, so a genuine token that the node has not used yet proves, for
// the price of a hash, that the operator has signed something. It does not prove what was signed.
// A token therefore authorizes a fixed amount of mesh-wide work, and nothing else.
#pragma once

#include <optional>
#include <utility>

#include "core/identity/order_token.h"

namespace fieldmesh {

class TokenWindow {
 public:
  /// Bounds the hashes that a forged token costs. A node that has missed more tokens than this
  /// learns its next one from a signature.
  static constexpr int kMaxGap = 32;
  /// Concurrent orders arrive in any sequence, so this many tokens up to the newest stay usable.
  static constexpr int kWindowSize = 12;
  /// A thief that overhears a head can forge others with its token. With this many relays, the
  /// genuine head is usually still among them.
  static constexpr std::uint8_t kMaxEarlyRelayCount = 3;
  /// The last relay is reserved for a head that was verified within this many hops, so forgeries
  /// use it up only near their sender.
  static constexpr int kMaxUnverifiedHopCount = 8;

  TokenWindow(Crypto& crypto, const RootPublicKey& root_key)
      : crypto_(crypto), root_key_(root_key) {}

  /// Wake frames run ahead of the order, so they must not reveal its own token.
  OrderToken compute_wake_token(const OrderToken& order_token) const {
    return compute_previous_token(crypto_, root_key_, order_token);
  }

  /// Returns the hashes that it takes to check `token` if it claims to be new, and else 0.
  int count_check_hashes(const OrderToken& token) const {
    const std::optional<OrderToken>& newest = chains_[token.is_duty_token() ? 1 : 0].newest;
    const int gap = newest ? token.index - newest->index : 0;
    return gap > 0 && gap <= kMaxGap ? gap : 0;
  }

  /// Adds a token that was known before this boot. It and all earlier ones count as used.
  void restore_token(const OrderToken& token);
  /// Replaces the duty key's chain, unless it already is that of `serial`.
  void select_duty_chain(std::uint16_t serial, const OrderToken::Value& anchor);
  /// Adds a token from an order whose signature is verified.
  void add_signed_token(const OrderToken& token);
  /// Returns true, and adds `token` without using it, if it is genuine and newer than all others.
  bool try_advance(const OrderToken& token);
  /// Returns true once after each advance to a token that no verified order has brought.
  [[nodiscard]] bool take_advance() { return std::exchange(has_advanced_, false); }
  /// Returns true, once, if `token` is the wake token of a recent order.
  [[nodiscard]] bool try_use_wake_token(const OrderToken& token) {
    return token.index % 2 == 1 && try_use_token(token, 1);
  }
  /// Returns true if a head with `token` may be relayed before its signature check.
  [[nodiscard]] bool try_use_order_token(const OrderToken& token, int unverified_hop_count) {
    const bool is_nearby = unverified_hop_count < kMaxUnverifiedHopCount;
    return token.index % 2 == 0 &&
           try_use_token(token, is_nearby ? kMaxEarlyRelayCount : kMaxEarlyRelayCount - 1);
  }

 private:
  struct Chain {
    std::optional<OrderToken> newest;
    /// Element n is for the token n before the newest.
    std::array<std::uint8_t, kWindowSize> use_counts{};
  };

  Chain& get_chain(const OrderToken& token) { return chains_[token.is_duty_token() ? 1 : 0]; }
  void advance_to(const OrderToken& token);
  bool try_use_token(const OrderToken& token, std::uint8_t max_use_count);
  bool is_predecessor(const OrderToken& earlier, OrderToken later) const;

  Crypto& crypto_;
  const RootPublicKey& root_key_;
  std::array<Chain, 2> chains_{};
  std::uint16_t duty_serial_ = 0;
  bool has_advanced_ = false;
};

}  // namespace fieldmesh
