#include <gtest/gtest.h>

#include <deque>

#include "radio/test_field.h"

namespace fieldmesh::radio {
namespace {

/// Node 0 has power only in `sender_field`, and node 1 only in `receiver_field`.
class SignalImportTest : public testing::Test {
 protected:
  SignalImportTest() {
    sender_field.medium.power_off(1);
    receiver_field.medium.power_off(0);
    connect_media(sender_field.medium, receiver_field.medium);
    connect_media(receiver_field.medium, sender_field.medium);
  }

  void connect_media(Medium& source, Medium& destination) {
    source.set_signal_exporter([this, &destination](Signal signal) {
      signal.frame.bytes = buffers.emplace_back(signal.frame.bytes);
      destination.import_signal(signal);
    });
  }

  void run_for(Duration duration) {
    constexpr Duration kWindow = 50us;
    for (; duration > 0us; duration -= kWindow) {
      sender_field.run_for(kWindow);
      receiver_field.run_for(kWindow);
    }
  }

  std::deque<FrameBuffer> buffers;
  TestField sender_field{TestField::make_clique(2)};
  TestField receiver_field{TestField::make_clique(2)};
};

TEST_F(SignalImportTest, ExchangeCrossesMediaAndEachFrameCountsOnce) {
  sender_field.medium.start_transmit(0, make_unicast(0, 1, kDataChannel, 2));
  run_for(10ms);
  ASSERT_EQ(sender_field.results[0].size(), 1U);
  EXPECT_EQ(sender_field.results[0][0].status, TransmitStatus::kSent);
  EXPECT_EQ(receiver_field.frames[1].size(), 2U);
  EXPECT_EQ(sender_field.medium.get_counters().frame_count, 3U);
  EXPECT_EQ(receiver_field.records.size(), 3U);
}

TEST_F(SignalImportTest, PowerOffTruncatesAnImportedFrame) {
  sender_field.medium.start_transmit(0, make_broadcast(0));
  run_for(2ms);
  ASSERT_EQ(receiver_field.frames[1].size(), 1U);

  sender_field.medium.start_transmit(0, make_broadcast(0));
  run_for(500us);
  receiver_field.medium.power_off(0);
  run_for(2ms);
  EXPECT_EQ(receiver_field.frames[1].size(), 1U);
}

/// Node 0 is the only receiver. Returns how many of 20 frames of node 1 it gets.
std::size_t count_delivered_frames(bool has_interferer) {
  const std::array<NodeIndex, 3> nodes{0, 1, 2};
  TestField field(TestField::make_star({11, 4.5}).select_nodes(nodes, 1));
  field.medium.power_off(1);
  field.medium.power_off(2);
  const TransmitRequest request = make_broadcast(1);
  for (int count = 0; count < 20; ++count) {
    const MediumTime start_time = field.medium.get_time() + 100us;
    Signal signal{mac::parse_air_frame(request.frames[0]), start_time, start_time + 1ms, 1};
    EXPECT_FALSE(field.medium.try_import_interference(signal));
    field.medium.import_signal(signal);
    signal.sender = 2;
    EXPECT_TRUE(!has_interferer || field.medium.try_import_interference(signal));
    field.run_for(5ms);
  }
  return field.frames[0].size();
}

TEST(InterferenceImportTest, SignalThatIsTooWeakToLockOnToStillCausesCollisions) {
  EXPECT_GE(count_delivered_frames(/*has_interferer=*/false), 17U);
  EXPECT_LE(count_delivered_frames(/*has_interferer=*/true), 3U);
}

}  // namespace
}  // namespace fieldmesh::radio
