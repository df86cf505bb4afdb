#include "core/transport/control_message.h"

#include <gtest/gtest.h>

namespace fieldmesh::test {
namespace {

constexpr StreamId kSeries{1U << kStreamIndexBitCount};

UpControl make_page_control(std::initializer_list<InventoryEntry> entries) {
  UpControl control{
      .status = StreamStatus{.closed_end = InboxMark{}},
      .closed_valve_version = ValveVersion{},
      .report = DeviceReport{},
      .clock = ClockSample{},
      .page = InventoryPage{.number = 1, .begin = SequenceNumber{5}, .is_last = true}};
  control.page->entries.assign(entries);
  return control;
}

TEST(ControlMessageTest, LargestControlOfAControllerHasRoomForThreeStreams) {
  const Payload payload = encode_up_control(make_page_control(
      {{kUnknownStream, SequenceNumber{6}},
       {kSeries, SequenceNumber{7}},
       {kSeries, SequenceNumber{8}},
       {.stream = kSeries, .end = SequenceNumber{8}, .is_queued = true, .is_open = true}}));
  EXPECT_EQ(payload.size(), 190U);
  EXPECT_TRUE(std::ranges::equal(encode_up_control(parse_up_control(payload).value()), payload));
}

TEST(ControlMessageTest, RefusesAPageWhoseEntriesAreNotConsecutive) {
  const InventoryEntry open{.stream = kSeries, .end = SequenceNumber{6}, .is_open = true};
  for (const UpControl& control :
       {make_page_control({{kSeries, SequenceNumber{4}}}),
        make_page_control({{kSeries, SequenceNumber{5}}}), make_page_control({{kSeries, kNoEnd}}),
        make_page_control({{StreamId{1}, SequenceNumber{6}}}), make_page_control({open, open})}) {
    EXPECT_FALSE(parse_up_control(encode_up_control(control)));
  }
}

TEST(ControlMessageTest, RefusesAPageWithoutAReportOrAClock) {
  EXPECT_FALSE(parse_up_control(encode_up_control({.page = InventoryPage{}})));
}

TEST(ControlMessageTest, ControlOfAPumpKeepsEachPart) {
  const RangeRequest request{3, SequenceNumber{4}, {kSeries, SequenceNumber{5}}, kNoEnd, true};
  const DownControl control =
      parse_down_control(encode_down_control({.stream_request = StreamRequest{.anchor = kSeries},
                                              .range_request = request,
                                              .echo = 9,
                                              .origin = PumpTime{7},
                                              .confirms_report = true}))
          .value();
  EXPECT_EQ(control.stream_request.value().anchor, kSeries);
  EXPECT_EQ(control.range_request, request);
  EXPECT_EQ(control.echo, 9);
  EXPECT_EQ(control.origin, PumpTime{7});
  EXPECT_TRUE(control.confirms_report);
  EXPECT_FALSE(control.is_ping);
}

}  // namespace
}  // namespace fieldmesh::test
