#pragma once

#include <deque>
#include <map>

#include "core/transport/segment.h"
#include "core/transport/transport_context.h"
#include "pump/pump_limits.h"

namespace fieldmesh {

/// A pump's answers that wait for room in the mesh's queues. They have no retransmission timer: if
/// one is dropped, the controller asks again.
class ReplyQueue {
 public:
  explicit ReplyQueue(const TransportContext& context) : context_(context) {}

  /// Replaces a queued segment of the same type and destination. Drops `segment` if is_full(),
  /// unless a command waits for it. It then goes first.
  void push_segment(NodeId destination, const Segment& segment, bool is_expedited = false);
  void push_receipt(NodeId destination, const Receipt& receipt) {
    receipts_[destination] = receipt;
  }
  /// True if a control segment may be sent where a receipt would do; see kOptionalStatusRate.
  [[nodiscard]] bool try_reserve_optional_status() {
    return optional_statuses_.try_consume_token(context_.clock.get_time());
  }
  bool is_full() const;
  bool has_segments() const { return !segments_.empty(); }
  bool has_receipts() const { return !receipts_.empty(); }

  /// Hands the mesh as much as it takes.
  void send_replies();

 private:
  struct Reply {
    NodeId destination;
    Segment segment;
    SegmentPriority priority = SegmentPriority::kNormal;
  };

  bool is_deliverable(NodeId destination) const;

  const TransportContext& context_;
  std::deque<Reply> segments_;
  std::map<NodeId, Receipt> receipts_;
  RateLimiter<kOptionalStatusRate> optional_statuses_;
};

}  // namespace fieldmesh
