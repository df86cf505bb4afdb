#include "radio/remote/radio_client.h"

#include <utility>

namespace fieldmesh::radio {
namespace {

constexpr Duration kConnectInterval = 250ms;
/// The radio is lost after this many unanswered polls, or 7 s. A count is used instead of a
/// deadline so that a pause of the node does not look like a failure of the radio.
constexpr int kMaxUnansweredCount = 20;
/// An idle node keeps the heartbeat interval for this many unanswered polls.
constexpr int kMaxMissedHeartbeatCount = 1;

}  // namespace

void RadioClient::configure_listening(const ListenSettings& settings) {
  if (std::exchange(state_.settings, settings) == settings) return;
  // The handlers of one batch often change the settings several times, and then transmit.
  if (is_in_batch_) return record_change();
  publish_change();
}

void RadioClient::start_transmit(const TransmitRequest& request) {
  has_request_ = true;
  ++state_.request_id;
  state_.request = request;
  state_.is_cancelled = false;
  publish_change();
}

void RadioClient::cancel_transmit() {
  if (has_request_ && !std::exchange(state_.is_cancelled, true)) publish_change();
}

void RadioClient::set_promiscuous(bool is_promiscuous) {
  if (std::exchange(state_.is_promiscuous, is_promiscuous) != is_promiscuous) publish_change();
}

void RadioClient::start_session() {
  state_.session_id = generate_session_id();
  change_attachment(0);
}

void RadioClient::apply_datagram(ByteView datagram) {
  is_in_batch_ = true;
  const std::optional<MediumMessage> message = parse_medium_message(datagram);
  if (!message || message->session_id != state_.session_id ||
      message->acknowledged_sequence < acknowledged_sequence_) {
    return;
  }
  // An earlier attachment had ended before the node learned of this one, so it cannot have
  // acknowledged a message that was sent since.
  if (message->attachment_id != state_.attachment_id &&
      message->acknowledged_sequence < attached_sequence_) {
    return;
  }
  acknowledged_sequence_ = message->acknowledged_sequence;
  unanswered_count_ = 0;
  if (acknowledged_sequence_ >= polled_sequence_) retransmit_interval_ = kRetransmitInterval;
  if (message->attachment_id != state_.attachment_id) {
    return change_attachment(message->attachment_id);
  }
  record_delay(Duration{message->delay_us});
  if (acknowledged_sequence_ >= changed_sequence_) state_.request.reset();
  if (message->finished_request_id == state_.request_id) finish_request(message->result);
  deliver_frames(*message);
}

void RadioClient::finish_batch() {
  is_in_batch_ = false;
  if (has_unsent_state_) send_state(false);
  // A poll wakes the node twice, and a radio that has just answered needs none.
  if (unanswered_count_ == 0 && !has_request_) schedule_poll();
}

void RadioClient::poll_radio() {
  poll_time_ = kNever;
  const bool is_radio_lost = ++unanswered_count_ > kMaxUnansweredCount;
  if (is_radio_lost) unanswered_count_ = 0;
  maintain_link(is_radio_lost);
  // A new session makes a radio that is only slow discard the request that fails here.
  if (is_radio_lost && is_connected()) return start_session();
  if (!is_connected()) finish_request({.status = TransmitStatus::kChannelBusy});
  if (acknowledged_sequence_ < polled_sequence_) {
    retransmit_interval_ = std::min(2 * retransmit_interval_, kMaxRetransmitInterval);
  }
  send_state(true);
  polled_sequence_ = state_.sequence;
}

void RadioClient::handle_link_failure() {
  unanswered_count_ = std::max(unanswered_count_, kMaxMissedHeartbeatCount + 1);
  schedule_poll();
}

void RadioClient::change_attachment(std::uint64_t attachment_id) {
  const bool was_connected = std::exchange(state_.attachment_id, attachment_id) != 0;
  state_.received_frame_count = 0;
  attached_sequence_ = state_.sequence + 1;
  // The previous attachment may have sent the frames, so the request must not run again.
  if (was_connected) finish_request({.status = TransmitStatus::kChannelBusy});
  publish_change();
}

void RadioClient::finish_request(const TransmitResult& result) {
  if (!std::exchange(has_request_, false)) return;
  state_.request.reset();
  deliver_result(result);
}

void RadioClient::deliver_frames(const MediumMessage& message) {
  has_unsent_state_ |= !message.frames.empty();
  std::uint64_t frame_index = message.first_frame_index;
  for (const QueuedFrame& frame : message.frames) {
    if (frame_index++ != state_.received_frame_count) continue;
    ++state_.received_frame_count;
    has_unsent_state_ = true;
    deliver_frame(frame);
  }
}

void RadioClient::record_change() {
  changed_sequence_ = state_.sequence + 1;
  has_unsent_state_ = true;
}

void RadioClient::publish_change() {
  record_change();
  send_state(false);
}

void RadioClient::send_state(bool needs_reply) {
  has_unsent_state_ = false;
  ++state_.sequence;
  state_.sent_at = clock_.get_time();
  state_.needs_reply = needs_reply;
  send_datagram(encode_message(state_));
  if (state_.sent_at + get_poll_interval() < poll_time_) schedule_poll();
}

void RadioClient::schedule_poll() {
  poll_time_ = state_.sent_at + get_poll_interval();
  set_timer(poll_time_);
}

Duration RadioClient::get_poll_interval() const {
  if (!is_connected()) return kConnectInterval;
  const bool is_waiting = has_request_ || acknowledged_sequence_ < changed_sequence_ ||
                          unanswered_count_ > kMaxMissedHeartbeatCount;
  return is_waiting ? retransmit_interval_ : kHeartbeatInterval;
}

}  // namespace fieldmesh::radio
