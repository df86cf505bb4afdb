// Anyone can forge a link acknowledgement, and so make a relay discard a packet that its next hop
// never got. The next hop detects this from the frame counters and reports it. For a while the
// relay then keeps each packet until an authenticated confirmation lists it.
#pragma once

#include "core/link/links.h"
#include "core/link/neighbor_queue.h"

namespace fieldmesh {

struct Confirmation {
  /// The frames that the sender of the confirmation has accepted from its receiver.
  ReplayWindow window;
  /// One of them has followed a lost frame since the last confirmation.
  bool reports_loss = false;
  /// Asks for a confirmation in the other direction.
  bool is_query = false;
};

LinkPayload encode_confirmation(const Confirmation& confirmation);
[[nodiscard]] std::optional<Confirmation> parse_confirmation(ByteView payload);

/// Decides when confirmations are needed, and sends them. The routing layer applies them.
class Confirmer final : public FrameSource {
 public:
  explicit Confirmer(Links& links) : links_(links), pending_(links.neighbors) {}

  /// Checks the counters after each authenticated frame.
  void record_frame(const Neighbor& sender, Instant now);
  /// A frame under a key that has not arrived yet explains the next gap in the counters.
  void record_deferred_frame(const Neighbor& sender) { deferred_.insert(sender.index); }
  void handle_confirmation(const Neighbor& sender, const Confirmation& confirmation, Instant now);

  /// One confirmation at `deadline` covers all packets that arrive until then.
  void record_confirmable_packet(const Neighbor& sender, Instant deadline) {
    delayed_.insert(sender.index);
    release_at_ = std::min(release_at_, deadline);
  }
  void schedule_query(NeighborIndex index) {
    queried_.insert(index);
    pending_.insert(index);
  }

  bool is_confirmation_needed(Instant now) const { return now < distrusted_until_; }

  Instant get_transmit_deadline() const override {
    return std::min(release_at_, pending_.get_deadline());
  }
  void transmit_next(Instant now) override;
  void handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) override;

 private:
  Links& links_;
  NeighborQueue pending_;
  Instant release_at_ = kNever;
  NeighborSet delayed_;
  NeighborSet lossy_;
  NeighborSet queried_;
  NeighborSet deferred_;
  Instant distrusted_until_{};
};

}  // namespace fieldmesh
