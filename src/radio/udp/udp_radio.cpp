#include "radio/udp/udp_radio.h"

#include <spdlog/spdlog.h>

#include "radio/medium.h"
#include "radio/udp/endpoint.h"
#include "radio/udp/timed_socket.h"

namespace fieldmesh::radio {
namespace {

constexpr Duration kConnectInterval = 250ms;
/// The medium is lost after this many unanswered polls, or 7 s. A count is used instead of a
/// deadline so that a pause of this process does not look like a failure of the medium.
constexpr int kMaxUnansweredCount = 20;

}  // namespace

class UdpRadio::Client final : private TimedSocket::Handler {
 public:
  Client(asio::io_context& io_context, const TimedSocket::Endpoint& medium_endpoint, NodeId node_id,
         Clock& clock, Handlers handlers)
      : socket_({io_context, medium_endpoint.protocol()}, *this),
        is_socket_connected_(socket_.connect_socket(medium_endpoint)),
        medium_endpoint_(medium_endpoint),
        clock_(clock),
        handlers_(std::move(handlers)),
        state_{.node_id = node_id, .session_id = generate_id()} {
    publish_change();
  }

  bool is_connected() const { return state_.attachment_id != 0; }

  void configure_listening(const ListenSettings& settings) {
    if (std::exchange(state_.settings, settings) == settings) return;
    // The handlers of one batch often change the settings several times, and then transmit.
    if (is_in_batch_) return record_change();
    publish_change();
  }

  void start_transmit(const TransmitRequest& request) {
    check_request(request, has_request_);
    has_request_ = true;
    ++state_.request_id;
    state_.request = request;
    state_.is_cancelled = false;
    publish_change();
  }

  void cancel_transmit() {
    if (has_request_ && !std::exchange(state_.is_cancelled, true)) publish_change();
  }

  void set_promiscuous(bool is_promiscuous) {
    if (std::exchange(state_.is_promiscuous, is_promiscuous) != is_promiscuous) publish_change();
  }

 private:
  void handle_datagram(ByteView datagram, const TimedSocket::Endpoint& /*source*/) override {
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
    if (acknowledged_sequence_ >= changed_sequence_) state_.request.reset();
    if (message->finished_request_id == state_.request_id) finish_request(message->result);
    deliver_frames(*message);
  }

  void handle_batch_end() override {
    is_in_batch_ = false;
    if (has_unsent_state_) send_state(false);
    // A poll wakes this process twice, and a medium that has just answered needs none.
    if (unanswered_count_ == 0 && !has_request_) socket_.set_timer(sent_at_ + get_poll_interval());
  }

  void handle_timer() override {
    const bool is_medium_lost = ++unanswered_count_ > kMaxUnansweredCount;
    if (is_medium_lost) unanswered_count_ = 0;
    // Connecting fixes the local address, which the host may not have yet, or may since have lost.
    if (is_medium_lost || !is_socket_connected_)
      is_socket_connected_ = socket_.connect_socket(medium_endpoint_);
    if (is_medium_lost && is_connected()) {
      spdlog::warn("the medium at {} does not answer; reconnecting",
                   format_endpoint(medium_endpoint_));
      // A new session makes a medium that is only slow discard the request that fails here.
      state_.session_id = generate_id();
      return change_attachment(0);
    }
    if (!is_connected()) finish_request({.status = TransmitStatus::kChannelBusy});
    if (acknowledged_sequence_ < polled_sequence_) {
      retransmit_interval_ = std::min(2 * retransmit_interval_, kMaxRetransmitInterval);
    }
    send_state(true);
    polled_sequence_ = state_.sequence;
  }

  void change_attachment(std::uint64_t attachment_id) {
    const bool was_connected = std::exchange(state_.attachment_id, attachment_id) != 0;
    state_.received_frame_count = 0;
    attached_sequence_ = state_.sequence + 1;
    // The previous attachment may have sent the frames, so the request must not run again.
    if (was_connected) finish_request({.status = TransmitStatus::kChannelBusy});
    publish_change();
  }

  void finish_request(const TransmitResult& result) {
    if (!std::exchange(has_request_, false)) return;
    state_.request.reset();
    handlers_.handle_transmit_result(result);
  }

  void deliver_frames(const MediumMessage& message) {
    has_unsent_state_ |= !message.frames.empty();
    std::uint64_t frame_index = message.first_frame_index;
    for (const QueuedFrame& frame : message.frames) {
      if (frame_index++ != state_.received_frame_count) continue;
      ++state_.received_frame_count;
      has_unsent_state_ = true;
      handlers_.handle_frame(frame.get_view());
    }
  }

  void record_change() {
    changed_sequence_ = state_.sequence + 1;
    has_unsent_state_ = true;
  }

  void publish_change() {
    record_change();
    send_state(false);
  }

  void send_state(bool needs_reply) {
    has_unsent_state_ = false;
    ++state_.sequence;
    state_.sent_at = clock_.get_time();
    state_.needs_reply = needs_reply;
    socket_.send_datagram(encode_message(state_), medium_endpoint_);
    sent_at_ = TimedSocket::HostClock::now();
    socket_.request_timer(sent_at_ + get_poll_interval());
  }

  Duration get_poll_interval() const {
    if (!is_connected()) return kConnectInterval;
    const bool is_waiting =
        has_request_ || acknowledged_sequence_ < changed_sequence_ || unanswered_count_ > 1;
    return is_waiting ? retransmit_interval_ : kHeartbeatInterval;
  }

  TimedSocket socket_;
  bool is_socket_connected_;
  TimedSocket::Endpoint medium_endpoint_;
  Clock& clock_;
  Handlers handlers_;
  NodeMessage state_;
  TimedSocket::HostClock::time_point sent_at_;
  /// The first message that carries all of the current state, and the last that the medium has.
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

UdpRadio::UdpRadio(asio::io_context& io_context, const asio::ip::udp::endpoint& medium_endpoint,
                   NodeId node_id, Clock& clock, Handlers handlers)
    : client_(std::make_unique<Client>(io_context, medium_endpoint, node_id, clock,
                                       std::move(handlers))) {}

UdpRadio::~UdpRadio() = default;

void UdpRadio::configure_listening(const ListenSettings& settings) {
  client_->configure_listening(settings);
}

void UdpRadio::start_transmit(const TransmitRequest& request) { client_->start_transmit(request); }

void UdpRadio::cancel_transmit() { client_->cancel_transmit(); }

void UdpRadio::set_promiscuous(bool is_promiscuous) { client_->set_promiscuous(is_promiscuous); }

bool UdpRadio::is_connected() const { return client_->is_connected(); }

}  // namespace fieldmesh::radio
