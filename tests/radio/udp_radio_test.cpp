// UdpRadio against a medium whose every reply the test writes.
#include "radio/udp/udp_radio.h"

#include <gtest/gtest.h>

#include "radio/test_frames.h"
#include "radio/udp/timed_socket.h"

namespace fieldmesh::radio {
namespace {

class UdpRadioTest : public testing::Test, private TimedSocket::Handler, private Clock {
 protected:
  /// Returns the first message of the node that carries `attachment_id` and the latest request.
  NodeMessage wait_for_message(std::uint64_t attachment_id, std::uint64_t request_id = 0) {
    const auto deadline = TimedSocket::HostClock::now() + 60s;
    while (!message_ || message_->attachment_id != attachment_id ||
           message_->request_id != request_id) {
      if (TimedSocket::HostClock::now() > deadline) throw std::runtime_error("no message in 60 s");
      io_context_.run_one_for(5ms);
    }
    return *message_;
  }
  void send_reply(const NodeMessage& message, std::uint64_t attachment_id) {
    socket_.send_datagram(
        encode_message(MediumMessage{.session_id = message.session_id,
                                     .attachment_id = attachment_id,
                                     .acknowledged_sequence = message.sequence,
                                     .finished_request_id = message.request_id,
                                     .result = {.status = TransmitStatus::kSent}}),
        node_endpoint_);
  }
  TransmitStatus wait_for_result() {
    while (!result_) io_context_.run_one();  // The radio fails a request after 7 s of silence.
    return result_->status;
  }
  Radio& get_radio() { return radio_; }

 private:
  void handle_datagram(ByteView datagram, const TimedSocket::Endpoint& source) override {
    message_ = parse_node_message(datagram);
    node_endpoint_ = source;
  }
  void handle_timer() override {}
  Instant get_time() override { return {}; }

  asio::io_context io_context_;
  TimedSocket socket_{{io_context_, {asio::ip::address_v4::loopback(), 0}}, *this};
  TimedSocket::Endpoint node_endpoint_;
  std::optional<NodeMessage> message_;
  std::optional<TransmitResult> result_;
  UdpRadio radio_{
      io_context_,
      socket_.get_endpoint(),
      get_address(0),
      *this,
      {[](const ReceivedFrame&) {}, [this](const TransmitResult& result) { result_ = result; }}};
};

TEST_F(UdpRadioTest, LateReplyOfThePreviousAttachmentDoesNotFailARequest) {
  send_reply(wait_for_message(0), 1);
  const NodeMessage duplicated_message = wait_for_message(1);
  send_reply(duplicated_message, 2);
  wait_for_message(2);
  get_radio().start_transmit(make_unicast(0, 1));
  const NodeMessage request_message = wait_for_message(2, 1);

  send_reply(duplicated_message, 1);
  send_reply(request_message, 2);

  EXPECT_EQ(wait_for_result(), TransmitStatus::kSent);
}

}  // namespace
}  // namespace fieldmesh::radio
