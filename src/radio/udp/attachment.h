#pragma once

#include "radio/medium.h"
#include "radio/remote/protocol.h"

namespace fieldmesh::radio {

/// The medium's side of the protocol for one session. The node's radio has power while it exists.
class Attachment {
 public:
  Attachment(Medium& medium, NodeIndex node, const NodeMessage& first_message);
  Attachment(const Attachment&) = delete;
  Attachment& operator=(const Attachment&) = delete;
  ~Attachment() { medium_.power_off(node_); }

  std::uint64_t get_session_id() const { return reply_.session_id; }

  /// Returns how much longer `message` took to be read than the session's fastest recent one.
  Duration get_delay(const NodeMessage& message) const {
    return clock_.to_local_time(medium_.get_time()) - message.sent_at;
  }

  /// Applies a message of this session. Returns true if a reply is due.
  [[nodiscard]] bool apply_message(const NodeMessage& message);
  void set_result(const TransmitResult& result);
  /// Encodes the current state with the oldest unsent frames of the receive queue.
  Datagram encode_reply();
  bool has_unsent_frames() const;
  bool has_unconfirmed_frames() const { return sent_frame_count_ > 0; }
  /// After a timeout, the frames that the node has not confirmed count as unsent again.
  void rewind_frames() { sent_frame_count_ = 0; }

 private:
  void track_clock(Instant sent_at);
  void apply_request(const NodeMessage& message);

  Medium& medium_;
  NodeIndex node_;
  MediumMessage reply_;
  std::uint64_t started_request_id_ = 0;
  std::uint64_t read_frame_count_ = 0;
  /// Of the frames that are still in the receive queue.
  std::size_t sent_frame_count_ = 0;
  LocalClock clock_;
  /// The smallest apparent delay of a datagram since `delay_window_start_`.
  Duration min_delay_{};
  MediumTime delay_window_start_;
};

}  // namespace fieldmesh::radio
