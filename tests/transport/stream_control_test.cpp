#include "core/transport/stream_control.h"

#include <gtest/gtest.h>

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
}

}  // namespace
}  // namespace fieldmesh::test
