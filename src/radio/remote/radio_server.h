// The radio's side of the protocol for one session, in the medium or in a co-processor.
#pragma once

#include "radio/remote/protocol.h"

namespace fieldmesh::radio {

class RadioServer {
 public:
  RadioServer(const RadioServer&) = delete;
  RadioServer& operator=(const RadioServer&) = delete;

  std::uint64_t get_session_id() const { return reply_.session_id; }

  /// Returns how much longer `message` took to be read than the session's fastest recent one.
  Duration get_delay(const NodeMessage& message) const { return get_node_time() - message.sent_at; }

  /// Applies a message of this session. Returns true if a reply is due.
  [[nodiscard]] bool apply_message(const NodeMessage& message);
  void set_result(const TransmitResult& result);
  /// Encodes the current state with the oldest unsent frames of the receive queue.
  Datagram encode_reply();
  bool has_unsent_frames() const { return get_frame_count() > sent_frame_count_; }
  bool has_unconfirmed_frames() const { return sent_frame_count_ > 0; }
  /// After a timeout, the frames that the node has not confirmed count as unsent again.
  void rewind_frames() { sent_frame_count_ = 0; }

 protected:
  /// `attachment_id` is random and not 0. get_node_time() starts at first_message.sent_at.
  RadioServer(const NodeMessage& first_message, std::uint64_t attachment_id)
      : reply_{.session_id = first_message.session_id, .attachment_id = attachment_id},
        delay_window_start_(first_message.sent_at) {}
  ~RadioServer() = default;

  // ---- The radio. Every Instant is on its estimate of the node's clock. ----

  virtual Instant get_node_time() const = 0;
  virtual void step_node_time(Duration step) = 0;
  /// The receive queue, oldest frame first.
  virtual std::size_t get_frame_count() const = 0;
  virtual QueuedFrame get_frame(std::size_t index) const = 0;
  virtual void remove_frame() = 0;
  virtual void configure_listening(const ListenSettings& settings) = 0;
  virtual void set_promiscuous(bool is_promiscuous) = 0;
  virtual void start_transmit(const TransmitRequest& request) = 0;
  virtual void cancel_transmit() = 0;

 private:
  void track_clock(const NodeMessage& message);
  void apply_request(const NodeMessage& message);

  MediumMessage reply_;
  std::uint64_t started_request_id_ = 0;
  std::uint64_t read_frame_count_ = 0;
  /// Of the frames that are still in the receive queue.
  std::size_t sent_frame_count_ = 0;
  /// The smallest apparent delay of a datagram since `delay_window_start_`.
  Duration min_delay_{};
  Instant delay_window_start_;
};

}  // namespace fieldmesh::radio
