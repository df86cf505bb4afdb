// The node's side of the protocol, for any link that carries datagrams.
#pragma once

#include "core/platform/platform.h"
#include "radio/remote/protocol.h"

namespace fieldmesh::radio {

/// Tolerates datagram loss and a remote radio that starts late or restarts. Every request gets
/// exactly one result, which is kChannelBusy if that radio is unreachable or has lost the request.
class RadioClient : public Radio {
 public:
  void configure_listening(const ListenSettings& settings) override;
  void start_transmit(const TransmitRequest& request) override;
  void cancel_transmit() override;

  /// See Medium::set_promiscuous().
  void set_promiscuous(bool is_promiscuous);
  /// True while the remote radio answers.
  bool is_connected() const { return state_.attachment_id != 0; }
  bool has_request() const { return has_request_; }

 protected:
  /// `clock` is the node's boot clock.
  RadioClient(NodeId node_id, Clock& clock) : clock_(clock), state_{.node_id = node_id} {}
  ~RadioClient() = default;

  // ---- Called by the link ----

  /// Precedes every other call.
  void start_session();
  void apply_datagram(ByteView datagram);
  /// Follows the apply_datagram() calls for the datagrams that were waiting together.
  void finish_batch();
  /// The instant of the latest set_timer() has come.
  void poll_radio();
  /// Polls at the retransmission interval until the radio answers again.
  void handle_link_failure();

  // ---- Implemented by the link ----

  /// A failure to send is a lost datagram.
  virtual void send_datagram(const Datagram& datagram) = 0;
  /// Replaces the deadline.
  virtual void set_timer(Instant deadline) = 0;
  /// Returns a random, nonzero id.
  virtual std::uint64_t generate_session_id() = 0;
  /// Precedes each poll. `is_radio_lost` is true once for each 7 s without an answer.
  virtual void maintain_link(bool /*is_radio_lost*/) {}
  /// Reports each MediumMessage::delay_us.
  virtual void record_delay(Duration /*delay*/) {}
  /// These two may call the methods of Radio, which never call them.
  virtual void deliver_frame(const QueuedFrame& frame) = 0;
  virtual void deliver_result(const TransmitResult& result) = 0;

 private:
  void change_attachment(std::uint64_t attachment_id);
  void finish_request(const TransmitResult& result);
  void deliver_frames(const MediumMessage& message);
  void record_change();
  void publish_change();
  void send_state(bool needs_reply);
  void schedule_poll();
  Duration get_poll_interval() const;

  Clock& clock_;
  NodeMessage state_;
  Instant poll_time_ = kNever;
  /// The first message that carries all of the current state, and the last that the radio has.
  std::uint64_t changed_sequence_ = 0;
  std::uint64_t acknowledged_sequence_ = 0;
  std::uint64_t polled_sequence_ = 0;
  /// The first message that carries the current attachment id.
  std::uint64_t attached_sequence_ = 0;
  Duration retransmit_interval_ = kRetransmitInterval;
  int unanswered_count_ = 0;
  bool has_request_ = false;
  bool is_in_batch_ = false;
  bool has_unsent_state_ = false;
};

}  // namespace fieldmesh::radio
