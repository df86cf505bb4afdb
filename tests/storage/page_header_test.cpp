// Corrupt page headers lose no record, and discarded pages do not return.
#include "core/epoch/key_store.h"
#include "core/storage/page_map.h"
#include "storage/message_store_model.h"
#include "storage/revocation_fixture.h"

namespace fieldmesh {
namespace {

constexpr FlashRegion kRegion = kKeyRegion;
constexpr std::size_t kRecordsPerPage = kPageCapacityBytes / get_record_bytes(kMaxPayloadBytes);

using HeaderMask = Bytes<kPageHeaderBytes>;

/// Each single bit, each whole byte, and the word with the sequence number or the checksum.
std::vector<HeaderMask> list_partial_masks() {
  std::vector<HeaderMask> masks;
  for (std::size_t offset = 0; offset < kPageHeaderBytes; ++offset) {
    for (const std::uint8_t mask : Bytes<9>{1, 2, 4, 8, 16, 32, 64, 128, 255}) {
      masks.emplace_back()[offset] = mask;
    }
  }
  masks.push_back({7, 7, 7, 0, 7, 7, 7, 7});
  masks.push_back({7, 7, 7, 0, 0, 0, 0, 0, 7, 7, 7, 7});
  return masks;
}

constexpr HeaderMask kWholeMask{7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7, 7};

void corrupt_header(MemoryFlash& flash, std::size_t physical_page, const HeaderMask& mask) {
  for (std::size_t offset = 0; offset < mask.size(); ++offset) {
    flash.corrupt_byte(physical_page * kFlashPageBytes + offset, mask[offset]);
  }
}

/// Returns the physical pages that have a valid header, or else those that are discarded.
std::vector<std::size_t> list_pages(MemoryFlash& flash, bool is_in_use) {
  std::vector<std::size_t> pages;
  for (std::size_t page = 0; page < kFlashPageCount; ++page) {
    if (measure_written_bytes(flash, page) != 0 &&
        find_logical_page(flash, page, kPageHeaderBytes).has_value() == is_in_use) {
      pages.push_back(page);
    }
  }
  return pages;
}

/// Appends records, and keeps the last `page_count` pages.
void append_records(MemoryFlash& flash, std::size_t record_count, std::uint32_t page_count) {
  PageMap pages(flash);
  RecordLog log(pages, kRegion, /*spare_page_count=*/0);
  for (std::size_t index = 0; index < record_count; ++index) {
    const std::uint32_t page = get_page(get_append_position(log.get_end(), kMaxPayloadBytes));
    const LogPosition begin = get_page_begin(page < page_count ? 0 : page + 1 - page_count);
    log.release_pages_before(begin);
    log.append_record(RecordType::kOutboxMessage, make_payload(index, kMaxPayloadBytes)).value();
    log.release_pages_before(begin);
    finish_maintenance(log);
  }
}

/// Returns the first payload byte of each record in the log.
std::vector<std::uint8_t> read_records(MemoryFlash& flash) {
  PageMap pages(flash);
  const RecordLog log(pages, kRegion, 0);
  std::vector<std::uint8_t> records;
  for (auto record = log.find_record(0); record; record = log.find_record(record->get_end())) {
    records.push_back(record->payload[0]);
  }
  return records;
}

/// The parameter is the number of pages in the log, from one to the whole ring.
class PageHeaderTest : public testing::TestWithParam<std::uint32_t> {
 protected:
  void expect_no_loss(std::size_t record_count, const std::vector<HeaderMask>& masks) {
    MemoryFlash initial;
    append_records(initial, record_count, GetParam());
    MemoryFlash extended = initial;
    append_records(extended, kRecordsPerPage, GetParam());
    const auto expected = read_records(initial);
    const auto expected_after_appends = read_records(extended);
    for (const std::size_t page : list_pages(initial, true)) {
      for (const HeaderMask& mask : masks) {
        SCOPED_TRACE(testing::Message() << record_count << " records, page " << page << ", mask "
                                        << testing::PrintToString(mask));
        MemoryFlash flash = initial;
        corrupt_header(flash, page, mask);
        ASSERT_EQ(read_records(flash), expected);
        append_records(flash, kRecordsPerPage, GetParam());
        ASSERT_EQ(read_records(flash), expected_after_appends);
      }
    }
  }
};

INSTANTIATE_TEST_SUITE_P(PageCounts, PageHeaderTest, testing::Values(1, 2, 3, kRegion.page_count));

TEST_P(PageHeaderTest, PartlyCorruptHeaderLosesNoRecord) {
  for (const std::size_t record_count : {kRecordsPerPage + 3, 5 * kRecordsPerPage}) {
    expect_no_loss(record_count, list_partial_masks());
  }
}

TEST_P(PageHeaderTest, WhollyCorruptHeaderLosesNoRecord) {
  for (std::size_t page_count = 0; page_count < 10; ++page_count) {
    expect_no_loss(page_count * kRecordsPerPage + 3, {kWholeMask});
  }
}

TEST_P(PageHeaderTest, DiscardedPageDoesNotReturn) {
  MemoryFlash initial;
  append_records(initial, 6 * kRecordsPerPage, GetParam());
  const auto expected = read_records(initial);
  const std::vector<std::size_t> discarded_pages = list_pages(initial, false);
  ASSERT_FALSE(discarded_pages.empty());
  std::vector<HeaderMask> masks = list_partial_masks();
  masks.resize(masks.size() - 2);
  masks.push_back({255, 255});  // An erase that had only begun.
  masks.push_back({255, 255, 255});
  for (const std::size_t page : discarded_pages) {
    for (std::size_t index = 0; index < masks.size(); ++index) {
      MemoryFlash flash = initial;
      corrupt_header(flash, page, masks[index]);
      ASSERT_EQ(read_records(flash), expected) << "page " << page << ", mask " << index;
      flash = initial;
      ASSERT_EQ(flash.step_erase(page), EraseProgress::kInProgress);
      flash.cycle_power(index);
      ASSERT_EQ(read_records(flash), expected) << "page " << page << ", seed " << index;
    }
  }
}

TEST_P(PageHeaderTest, DiscardedPageWithWhollyCorruptHeaderNeverFollowsNewerRecords) {
  MemoryFlash initial;
  append_records(initial, 6 * kRecordsPerPage, GetParam());
  const auto expected = read_records(initial);
  for (const std::size_t page : list_pages(initial, false)) {
    MemoryFlash flash = initial;
    corrupt_header(flash, page, kWholeMask);
    const auto records = read_records(flash);
    ASSERT_GE(records.size(), expected.size());
    EXPECT_TRUE(std::ranges::equal(ByteView(records).last(expected.size()), expected)) << page;
  }
}

TEST(CorruptHeaderTest, PageOfUnknownPositionIsDroppedRatherThanReordered) {
  MemoryFlash initial;
  append_records(initial, 6 * kRecordsPerPage, kRegion.page_count);
  const auto expected = read_records(initial);
  for (const std::size_t page : list_pages(initial, true)) {
    MemoryFlash flash = initial;
    corrupt_header(flash, page, kWholeMask);
    const auto records = read_records(flash);
    EXPECT_GE(records.size(), expected.size() - kRecordsPerPage);
    EXPECT_TRUE(std::search(expected.begin(), expected.end(), records.begin(), records.end()) !=
                expected.end())
        << page;
  }
}

TEST(CorruptHeaderTest, CurrentKeySurvivesAndIsWipedByTheNext) {
  MemoryFlash flash;
  const auto save_key = [&](std::uint8_t epoch) {
    StoredKey stored{Epoch{epoch}};
    std::ranges::fill(stored.key, epoch);
    PageMap pages(flash);
    ASSERT_TRUE(KeyStore(pages).save_key(stored));
  };
  save_key(1);  // The first record of the page is wiped.
  save_key(2);
  corrupt_header(flash, kKeyRegion.first_page, kWholeMask);
  PageMap pages(flash);
  EXPECT_EQ(KeyStore(pages).load_key().value().epoch, Epoch{2});
  save_key(3);
  const auto bytes = read_region(flash, {0, kFlashPageCount});
  EXPECT_TRUE(std::search_n(bytes.begin(), bytes.end(), 4, 2) == bytes.end());
}

TEST(CorruptHeaderTest, MultiChunkOrderSurvivesInTheOnlyPageOfAWrappedLog) {
  MemoryFlash initial;
  RecordLog log(initial, kOrderRegion, 0);
  while (get_page(log.get_end()) <= kOrderRegion.page_count) {
    log.append_record(RecordType::kOrderChunk, make_payload(1, kMaxPayloadBytes)).value();
    log.release_pages_before(log.get_end());
    finish_maintenance(log);
  }
  const Revocations revocations = make_id_range(1, 120);
  ASSERT_TRUE(ObservedLog(initial).log.add_order(revocations.sign_order()));
  const std::vector<std::size_t> pages = list_pages(initial, true);
  ASSERT_EQ(pages.size(), 1U);
  for (const HeaderMask& mask : list_partial_masks()) {
    MemoryFlash flash = initial;
    corrupt_header(flash, pages[0], mask);
    ASSERT_TRUE(revocations.matches_state(ObservedLog(flash).log.get_state()));
  }
}

TEST(CorruptHeaderTest, AcknowledgedAndQueuedMessagesSurviveEveryHeaderBeingCorrupt) {
  MemoryFlash flash;
  MessageStoreModel model;
  FlashMessageStore store(flash);
  ASSERT_TRUE(model.apply_action(store, Action::kOpenStream, 0));
  for (int count = 0; count < 50; ++count) {
    ASSERT_TRUE(model.apply_action(store, Action::kSend, kMaxPayloadBytes));
    ASSERT_TRUE(model.apply_action(store, Action::kReceive, kMaxPayloadBytes));
  }
  for (const std::size_t page : list_pages(flash, true)) {
    corrupt_header(flash, page, {0, 0, 0, 0, 0, 0, 1});
    PageMap pages(flash);
    ASSERT_EQ(model.find_difference(FlashMessageStore(pages)), "") << "page " << page;
  }
}

}  // namespace
}  // namespace fieldmesh
