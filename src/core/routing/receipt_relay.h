// Carries end-to-end receipts from a pump down the reverse paths. The pump releases them in
// groups, and each relay packs those for one next hop into one frame.
#pragma once

#include "core/base/span_vector.h"
#include "core/epoch/revocation_log.h"
#include "core/link/confirmer.h"
#include "core/routing/next_hops.h"

namespace fieldmesh {

struct QueuedReceipt {
  enum class State : std::uint8_t {
    kHeld,
    kReleased,
    kInFlight,
    kUnconfirmed,  // Acknowledged. It is kept until a confirmation arrives or its entry is needed.
  };

  NodeId origin{};
  AddressedReceipt content;
  std::uint16_t hop_count = 0;
  State state = State::kHeld;
  /// The frame that last carried it.
  NeighborIndex next_hop = 0;
  std::uint32_t frame_counter = 0;
};

class ReceiptRelay final : public FrameSource {
 public:
  ReceiptRelay(Environment& environment, Links& links, const Confirmer& confirmer,
               const RevocationLog& revocations, const NextHops& next_hops, NetworkClient& client,
               std::span<QueuedReceipt> storage);

  /// The longest time for which a pump holds a receipt.
  Duration get_delay() const;
  /// Returns false if the queue is full.
  [[nodiscard]] bool send_receipt(const AddressedReceipt& content);
  void handle_batch(const AuthenticatedFrame& frame);
  /// Sends the receipts again whose link acknowledgement was forged.
  void handle_confirmation(const Neighbor& sender, const ReplayWindow& window);
  /// Releases the held receipts, and shortens the hold for kRotationRecoveryTime.
  void handle_state_change();

  Instant get_transmit_deadline() const override { return transmit_at_; }
  void transmit_next(Instant now) override;
  void handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) override;

 private:
  void hold_receipts(NodeId origin);
  std::size_t count_unsent() const;
  void update_backpressure();
  void release_receipts(Instant now);
  bool enqueue_receipt(const QueuedReceipt& receipt);
  void transmit_burst(NodeId origin, Neighbor& neighbor, Instant now);
  /// Collects unsent receipts from `origin` whose next hop is `neighbor`, and marks them.
  ReceiptBatch build_batch(NodeId origin, const Neighbor& neighbor, Instant now);

  Instant transmit_at_ = kNever;
  Environment& environment_;
  Links& links_;
  const Confirmer& confirmer_;
  const RevocationLog& revocations_;
  const NextHops& next_hops_;
  NetworkClient& client_;
  SpanVector<QueuedReceipt> queue_;
  std::uint32_t burst_counter_ = 0;  // Of the first frame in flight.
  /// When a receipt last left the queue, or entered an empty one.
  Instant progress_at_{};
  /// New receipts are held until this instant.
  Instant release_at_{};
  Instant recovery_ends_at_{};
};

}  // namespace fieldmesh
