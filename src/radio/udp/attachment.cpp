#include "radio/udp/attachment.h"

#include "radio/random_id.h"

namespace fieldmesh::radio {
namespace {

/// A step of the radio's clock invalidates the sample phases that neighbours have learned, so
/// errors below the node's own timing precision are left alone.
constexpr Duration kMaxClockError = 2ms;
constexpr Duration kDelayWindow = 10s;

}  // namespace

Attachment::Attachment(Medium& medium, NodeIndex node, const NodeMessage& first_message)
    : medium_(medium),
      node_(node),
      reply_{.session_id = first_message.session_id, .attachment_id = generate_id()},
      clock_{.boot_time = medium.get_time() - first_message.sent_at.time_since_epoch()},
      delay_window_start_(medium.get_time()) {
  medium_.power_on(node_, clock_);
}

bool Attachment::apply_message(const NodeMessage& message) {
  if (message.sequence <= reply_.acknowledged_sequence) return false;
  reply_.acknowledged_sequence = message.sequence;
  track_clock(message.sent_at);
  if (message.attachment_id != reply_.attachment_id) return true;

  while (read_frame_count_ < message.received_frame_count && medium_.pop_frame(node_)) {
    ++read_frame_count_;
    if (sent_frame_count_ > 0) --sent_frame_count_;
  }
  if (message.settings) medium_.configure_listening(node_, *message.settings);
  medium_.set_promiscuous(node_, message.is_promiscuous);
  apply_request(message);
  return message.needs_reply || has_unsent_frames();
}

void Attachment::set_result(const TransmitResult& result) {
  reply_.finished_request_id = started_request_id_;
  reply_.result = result;
}

Datagram Attachment::encode_reply() {
  const std::span<const QueuedFrame> frames = medium_.get_queued_frames(node_);
  sent_frame_count_ = std::min(frames.size(), sent_frame_count_ + kMaxDatagramFrameCount);
  // Unconfirmed frames fill the remaining space, so that reordering rarely causes a timeout.
  const std::size_t count = std::min(sent_frame_count_, kMaxDatagramFrameCount);
  reply_.frames.assign(frames.first(sent_frame_count_).last(count));
  reply_.first_frame_index = read_frame_count_ + sent_frame_count_ - count;
  return encode_message(reply_);
}

bool Attachment::has_unsent_frames() const {
  return medium_.get_queued_frames(node_).size() > sent_frame_count_;
}

/// The fastest datagram gives the best offset. One early datagram proves that the radio's clock is
/// behind, but only a whole window of late ones suggests that it is ahead.
void Attachment::track_clock(Instant sent_at) {
  const MediumTime now = medium_.get_time();
  min_delay_ = std::min(min_delay_, clock_.to_local_time(now) - sent_at);
  if (min_delay_ >= -kMaxClockError && now < delay_window_start_ + kDelayWindow) return;
  if (std::chrono::abs(min_delay_) > kMaxClockError) {
    clock_.boot_time += min_delay_;
    medium_.set_clock(node_, clock_);
  }
  min_delay_ = Duration::max();
  delay_window_start_ = now;
}

void Attachment::apply_request(const NodeMessage& message) {
  const bool is_idle = reply_.finished_request_id == started_request_id_;
  if (is_idle && message.request && message.request_id > started_request_id_) {
    started_request_id_ = message.request_id;
    medium_.start_transmit(node_, *message.request);
  }
  if (message.is_cancelled) medium_.cancel_transmit(node_);
}

}  // namespace fieldmesh::radio
