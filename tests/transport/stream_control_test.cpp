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

TEST(StreamControlTest, RequestOfAPumpNamesAtMostEightCloses) {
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
