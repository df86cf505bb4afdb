#include "radio/remote/radio_server.h"

namespace fieldmesh::radio {
namespace {

/// A step of the radio's clock invalidates the sample phases that neighbours have learned, so
/// errors below the node's own timing precision are left alone.
constexpr Duration kMaxClockError = 2ms;
constexpr Duration kDelayWindow = 10s;

}  // namespace

bool RadioServer::apply_message(const NodeMessage& message) {
  if (message.sequence <= reply_.acknowledged_sequence) return false;
  reply_.acknowledged_sequence = message.sequence;
  track_clock(message);
  reply_.delay_us =
      static_cast<std::int32_t>(std::min<Duration::rep>(get_delay(message).count(), INT32_MAX));
  if (message.attachment_id != reply_.attachment_id) return true;

  while (read_frame_count_ < message.received_frame_count && get_frame_count() > 0) {
    remove_frame();
    ++read_frame_count_;
    if (sent_frame_count_ > 0) --sent_frame_count_;
  }
  if (message.settings) configure_listening(*message.settings);
  set_promiscuous(message.is_promiscuous);
  apply_request(message);
  return message.needs_reply || has_unsent_frames();
}

void RadioServer::set_result(const TransmitResult& result) {
  reply_.finished_request_id = started_request_id_;
  reply_.result = result;
}

Datagram RadioServer::encode_reply() {
  sent_frame_count_ = std::min(get_frame_count(), sent_frame_count_ + kMaxDatagramFrameCount);
  // Unconfirmed frames fill the remaining space, so that reordering rarely causes a timeout.
  const std::size_t first_index =
      sent_frame_count_ - std::min(sent_frame_count_, kMaxDatagramFrameCount);
  reply_.frames.clear();
  for (std::size_t index = first_index; index < sent_frame_count_; ++index) {
    reply_.frames.push_back(get_frame(index));
  }
  reply_.first_frame_index = read_frame_count_ + first_index;
  return encode_message(reply_);
}

/// The fastest datagram gives the best offset. One early datagram proves that the radio's clock is
/// behind, but only a whole window of late ones suggests that it is ahead.
void RadioServer::track_clock(const NodeMessage& message) {
  min_delay_ = std::min(min_delay_, get_delay(message));
  if (min_delay_ >= -kMaxClockError && get_node_time() < delay_window_start_ + kDelayWindow) return;
  if (std::chrono::abs(min_delay_) > kMaxClockError) step_node_time(-min_delay_);
  min_delay_ = Duration::max();
  delay_window_start_ = get_node_time();
}

void RadioServer::apply_request(const NodeMessage& message) {
  const bool is_idle = reply_.finished_request_id == started_request_id_;
  if (is_idle && message.request && message.request_id > started_request_id_) {
    started_request_id_ = message.request_id;
    start_transmit(*message.request);
  }
  if (message.is_cancelled) cancel_transmit();
}

}  // namespace fieldmesh::radio
