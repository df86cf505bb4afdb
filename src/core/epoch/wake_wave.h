// Wakes the mesh ahead of an order, so that the order and its key travel between listening radios.
//
// A node that hears a wake frame with an unused token repeats it for part of a sample interval.
// Whichever neighbour samples first passes it on, so the wave crosses a hop in a fraction of one.
// Any other wake frame keeps only its receivers awake, within a budget. That is the slow path, on
// which each relay wakes its own neighbours, and it is all that a radio without a token can cause.
#pragma once

#include "core/epoch/token_window.h"
#include "core/link/links.h"

namespace fieldmesh {

/// A third of the range: two such nodes hear mostly the same others.
inline constexpr int kCloseSnrDb = 24;

FrameBuffer encode_wake_frame(NodeId source, const OrderToken& wake_token);

class WakeWave final : public FrameSource {
 public:
  /// A relay shares the waking of its neighbours with the other relays. A source may be alone.
  enum class Role : std::uint8_t { kSource, kRelay };

  WakeWave(Environment& environment, Links& links, TokenWindow& tokens)
      : environment_(environment), links_(links), tokens_(tokens) {}

  void handle_wake_frame(ByteView body);
  /// Starts the wave for the order with `order_token`, unless that is forged or has had one.
  void start_wave(const OrderToken& order_token, Role role);
  /// The node has gained a chunk, which it will broadcast. It stays awake, and wakes its
  /// neighbours unless they are awake for the same reason.
  void record_progress();
  /// Keeps the node awake for up to `duration`, until it has the key, and postpones its beacons.
  void await_key(Duration duration);
  /// Prolongs a wave, but starts none: an insider can cause adoptions.
  void handle_key_adoption(bool is_awaiting_final_key);
  /// Wakes the neighbours for a head that is not verified yet, within the budget.
  void wake_speculatively();

  bool are_neighbors_awake() const {
    return !environment_.is_low_power() || environment_.get_time() < neighbors_awake_until_;
  }
  bool has_pending_strobe() const { return strobe_.has_value(); }
  /// True from a wave until its final key, for a bounded time.
  bool is_expecting_key() const { return environment_.get_time() < key_expected_until_; }
  /// No broadcast is heard before this instant, because the neighbours sleep or send strobes.
  Instant get_ready_time() const { return strobe_ ? kNever : ready_at_; }

  Instant run_timers(Instant now);
  Instant get_transmit_deadline() const override { return strobe_ ? Instant{} : kNever; }
  void transmit_next(Instant now) override;
  void handle_transmit_result(Neighbor* /*neighbor*/, const TransmitResult& /*result*/) override {}

 private:
  /// Checks of wake tokens that skip several orders: at most 0.03 mA.
  static constexpr RateLimit kDistantTokenRate{4, 1s};

  struct Strobe {
    OrderToken token;  // Index 0 is never passed on.
    Duration duration;
  };

  bool try_join_wave(const OrderToken& wake_token, Role role);
  /// Returns the duration at which each neighbour's sample meets several strobes on average.
  Duration compute_strobe_share() const;
  Duration get_awake_time() const;
  /// The key usually follows the wave, and the final key a drawn one, within this time.
  Duration get_front_timeout() const;
  void request_strobe(const OrderToken& token, Role role);
  void stay_awake(Instant now);
  /// Keeps the radio on for the confirmations and summaries that follow the key.
  void await_confirmations();
  void assume_neighbors_awake(Instant until);

  Environment& environment_;
  Links& links_;
  TokenWindow& tokens_;
  std::optional<Strobe> strobe_;  // It waits for the radio.
  Instant ready_at_{};
  Instant neighbors_awake_until_{};
  /// The key that follows the last wave has not arrived, and is awaited until this instant.
  Instant key_expected_until_{};
  /// Until then, a further wake frame without a usable token uses no budget.
  Instant tokenless_wake_until_{};
  /// In the last wave. A source may have missed the rotation, whose other nodes are asleep again.
  Role role_ = Role::kSource;
  RateLimiter<kWakeRate> budget_;
  RateLimiter<kDistantTokenRate> distant_token_budget_;
};

}  // namespace fieldmesh
