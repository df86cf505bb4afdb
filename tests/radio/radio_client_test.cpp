#include "radio/remote/radio_client.h"

#include <gtest/gtest.h>

namespace fieldmesh::radio {
namespace {

struct ManualClock final : Clock {
  Instant get_time() override { return time; }

  Instant time{};
};

class ScriptedLink final : public RadioClient {
 public:
  explicit ScriptedLink(Clock& clock) : RadioClient(NodeId{1}, clock) { start_session(); }

  using RadioClient::handle_link_failure;
  using RadioClient::poll_radio;

  void answer_last_message() {
    MediumMessage reply;
    reply.session_id = kSessionId;
    reply.attachment_id = 1;
    reply.acknowledged_sequence = sent_count_;
    apply_datagram(encode_message(reply));
    finish_batch();
  }
  Instant get_poll_time() const { return poll_time_; }

 private:
  static constexpr std::uint64_t kSessionId = 7;

  void send_datagram(const Datagram& /*datagram*/) override { ++sent_count_; }
  void set_timer(Instant deadline) override { poll_time_ = deadline; }
  std::uint64_t generate_session_id() override { return kSessionId; }
  void deliver_frame(const QueuedFrame& /*frame*/) override {}
  void deliver_result(const TransmitResult& /*result*/) override {}

  std::uint64_t sent_count_ = 0;
  Instant poll_time_{};
};

TEST(RadioClientTest, IdleClientPollsAtTheRetransmissionIntervalAfterALinkFailure) {
  ManualClock clock;
  ScriptedLink link(clock);
  link.answer_last_message();
  link.answer_last_message();
  ASSERT_EQ(link.get_poll_time() - clock.time, kHeartbeatInterval);

  link.handle_link_failure();
  for (int poll_index = 0; poll_index < 30; ++poll_index) {
    ASSERT_LE(link.get_poll_time() - clock.time, kMaxRetransmitInterval) << poll_index;
    clock.time = link.get_poll_time();
    link.poll_radio();
  }
}

}  // namespace
}  // namespace fieldmesh::radio
