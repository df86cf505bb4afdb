// Runs the co-processor between a scripted node and a scripted radio, in virtual time. It prints
// `case NAME FAILURE_COUNT` for test_coprocessor.py.

#include "firmware/coprocessor.h"

#include <memory>
#include <vector>

#include "firmware/mps2/devices.h"
#include "firmware/mps2/startup.h"
#include "scripted_radio.h"

namespace fieldmesh::test {
namespace {

constexpr NodeId kOwnId{2};
constexpr NodeId kPeerId{3};
/// The node has started this much earlier than the board. It is no multiple of a schedule.
constexpr Duration kNodeOffset = 1h + 7ms;

class LoopbackPort final : public firmware::SerialPort {
 public:
  LoopbackPort(std::vector<std::uint8_t>& input, std::vector<std::uint8_t>& output)
      : input_(input), output_(output) {}

  std::size_t read_bytes(MutableByteView output) override {
    const std::size_t count = std::min(output.size(), input_.size());
    std::copy_n(input_.data(), count, output.data());
    input_.erase(input_.begin(), input_.begin() + static_cast<std::ptrdiff_t>(count));
    return count;
  }
  void write_bytes(ByteView bytes) override {
    output_.insert(output_.end(), bytes.begin(), bytes.end());
  }

 private:
  std::vector<std::uint8_t>& input_;
  std::vector<std::uint8_t>& output_;
};

/// A co-processor whose node has attached and listens continuously.
class Testbed final : private firmware::CoprocessorBoard, private Clock {
 public:
  Testbed() {
    driver.handle_interrupt = [this] { radio_.handle_interrupt(); };
    driver.handle_transmission = [this](const Signal& signal) {
      sent_signals.push_back(signal);
      if (respond) respond(signal);
    };
    start_session(1);
  }

  Instant to_node_time(RadioInstant time) const { return driver.to_node_time(time) + kNodeOffset; }
  void start_session(std::uint64_t session_id) {
    state = {.node_id = kOwnId, .session_id = session_id, .settings = ListenSettings{kOwnId}};
    while (reply.session_id != session_id) send_state();
    state.attachment_id = reply.attachment_id;
    send_state();
  }
  void send_state() {
    ++state.sequence;
    state.sent_at = to_node_time(driver.get_time());
    node_link_.send_datagram(radio::encode_message(state));
    run_for(1ms);
  }
  void run_for(Duration duration) {
    for (const RadioInstant end_time = driver.get_time() + duration;
         driver.get_time() < end_time;) {
      Instant deadline;
      while ((deadline = coprocessor_.run_step()) <= get_time()) continue;
      while (const auto datagram = node_link_.receive_datagram()) {
        reply = *radio::parse_medium_message(*datagram);
        ++reply_count;
      }
      driver.run_until(
          std::min({end_time, driver.get_next_event_time(), driver.to_radio_time(deadline)}));
    }
  }
  /// Returns true if the radio acknowledges a frame of the peer that starts now.
  bool is_frame_acknowledged() {
    const std::size_t sent_count = sent_signals.size();
    driver.add_signal({driver.get_time(), kControlChannel,
                       encode_frame_header({FrameType::kPacket, kPeerId, kOwnId})});
    run_for(1ms);
    return sent_signals.size() > sent_count;
  }
  void start_request(std::optional<PeriodicSchedule> start) {
    state.request = {.destination = kPeerId,
                     .channel = 5,
                     .start = start,
                     .backoff_slot_count = 1,
                     .strobe_duration = 1s};
    state.request->frames.push_back(encode_frame_header({FrameType::kPacket, kOwnId, kPeerId}));
    ++state.request_id;
    send_state();
  }

  ScriptedRadio driver{kGfsk2m, {}};
  std::vector<Signal> sent_signals;
  std::function<void(const Signal&)> respond;
  radio::NodeMessage state;
  radio::MediumMessage reply;
  int reply_count = 0;

 private:
  Instant get_time() override { return driver.to_node_time(driver.get_time()); }
  Clock& get_clock() override { return *this; }
  Entropy& get_entropy() override { return entropy_; }
  firmware::SerialPort& get_serial_port() override { return board_port_; }
  void sleep_until(Instant /*deadline*/) override {}

  mps2::HostEntropy entropy_;
  std::vector<std::uint8_t> node_output_;
  std::vector<std::uint8_t> board_output_;
  LoopbackPort node_port_{board_output_, node_output_};
  LoopbackPort board_port_{node_output_, board_output_};
  firmware::SerialLink node_link_{node_port_};
  firmware::MacRadio radio_{driver, kGfsk2m};
  firmware::Coprocessor coprocessor_{*this, radio_};
};

bool test_request_uses_node_clock(Testbed& testbed) {
  constexpr Duration kCountdown = 5ms;
  RadioInstant answer_end;
  testbed.respond = [&](const Signal& signal) {
    const std::uint16_t token = mac::read_token(signal.bytes);
    const bool is_strobe = signal.channel == kControlChannel;
    const Signal answer{testbed.driver.get_end_time(signal) + kGfsk2m.turnaround, signal.channel,
                        FrameBuffer(is_strobe ? mac::encode_phase_ack(kCountdown, {}, token)
                                              : mac::encode_answer(FrameType::kLinkAck, token))};
    if (is_strobe) answer_end = testbed.driver.get_end_time(answer);
    testbed.driver.add_signal(answer);
  };
  const Instant start = testbed.to_node_time(testbed.driver.get_time()) + 20ms;
  testbed.start_request(PeriodicSchedule{start, 100ms});
  testbed.run_for(200ms);
  const TransmitResult& result = testbed.reply.result;
  return testbed.reply.finished_request_id == 1 && result.status == TransmitStatus::kSent &&
         testbed.to_node_time(testbed.sent_signals[0].start_time) == start + kGfsk2m.turnaround &&
         result.answered_at == start + kGfsk2m.turnaround && result.receiver &&
         result.receiver->sampled_at == testbed.to_node_time(answer_end) + kCountdown;
}

bool test_listening_uses_node_clock(Testbed& testbed) {
  const Instant now = testbed.to_node_time(testbed.driver.get_time());
  testbed.state.settings->continuous_until = now + 10ms;
  testbed.send_state();
  if (!testbed.is_frame_acknowledged() || testbed.reply.frames[0].received_at != now + 1ms) {
    return false;
  }
  testbed.run_for(10ms);
  return !testbed.is_frame_acknowledged();
}

bool test_repeats_frame_until_confirmed(Testbed& testbed) {
  testbed.reply_count = 0;
  testbed.is_frame_acknowledged();
  testbed.run_for(radio::kRetransmitInterval);
  const bool is_repeated = testbed.reply_count == 2 && testbed.reply.frames.size() == 1;
  testbed.state.received_frame_count = 1;
  testbed.send_state();
  testbed.run_for(1s);
  return is_repeated && testbed.reply_count == 2;
}

bool test_stops_listening_without_node(Testbed& testbed) {
  testbed.run_for(radio::kNodeTimeout - 10ms);
  const bool was_listening = testbed.is_frame_acknowledged();
  testbed.run_for(10ms);
  return was_listening && !testbed.is_frame_acknowledged();
}

bool test_new_session_inherits_nothing(Testbed& testbed) {
  testbed.is_frame_acknowledged();
  testbed.start_request({});
  const RadioInstant restart_time = testbed.driver.get_time();
  testbed.start_session(2);
  if (testbed.driver.get_time() > restart_time + 10ms) return false;
  const std::size_t sent_count = testbed.sent_signals.size();
  testbed.run_for(2s);
  return testbed.sent_signals.size() == sent_count && testbed.reply.frames.empty() &&
         testbed.reply.finished_request_id == 0 && testbed.is_frame_acknowledged();
}

void run_case(const char* name, bool (*test)(Testbed&)) {
  mps2::print_line("case", name, test(*std::make_unique<Testbed>()) ? 0 : 1);
}

}  // namespace
}  // namespace fieldmesh::test

int fieldmesh::mps2::run_program() {
  using namespace test;
  run_case("request_uses_node_clock", test_request_uses_node_clock);
  run_case("listening_uses_node_clock", test_listening_uses_node_clock);
  run_case("repeats_frame_until_confirmed", test_repeats_frame_until_confirmed);
  run_case("stops_listening_without_node", test_stops_listening_without_node);
  run_case("new_session_inherits_nothing", test_new_session_inherits_nothing);
  return 0;
}
