// A pump gets inventory pages that are well-formed, but that no controller's log can give.
#include <gtest/gtest-spi.h>

#include "pump/reading_receiver.h"
#include "support/transport/testbed.h"

namespace fieldmesh::test {
namespace {

// A strict expected failure; see docs/known-issues.md.
TEST(FaultyInventoryTest, RangesWithoutAMessageAreBounded) {
  Testbed testbed;
  DemandMeter demand(testbed.pump, testbed.pump.get_network());
  const PumpContext context(testbed.pump.make_context(), testbed.environment, demand);
  MemoryPumpStore store;
  GroupCommit writes(context, store, testbed.environment);
  ControllerRecord record;
  ReadingReceiver receiver(context, writes, kControllerId, record);
  InventoryPage page;
  // Each entry names a new series, and no message follows.
  const auto send_pages = [&](int page_count) {
    for (; page_count > 0; --page_count) {
      page = {.number = static_cast<std::uint16_t>(page.number + 1), .begin = page.get_end()};
      while (page.entries.size() < 4) {
        const SequenceNumber end = page.get_end() + 1;
        page.entries.push_back(
            {.stream = StreamId{std::uint64_t{to_underlying(end)} << kStreamIndexBitCount},
             .end = end,
             .holder = NodeId{11}});
      }
      receiver.handle_page(page, {});
      EXPECT_TRUE(writes.commit_writes());
    }
    return store.load_ranges(kControllerId).size();
  };
  const std::size_t first_row_count = send_pages(1000);
  const std::size_t last_row_count = send_pages(100);
  EXPECT_NONFATAL_FAILURE(EXPECT_EQ(last_row_count, first_row_count), "4400");
}

}  // namespace
}  // namespace fieldmesh::test
