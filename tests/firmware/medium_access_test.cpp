// Runs the firmware's radio interrupt against a scripted peer, on every profile and with every
// timing error of the model. test_medium_access.py checks the output:
//
//   case NAME FAILURE_COUNT RUN_COUNT
//   interrupt NAME INSTRUCTION_COUNT NANOSECONDS
//   turnaround NANOSECONDS

#include <vector>

#include "core/wire/codec.h"
#include "firmware/mac_radio.h"
#include "firmware/mps2/semihosting.h"
#include "firmware/mps2/startup.h"
#include "scripted_radio.h"

namespace fieldmesh::test {
namespace {

constexpr NodeId kOwnId{2};
constexpr NodeId kPeerId{3};
constexpr std::uint8_t kDataChannel = 5;
/// Over the model's range of 268 m, rounded up.
constexpr Duration kPropagationTime = 1us;

FrameBuffer make_frame(FrameType type, NodeId source, NodeId destination, std::uint8_t fill,
                       std::size_t size = kMaxFrameBytes) {
  FrameBuffer frame = encode_frame_header({type, source, destination});
  while (frame.size() < size) frame.push_back(fill);
  return frame;
}

FrameType get_type(const Signal& signal) { return FrameType{signal.bytes[0]}; }

/// The image's radio, which listens continuously, and what it has sent.
struct Testbed {
  Testbed(const RadioProfile& radio_profile, TimingErrors errors)
      : profile(radio_profile), driver(profile, errors) {
    driver.handle_interrupt = firmware::handle_radio_interrupt;
    driver.handle_transmission = [this](const Signal& signal) {
      sent_signals.push_back(signal);
      if (respond) respond(signal);
    };
    radio.configure_listening(settings);
    run_for(1ms);
  }

  void run_for(Duration duration) { driver.run_until(driver.get_time() + duration); }
  /// The peer sends `bytes` one turnaround and `delay` after it has heard the end of `signal`.
  void add_response(const Signal& signal, std::uint8_t channel, ByteView bytes,
                    Duration delay = {}) {
    driver.add_signal(
        {driver.get_end_time(signal) + 2 * kPropagationTime + profile.turnaround + delay, channel,
         FrameBuffer(bytes)});
  }
  void add_answer(const Signal& signal, Duration delay = {}) {
    const std::uint16_t token = mac::read_token(signal.bytes);
    add_response(signal, signal.channel,
                 get_type(signal) == FrameType::kStrobe
                     ? mac::encode_phase_ack(5ms, {}, token)
                     : mac::encode_answer(FrameType::kLinkAck, token),
                 delay);
  }
  /// Sends two full frames to the peer, on kDataChannel.
  std::optional<TransmitResult> send_burst(std::optional<PeriodicSchedule> start = {}) {
    TransmitRequest request{.destination = kPeerId,
                            .channel = kDataChannel,
                            .start = start,
                            .strobe_duration = 5ms,
                            .has_short_gaps = true};
    for (const std::uint8_t fill : Bytes<2>{1, 2}) {
      request.frames.push_back(make_frame(FrameType::kPacket, kOwnId, kPeerId, fill));
    }
    radio.start_transmit(request);
    run_for(200ms);
    return radio.pop_result();
  }
  /// Empties the receive queue, and returns true if it had exactly `expected_frames`.
  bool has_received(const std::vector<FrameBuffer>& expected_frames) {
    std::vector<FrameBuffer> frames;
    while (const auto frame = radio.pop_frame()) frames.push_back(frame->bytes);
    return std::ranges::equal(frames, expected_frames, std::ranges::equal);
  }

  const RadioProfile& profile;
  ScriptedRadio driver;
  firmware::MacRadio& radio = *firmware::create_mac_radio(driver, profile);
  ListenSettings settings{.address = kOwnId,
                          .samples = {Instant{}, 25ms},
                          .sample_window = profile.get_sample_window(),
                          .base_interval = 25ms,
                          .detect_tones_from = Instant{}};
  std::vector<Signal> sent_signals;
  std::function<void(const Signal&)> respond;
};

bool is_burst_sent(const std::optional<TransmitResult>& result, int transmission_count) {
  return result && result->status == TransmitStatus::kSent && result->acknowledged_count == 2 &&
         result->transmission_count == transmission_count && result->receiver;
}

bool test_sends_burst(Testbed& testbed) {
  testbed.respond = [&](const Signal& signal) { testbed.add_answer(signal); };
  return is_burst_sent(testbed.send_burst(), 2) && testbed.sent_signals.size() == 3;
}

bool test_repeats_strobe_and_frame(Testbed& testbed) {
  // The first strobe and the first frame get no answer.
  testbed.respond = [&](const Signal& signal) {
    const std::size_t sent_count = testbed.sent_signals.size();
    if (sent_count != 1 && sent_count != 3) testbed.add_answer(signal);
  };
  return is_burst_sent(testbed.send_burst(), 3) && testbed.sent_signals.size() == 5;
}

bool test_ignores_answer_outside_guard_time(Testbed& testbed) {
  testbed.respond = [&](const Signal& signal) { testbed.add_answer(signal, 2 * kGuardTime); };
  const std::optional<TransmitResult> result = testbed.send_burst();
  return result && result->status == TransmitStatus::kNoAcknowledgement &&
         result->transmission_count == 0;
}

bool test_wakes_for_scheduled_request(Testbed& testbed) {
  testbed.settings.continuous_until = Instant{};
  testbed.radio.configure_listening(testbed.settings);
  testbed.respond = [&](const Signal& signal) { testbed.add_answer(signal); };
  const PeriodicSchedule start{Instant{20ms}, 25ms};
  if (!is_burst_sent(testbed.send_burst(start), 2)) return false;
  const Duration backoff = testbed.driver.to_node_time(testbed.sent_signals[0].start_time) -
                           testbed.profile.turnaround - start.anchor;
  return backoff >= 0us && backoff % testbed.profile.backoff_slot == 0us;
}

bool test_receives_burst_with_repetition(Testbed& testbed) {
  const std::vector frames{make_frame(FrameType::kPacket, kPeerId, kOwnId, 1),
                           make_frame(FrameType::kPacket, kPeerId, kOwnId, 2)};
  // The peer misses the first acknowledgement, and repeats that frame after a guard time.
  const std::array frame_indexes{0, 0, 1};
  testbed.respond = [&](const Signal& answer) {
    const std::size_t index = testbed.sent_signals.size() - 1;
    if (index == frame_indexes.size()) return;
    testbed.add_response(answer, kDataChannel, frames[frame_indexes[index]],
                         index == 1 ? kGuardTime : 0us);
  };
  const auto strobe = mac::encode_strobe({.destination = kOwnId, .channel = kDataChannel}, 2, 0);
  testbed.driver.add_signal({RadioInstant{2ms}, kControlChannel, FrameBuffer(strobe)});
  testbed.run_for(100ms);
  const std::vector<Signal>& answers = testbed.sent_signals;
  return answers.size() == 4 && get_type(answers[0]) == FrameType::kPhaseAck &&
         mac::read_token(answers[3].bytes) == mac::read_token(frames[1]) &&
         testbed.has_received(frames);
}

bool test_full_queue_acknowledges_nothing(Testbed& testbed) {
  std::vector<FrameBuffer> frames;
  for (std::uint8_t fill = 0; fill <= kReceiveQueueCapacity; ++fill) {
    frames.push_back(make_frame(FrameType::kPacket, kPeerId, kOwnId, fill, /*size=*/16));
    testbed.driver.add_signal({testbed.driver.get_time(), kControlChannel, frames.back()});
    testbed.run_for(20ms);
  }
  frames.pop_back();
  return testbed.sent_signals.size() == kReceiveQueueCapacity && testbed.has_received(frames);
}

bool test_wakes_for_announced_broadcast(Testbed& testbed) {
  testbed.settings.continuous_until = Instant{5ms};
  testbed.radio.configure_listening(testbed.settings);
  constexpr Duration kCountdown = 25ms;
  const Signal strobe{RadioInstant{2ms}, kControlChannel,
                      FrameBuffer(mac::encode_broadcast_strobe(kDataChannel, kCountdown))};
  const FrameBuffer beacon = make_frame(FrameType::kBeacon, kPeerId, kNoNode, 1);
  testbed.driver.add_signal(strobe);
  testbed.driver.add_signal(
      {testbed.driver.get_end_time(strobe) + kCountdown, kDataChannel, beacon});
  testbed.run_for(100ms);
  return testbed.has_received({beacon});
}

/// Overlapping senders keep the control channel busy, and only their short frames are decodable.
bool test_finds_wake_frame_by_tone(Testbed& testbed) {
  const FrameBuffer tone = make_frame(FrameType::kWake, kPeerId, kNoNode, 1);
  const FrameBuffer wake_frame(ByteView(tone).first(kWakeFrameBytes - kChecksumBytes));
  const Duration interval = testbed.profile.get_airtime(kMaxAirFrameBytes) * 9 / 10;
  for (int index = 0; index < 5; ++index) {
    const RadioInstant start_time{2ms + index * interval};
    testbed.driver.add_signal({start_time, kControlChannel, tone, /*is_decodable=*/false});
    if (index == 2) testbed.driver.add_signal({start_time, kWakeChannel, wake_frame});
  }
  testbed.run_for(100ms);
  return testbed.has_received({wake_frame});
}

bool test_sends_broadcast_at_end_of_countdown(Testbed& testbed) {
  TransmitRequest request{.channel = kDataChannel, .strobe_duration = 25ms, .has_short_gaps = true};
  request.frames.push_back(make_frame(FrameType::kBeacon, kOwnId, kNoNode, 1));
  testbed.radio.start_transmit(request);
  testbed.run_for(100ms);
  const std::optional<TransmitResult> result = testbed.radio.pop_result();
  if (!result || result->status != TransmitStatus::kSent || testbed.sent_signals.size() < 10)
    return false;
  const Signal& beacon = testbed.sent_signals.back();
  return std::all_of(
      testbed.sent_signals.begin(), testbed.sent_signals.end() - 1, [&](const Signal& strobe) {
        return testbed.driver.get_end_time(strobe) + mac::parse_air_frame(strobe.bytes).countdown ==
               beacon.start_time;
      });
}

void run_case(const char* name, bool (*test)(Testbed&), InterruptTimes& longest) {
  int failure_count = 0;
  int run_count = 0;
  for (const RadioProfile& profile : {kGfsk2m, kGfsk1m, kOqpsk250k}) {
    for (Duration error = -kMaxReceptionError; error <= kMaxReceptionError; ++error) {
      for (const Duration timer_error : {0us, kSleepTimerTick}) {
        Testbed testbed(profile, {error, timer_error});
        ++run_count;
        if (!test(testbed)) {
          ++failure_count;
          mps2::print_line("failure", name, "bits_per_second", profile.bits_per_second,
                           "reception_error_us", error.count(), "sleep_timer_error_us",
                           timer_error.count());
        }
        const InterruptTimes& times = testbed.driver.get_interrupt_times();
        longest = {std::max(longest.frame_to_send, times.frame_to_send),
                   std::max(longest.timer_to_send, times.timer_to_send),
                   std::max(longest.masked, times.masked)};
      }
    }
  }
  mps2::print_line("case", name, failure_count, run_count);
}

void report_interrupt_time(const char* name, mps2::Ticks ticks) {
  const std::int64_t instruction_count = to_instruction_count(ticks);
  mps2::print_line(
      "interrupt", name, instruction_count,
      to_processor_time(instruction_count, kInterruptCyclesPer100Instructions).count());
}

}  // namespace
}  // namespace fieldmesh::test

int fieldmesh::mps2::run_program() {
  using namespace test;
  InterruptTimes longest;
  run_case("sends_burst", test_sends_burst, longest);
  run_case("repeats_strobe_and_frame", test_repeats_strobe_and_frame, longest);
  run_case("ignores_answer_outside_guard_time", test_ignores_answer_outside_guard_time, longest);
  run_case("wakes_for_scheduled_request", test_wakes_for_scheduled_request, longest);
  run_case("receives_burst_with_repetition", test_receives_burst_with_repetition, longest);
  run_case("full_queue_acknowledges_nothing", test_full_queue_acknowledges_nothing, longest);
  run_case("wakes_for_announced_broadcast", test_wakes_for_announced_broadcast, longest);
  run_case("finds_wake_frame_by_tone", test_finds_wake_frame_by_tone, longest);
  run_case("sends_broadcast_at_end_of_countdown", test_sends_broadcast_at_end_of_countdown,
           longest);
  report_interrupt_time("frame_to_send", longest.frame_to_send);
  report_interrupt_time("timer_to_send", longest.timer_to_send);
  report_interrupt_time("masked", longest.masked);
  print_line("turnaround", std::chrono::nanoseconds{kGfsk2m.turnaround}.count());
  return 0;
}
