#include "pump/reply_queue.h"

namespace fieldmesh {

void ReplyQueue::push_segment(NodeId destination, const Segment& segment, bool is_expedited) {
  const auto queued = std::ranges::find_if(segments_, [&](const Reply& reply) {
    return reply.destination == destination &&
           get_segment_type(reply.segment) == get_segment_type(segment);
  });
  if (is_expedited) {
    if (queued != segments_.end()) segments_.erase(queued);
    segments_.push_front({destination, segment, SegmentPriority::kExpedited});
  } else if (queued != segments_.end()) {
    queued->segment = segment;
  } else if (!is_full()) {
    segments_.push_back({destination, segment});
  }
}

bool ReplyQueue::is_full() const { return segments_.size() >= kMaxQueuedReplyCount; }

void ReplyQueue::send_replies() {
  Network& network = context_.network;
  for (; !receipts_.empty(); receipts_.erase(receipts_.begin())) {
    const auto& [destination, receipt] = *receipts_.begin();
    if (is_deliverable(destination) && !network.send_receipt(destination, receipt)) break;
  }
  for (; !segments_.empty() && network.has_segment_capacity(); segments_.pop_front()) {
    const auto& [destination, segment, priority] = segments_.front();
    if (is_deliverable(destination))
      std::ignore = network.send_segment(destination, segment, priority);
  }
}

bool ReplyQueue::is_deliverable(NodeId destination) const {
  return !context_.is_either_revoked(destination) && context_.network.is_reachable(destination);
}

}  // namespace fieldmesh
