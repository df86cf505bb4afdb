#include "radio/remote/protocol.h"

#include <gmock/gmock.h>

#include "radio/test_frames.h"

namespace fieldmesh::radio {
namespace {

NodeMessage make_largest_node_message() {
  NodeMessage message{.node_id = NodeId{kMaxNodeId},
                      .session_id = 1,
                      .attachment_id = 2,
                      .sequence = 3,
                      .sent_at = Instant{4s},
                      .settings = make_sampling_settings(5, -6ms),
                      .request = make_unicast(7, 8, kDataChannel, kMaxUnicastFrameCount)};
  message.settings->detect_tones_from = Instant{11ms};
  message.request->start = {Instant{9ms}, 10ms};
  return message;
}

TEST(ProtocolTest, LargestMessagesRoundTrip) {
  const NodeMessage message = make_largest_node_message();
  const Datagram datagram = encode_message(message);
  EXPECT_EQ(datagram.size(), 2183U);
  const NodeMessage parsed = parse_node_message(datagram).value();
  EXPECT_EQ(parsed.settings, message.settings);
  EXPECT_THAT(encode_message(parsed), testing::ElementsAreArray(datagram));

  MediumMessage reply{.delay_us = -1,
                      .result = {.answered_at = Instant{1s}, .was_channel_busy = true}};
  while (!reply.frames.full())
    reply.frames.push_back({message.request->frames[0], -3, Instant{2s}});
  const Datagram reply_datagram = encode_message(reply);
  EXPECT_EQ(reply_datagram.size(), 1098U);
  EXPECT_THAT(encode_message(parse_medium_message(reply_datagram).value()),
              testing::ElementsAreArray(reply_datagram));
}

TEST(ProtocolTest, RejectsOtherSizesVersionsAndDirections) {
  Datagram datagram = encode_message(make_largest_node_message());
  for (std::size_t size = 0; size <= kMaxDatagramBytes; ++size) {
    EXPECT_EQ(parse_node_message({datagram.data(), size}).has_value(), size == datagram.size());
  }
  EXPECT_FALSE(parse_medium_message(datagram));
  ++datagram[3];
  EXPECT_FALSE(parse_node_message(datagram));
}

TEST(ProtocolTest, RejectsAFrameOf251BytesOnTheAir) {
  Datagram datagram = encode_message(make_largest_node_message());
  ASSERT_EQ(datagram[datagram.size() - kMaxFrameBytes - 1]++, kMaxFrameBytes);
  datagram.push_back(0);
  EXPECT_FALSE(parse_node_message(datagram));
}

TEST(ProtocolTest, RejectsValuesOutOfRange) {
  std::vector<NodeMessage> messages(3, make_largest_node_message());
  messages[0].request->channel = kChannelCount;
  messages[1].settings->linger = Duration::max();
  messages[2].settings->samples.interval = -1us;
  for (const NodeMessage& message : messages) {
    EXPECT_FALSE(parse_node_message(encode_message(message)));
  }
}

}  // namespace
}  // namespace fieldmesh::radio
