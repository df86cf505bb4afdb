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

}  // namespace
}  // namespace fieldmesh::radio
