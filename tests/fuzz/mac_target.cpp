// Medium access of two sampling radios, beside a third that transmits arbitrary frames.
//
// An input is a list of steps: delay 1, channel 1, size 1, frame. A step without a frame starts a
// request of radio 0 instead.
#include "core/mac/air_frame.h"
#include "fuzz/fuzz_target.h"
#include "radio/test_field.h"

namespace fieldmesh::fuzz {
namespace {

using namespace radio;

constexpr int kMaxAirStepCount = 40;
constexpr NodeIndex kRawSender = 2;

void run_mac_input(ByteView input) {
  TestField field(TestField::make_clique(3));
  for (const NodeIndex node : {0, 1}) {
    ListenSettings settings = make_sampling_settings(node, TestField::kStartTime);
    settings.detect_tones_from = Instant{};
    settings.visit_interval = 4 * kSampleInterval;
    field.medium.configure_listening(node, settings);
  }
  TransmitRequest unicast = make_unicast(0, 1, kDataChannel, 2);
  unicast.strobe_duration = 2 * kSampleInterval;
  unicast.fallback_channel = kDataChannel + 4;
  std::size_t request_count = 0;

  Reader reader(input);
  for (int step = 0; step < kMaxAirStepCount && reader.get_remaining_size() > 0; ++step) {
    const int delay_root = reader.read_u8();
    const std::uint8_t channel = reader.read_u8() % kChannelCount;
    const ByteView frame = reader.read_view(reader.read_u8() % (kMaxFrameBytes + 1));
    const Duration delay{delay_root * delay_root};
    if (!frame.empty()) {
      TransmitRequest request{
          .channel = channel, .backoff_slot_count = 1, .strobe_duration = delay};
      request.frames.push_back(FrameBuffer(frame));
      field.run_request(kRawSender, request);
    } else if (field.results[0].size() == request_count) {
      field.medium.start_transmit(0, unicast);
      ++request_count;
    }
    field.run_for(delay);
  }

  field.run_for(20s);  // Longer than the countdown of any strobe.
  check_property(field.results[0].size() == request_count, "a request has no result");
  check_property(field.run_request(0, unicast).status == TransmitStatus::kSent,
                 "a unicast fails on an idle channel");
}

Seeds generate_mac_seeds() {
  Seeds seeds;
  const auto add_frame = [&](ByteView frame) {
    for (const std::uint8_t delay_root : Bytes<2>{0, 200}) {
      ByteVector& seed = seeds.emplace_back(
          ByteVector{delay_root, kControlChannel, static_cast<std::uint8_t>(frame.size())});
      std::ranges::copy(frame, std::back_inserter(seed));
      seed.resize(seed.size() + 3);
    }
  };
  FrameBuffer wake_frame = encode_frame_header({FrameType::kWake, get_address(kRawSender)});
  wake_frame.resize(kMaxFrameBytes);
  add_frame(wake_frame);
  add_frame(make_frame(kRawSender, get_address(1), 32));
  add_frame(mac::encode_strobe(make_unicast(kRawSender, 1, kDataChannel), 2, 0));
  add_frame(mac::encode_broadcast_strobe(kDataChannel, 5ms));
  add_frame(mac::encode_answer(FrameType::kLinkBusy, 0));
  add_frame(mac::encode_phase_ack(5ms, {}, 0));
  return seeds;
}

}  // namespace

const FuzzTarget kMacTarget{"mac", run_mac_input, generate_mac_seeds};

}  // namespace fieldmesh::fuzz
