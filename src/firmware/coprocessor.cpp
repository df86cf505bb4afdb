#include "firmware/coprocessor.h"

#include "firmware/random_id.h"
#include "firmware/static_instance.h"

namespace fieldmesh::firmware {

Instant Coprocessor::run_step() {
  const Instant now = board_.get_clock().get_time();
  bool is_reply_due = false;
  if (const std::optional<TransmitResult> result = radio_.pop_result()) {
    has_request_ = false;
    if (session_) session_->finish_request(*result);
    is_reply_due = true;
  }
  const std::optional<ByteView> datagram = link_.receive_datagram();
  if (const auto message = datagram ? radio::parse_node_message(*datagram) : std::nullopt) {
    is_reply_due |= apply_message(*message, now);
  }
  if (session_ && now >= session_end_time_) end_session();
  if (!session_) return datagram ? now : kNever;

  if (session_->has_unconfirmed_frames() && now >= retransmit_time_) {
    session_->rewind_frames();
  }
  if (is_reply_due || session_->has_unsent_frames()) send_reply(now);
  if (datagram || session_->has_unsent_frames()) return now;
  return session_->has_unconfirmed_frames() ? retransmit_time_ : session_end_time_;
}

bool Coprocessor::apply_message(const radio::NodeMessage& message, Instant now) {
  if (session_ && session_->get_session_id() != message.session_id) end_session();
  if (!session_) {
    if (has_request_) return false;  // The node repeats its message.
    while (radio_.pop_frame()) continue;
    session_.emplace(*this, message, generate_random_id(board_.get_entropy()));
  }
  session_end_time_ = now + radio::kNodeTimeout;
  return session_->apply_message(message);
}

/// A radio without a node must not acknowledge frames.
void Coprocessor::end_session() {
  session_.reset();
  radio_.cancel_transmit();
  radio_.configure_listening({.continuous_until = Instant::min()});
}

void Coprocessor::send_reply(Instant now) {
  if (!session_->has_unconfirmed_frames()) retransmit_time_ = now + radio::kRetransmitInterval;
  link_.send_datagram(session_->encode_reply());
}

Coprocessor::Session::Session(Coprocessor& coprocessor, const radio::NodeMessage& first_message,
                              std::uint64_t attachment_id)
    : RadioServer(first_message, attachment_id),
      coprocessor_(coprocessor),
      offset_(first_message.sent_at - coprocessor.board_.get_clock().get_time()) {}

void Coprocessor::Session::finish_request(TransmitResult result) {
  if (result.answered_at) *result.answered_at += offset_;
  if (result.receiver) result.receiver->sampled_at += offset_;
  set_result(result);
}

Instant Coprocessor::Session::get_node_time() const {
  return coprocessor_.board_.get_clock().get_time() + offset_;
}

std::size_t Coprocessor::Session::get_frame_count() const {
  return coprocessor_.radio_.get_frames().get_frame_count();
}

QueuedFrame Coprocessor::Session::get_frame(std::size_t index) const {
  QueuedFrame frame = coprocessor_.radio_.get_frames().get_frame(index);
  frame.received_at += offset_;
  return frame;
}

void Coprocessor::Session::remove_frame() {
  coprocessor_.radio_.get_frames().remove_frame();
  coprocessor_.retransmit_time_ =
      coprocessor_.board_.get_clock().get_time() + radio::kRetransmitInterval;
}

// The protocol bounds each time, so no conversion overflows.

void Coprocessor::Session::configure_listening(const ListenSettings& settings) {
  ListenSettings board_settings = settings;
  board_settings.continuous_until -= offset_;
  board_settings.samples.anchor -= offset_;
  board_settings.detect_tones_from -= offset_;
  coprocessor_.radio_.configure_listening(board_settings);
}

void Coprocessor::Session::start_transmit(const TransmitRequest& request) {
  TransmitRequest board_request = request;
  if (board_request.start) board_request.start->anchor -= offset_;
  coprocessor_.has_request_ = true;
  coprocessor_.radio_.start_transmit(board_request);
}

void Coprocessor::Session::cancel_transmit() { coprocessor_.radio_.cancel_transmit(); }

void run_coprocessor(CoprocessorBoard& board, MacRadio& radio) {
  auto& coprocessor = create_static_instance<Coprocessor>(board, radio);
  while (true) board.sleep_until(coprocessor.run_step());
}

}  // namespace fieldmesh::firmware
