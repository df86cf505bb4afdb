#include "core/transport/stream_control.h"

#include <gtest/gtest.h>

#include "transport/testbed.h"

namespace fieldmesh::test {
namespace {

TEST(StreamControlTest, LargestRequestOfAControllerFitsInAPayload) {
  // Only a pump sets StreamRequest::anchor and StreamControl::backfill_answer.
  const Payload payload = encode_stream_control({.status = StreamStatus{.closed_end = MessageId{}},
                                                 .request = StreamRequest{.is_unordered = true},
                                                 .close_id = MessageId{},
                                                 .valve_statement = ValveStatement{MessageId{}},
                                                 .clock = StreamClock{},
                                                 .report = DeviceReport{},
                                                 .disk = DiskState{},
                                                 .backfill_query = BackfillQuery{}});
  EXPECT_EQ(payload.size(), 195U);
  EXPECT_TRUE(parse_stream_control(payload));
  Testbed testbed;
  const UpHeader header{.type = SegmentType::kUpControl};
  EXPECT_EQ(seal_up_segment(testbed.environment.crypto, {}, header, {}, payload).size(), 209U);
}

TEST(StreamControlTest, LargestControlsOfAPumpFitInASegment) {
  StreamControl request{.request = StreamRequest{.anchor = StreamId{1}}};
  request.queued_closes.resize(7);
  const StreamControl reply{.status = StreamStatus{.closed_end = MessageId{}},
                            .clock = StreamClock{},
                            .disk = DiskState{},
                            .backfill_query = BackfillQuery{},
                            .backfill_answer = BackfillAnswer{}};
  for (const StreamControl& control : {request, reply}) {
    Testbed testbed;
    const Segment segment =
        seal_down_segment(testbed.environment.crypto, {}, {.type = SegmentType::kDownControl}, {},
                          encode_stream_control(control));
    EXPECT_TRUE(parse_down_header(segment));
  }
}

TEST(StreamControlTest, RequestWithMoreThanEightClosesIsMalformed) {
  StreamControl control{.request = StreamRequest{.anchor = StreamId{1}}};
  control.queued_closes.resize(QueuedCloses::capacity());
  control.queued_closes[7].tag = RequestTag{5};
  Payload payload = encode_stream_control(control);
  EXPECT_EQ(payload.size(), 195U);
  EXPECT_EQ(parse_stream_control(payload).value().queued_closes[7].tag, RequestTag{5});

  constexpr std::size_t kCountOffset = 34;
  ++payload[kCountOffset];
  EXPECT_FALSE(parse_stream_control(payload));
}

}  // namespace
}  // namespace fieldmesh::test
