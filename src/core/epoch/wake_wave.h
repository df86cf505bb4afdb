// Wakes the mesh ahead of an order, so that the order and its key travel between listening radios.
//
// A node that hears a wake frame with an unused token repeats it for one sample interval. Whichever
// neighbour samples first passes it on, so the wave crosses a hop in a fraction of that interval.
// Any other wake frame keeps only its receivers awake, within a budget. That is the slow path, on
// which each relay wakes its own neighbours, and it is all that a radio without a token can cause.
#pragma once

#include "core/epoch/token_window.h"
#include "core/link/links.h"

namespace fieldmesh {

FrameBuffer encode_wake_frame(NodeId source, const OrderToken& wake_token);

class WakeWave final : public FrameSource {
 public:
  WakeWave(Environment& environment, Links& links, TokenWindow& tokens)
      : environment_(environment), links_(links), tokens_(tokens) {}

  /// Returns true if the frame has woken the node.
  bool handle_wake_frame(ByteView body);
  /// Starts the wave for the order with `order_token`, unless that is forged or has had one.
  void start_wave(const OrderToken& order_token);
  /// The node has gained a chunk or a key, which it will broadcast. It stays awake, and wakes its
  /// neighbours unless they are awake for the same reason.
  void record_progress();
  void handle_key_adoption();
  /// Wakes the neighbours for a head that is not verified yet, within the budget.
  void wake_speculatively();

  /// No broadcast is heard before this instant, because the neighbours sleep or send strobes.
  Instant get_ready_time() const { return strobe_token_ ? kNever : ready_at_; }

  Instant run_timers(Instant now);
  Instant get_transmit_deadline() const override { return strobe_token_ ? Instant{} : kNever; }
  void transmit_next(Instant now) override;
  void handle_transmit_result(Neighbor* /*neighbor*/, const TransmitResult& /*result*/) override {}

 private:
  bool try_join_wave(const OrderToken& wake_token);
  Duration get_awake_time() const;
  void request_strobe(const OrderToken& token);
  void stay_awake(Instant now);

  Environment& environment_;
  Links& links_;
  TokenWindow& tokens_;
  /// Of the strobe that waits for the radio. Index 0 is never passed on.
  std::optional<OrderToken> strobe_token_;
  Instant ready_at_{};
  Instant neighbors_awake_until_{};
  /// The key that follows the last wave has not arrived, and is awaited until this instant.
  Instant key_expected_until_{};
  RateLimiter<kWakeRate> budget_;
};

}  // namespace fieldmesh
