// Carries end-to-end receipts from a pump down the reverse paths. The pump releases them in
// groups, and each relay packs those for one next hop into one frame.
#pragma once

#include "core/base/span_vector.h"
#include "core/epoch/revocation_log.h"
#include "core/link/links.h"
#include "core/routing/next_hops.h"

namespace fieldmesh {

struct QueuedReceipt {
  NodeId origin{};
  AddressedReceipt content;
  std::uint16_t hop_count = 0;
  bool is_released = false;
  /// The index of its frame in the burst that the radio is sending.
  std::optional<std::uint8_t> frame_index;
};

class ReceiptRelay final : public FrameSource {
 public:
  ReceiptRelay(Environment& environment, Links& links, const RevocationLog& revocations,
               const NextHops& next_hops, NetworkClient& client, std::span<QueuedReceipt> storage);

  /// The longest time for which a pump holds a receipt.
  Duration get_delay() const;
  /// Returns false if the queue is full.
  [[nodiscard]] bool send_receipt(const AddressedReceipt& content);
  void handle_batch(const AuthenticatedFrame& frame);
  /// Releases the held receipts, and shortens the hold for kRotationRecoveryTime.
  void handle_state_change();

  Instant get_transmit_deadline() const override { return transmit_at_; }
  void transmit_next(Instant now) override;
  void handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) override;

 private:
  void hold_receipts(NodeId origin);
  void update_backpressure();
  void release_receipts(Instant now);
  bool enqueue_receipt(const QueuedReceipt& receipt);
  void transmit_burst(NodeId origin, Neighbor& neighbor, Instant now);
  /// Collects unsent receipts from `origin` whose next hop is `neighbor`, and marks them.
  ReceiptBatch build_batch(NodeId origin, const Neighbor& neighbor, std::uint8_t frame_index,
                           Instant now);

  Instant transmit_at_ = kNever;
  Environment& environment_;
  Links& links_;
  const RevocationLog& revocations_;
  const NextHops& next_hops_;
  NetworkClient& client_;
  SpanVector<QueuedReceipt> queue_;
  /// When a receipt last left the queue, or entered an empty one.
  Instant progress_at_{};
  /// New receipts are held until this instant.
  Instant release_at_{};
  Instant recovery_ends_at_{};
};

}  // namespace fieldmesh
