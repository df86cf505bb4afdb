#include "core/transport/stream_control.h"

#include <gtest/gtest.h>

#include "transport/testbed.h"

namespace fieldmesh::test {
namespace {

TEST(StreamControlTest, LargestRequestOfAControllerFitsInAPayload) {
  // Only a pump sets StreamRequest::anchor and StreamControl::backfill_answer.
  const Payload payload = encode_stream_control({.status = StreamStatus{.closed_end = MessageId{}},
                                                 .request = StreamRequest{.is_unordered = true},
                                                 .closed_valve_version = ValveVersion{},
                                                 .clock = StreamClock{},
                                                 .report = DeviceReport{},
                                                 .disk = DiskState{},
                                                 .backfill_query = BackfillQuery{}});
  EXPECT_EQ(payload.size(), 172U);
  EXPECT_TRUE(parse_stream_control(payload));
  Testbed testbed;
  const UpHeader header{.type = SegmentType::kUpControl};
  EXPECT_EQ(seal_up_segment(testbed.environment.crypto, {}, header, {}, payload).size(), 186U);
}

TEST(StreamControlTest, LargestControlsOfAPumpFitInASegment) {
  const StreamControl request{.request = StreamRequest{.anchor = StreamId{1}}};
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

}  // namespace
}  // namespace fieldmesh::test
