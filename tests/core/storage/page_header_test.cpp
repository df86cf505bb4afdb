// Corrupt page headers lose no record, and discarded pages do not return.
#include "core/epoch/key_store.h"
#include "core/storage/page_map.h"
#include "core/storage/record_number.h"
#include "support/storage/message_store_model.h"
#include "support/storage/revocation_fixture.h"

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
/// The sequence number and the checksum.
constexpr HeaderMask kLapMask{0, 0, 0, 0, 7, 7, 7, 7, 7, 7, 7, 7};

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

/// Appends records that have no number, and keeps the last `page_count` pages.
void append_records(MemoryFlash& flash, std::size_t record_count, std::uint32_t page_count) {
  PageMap pages(flash);
  RecordLog log(pages, kRegion, /*spare_page_count=*/0);
  for (std::size_t index = 0; index < record_count; ++index) {
    const std::uint32_t page = get_page(get_append_position(log.get_end(), kMaxPayloadBytes));
    const LogPosition begin = get_page_begin(page < page_count ? 0 : page + 1 - page_count);
    log.release_pages_before(begin);
    log.append_record(RecordType::kOrderHead, make_payload(index, kMaxPayloadBytes)).value();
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

TEST_P(PageHeaderTest, FullPageOfUnknownLapLosesNoRecordUnlessTheRingIsFull) {
  if (GetParam() != kRegion.page_count) expect_no_loss(6 * kRecordsPerPage, {kLapMask});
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
    append_order_chunk(log, log.get_end(), make_payload(1, kMaxPayloadBytes)).value();
    log.release_pages_before(log.get_end());
    finish_maintenance(log);
  }
  const Revocations revocations = make_id_range(1, 120);
  ASSERT_TRUE(ObservedLog(initial).log.add_order(revocations.sign_order()));
  const std::vector<std::size_t> pages = list_pages(initial, true);
  ASSERT_EQ(pages.size(), 1U);
  std::vector<HeaderMask> masks = list_partial_masks();
  masks.push_back(kWholeMask);
  for (const HeaderMask& mask : masks) {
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

/// Returns each way to damage the header of `physical_page` that hides its state or its lap.
std::vector<HeaderMask> list_misleading_masks(MemoryFlash& flash, std::size_t physical_page) {
  HeaderMask header;
  flash.read_bytes(physical_page * kFlashPageBytes, header);
  std::vector<HeaderMask> masks{kLapMask, kWholeMask};
  for (const std::uint8_t value : Bytes<2>{0x00, 0xFF}) {
    for (const std::size_t size : {std::size_t{2}, kFlashWordBytes, kPageHeaderBytes}) {
      HeaderMask& mask = masks.emplace_back();
      for (std::size_t offset = 0; offset < size; ++offset) mask[offset] = header[offset] ^ value;
    }
  }
  return masks;
}

/// Returns the positions of the records in the log of `region`.
std::vector<LogPosition> list_positions(MemoryFlash& flash, FlashRegion region) {
  PageMap pages(flash);
  const RecordLog log(pages, region, 0);
  std::vector<LogPosition> positions;
  for (auto record = log.find_record(0); record; record = log.find_record(record->get_end())) {
    positions.push_back(record->position);
  }
  return positions;
}

/// Sends, completes and receives `count` messages. Completions lag by more than a page.
void exchange_messages(MemoryFlash& flash, MessageStoreModel& model, std::size_t count) {
  PageMap pages(flash);
  FlashMessageStore store(pages);
  if (model.marks.empty()) {
    ASSERT_TRUE(model.apply_action(store, Action::kOpenStream, 0));
  }
  for (std::size_t index = 0; index < count; ++index) {
    finish_maintenance(store);
    ASSERT_TRUE(model.apply_action(store, Action::kSend, kMaxPayloadBytes));
    if (model.outbox.size() > 40) {
      ASSERT_TRUE(model.apply_action(store, Action::kAcknowledge, 1));
    }
    ASSERT_TRUE(model.apply_action(store, Action::kReceive, kMaxPayloadBytes));
    ASSERT_TRUE(model.apply_action(store, Action::kReceive, 2));
  }
}

/// The parameter is the region of a message log that has wrapped.
class MessagePageHeaderTest : public testing::TestWithParam<FlashRegion> {
 protected:
  void SetUp() override { exchange_messages(initial_, model_, 1500); }

  MemoryFlash initial_;
  MessageStoreModel model_;
};

INSTANTIATE_TEST_SUITE_P(Logs, MessagePageHeaderTest,
                         testing::Values(kOutboxRegion, kInboxControlRegion,
                                         kInboxApplicationRegion));

TEST_P(MessagePageHeaderTest, OnlyAPageThatMayBeEvictedCanBeTakenForDiscarded) {
  const auto [first_page, page_count] = GetParam();
  // Each round fills the last page further, so that some rounds find it full.
  for (int round = 0; round < 20; ++round) {
    exchange_messages(initial_, model_, 7);
    const std::vector<LogPosition> expected = list_positions(initial_, GetParam());
    const std::uint32_t oldest = get_page(expected.front());
    const std::uint32_t newest = get_page(expected.back());
    for (const std::size_t page : list_pages(initial_, true)) {
      const std::size_t slot = *find_logical_page(initial_, page, kPageHeaderBytes) - first_page;
      const bool is_oldest = slot == oldest % page_count;
      if (!is_oldest && slot != (oldest + 1) % page_count && slot != newest % page_count) continue;
      for (const HeaderMask& mask : list_misleading_masks(initial_, page)) {
        MemoryFlash flash = initial_;
        corrupt_header(flash, page, mask);
        std::vector<LogPosition> remaining = expected;
        const bool may_be_evicted =
            is_oldest && newest - oldest >= get_min_retained_page_count(GetParam());
        if (may_be_evicted && mask != kLapMask && mask != kWholeMask) {
          std::erase_if(remaining, [&](LogPosition kept) { return get_page(kept) == oldest; });
        }
        ASSERT_EQ(list_positions(flash, GetParam()), remaining)
            << "round " << round << ", slot " << slot << ", mask " << testing::PrintToString(mask);
      }
    }
  }
}

TEST_P(MessagePageHeaderTest, DiscardedPageDoesNotReturnAfterATornErase) {
  const std::vector<LogPosition> expected = list_positions(initial_, GetParam());
  const std::vector<std::size_t> discarded_pages = list_pages(initial_, false);
  ASSERT_FALSE(discarded_pages.empty());
  for (std::uint64_t seed = 0; seed < 20; ++seed) {
    MemoryFlash flash = initial_;
    for (const std::size_t page : discarded_pages) {
      // Seeds 0 to 5 leave only the numbers of the records to identify the page as discarded.
      if (seed < 6) {
        corrupt_header(flash, page, list_misleading_masks(flash, page)[seed + 2]);
      } else {
        ASSERT_EQ(flash.step_erase(page), EraseProgress::kInProgress);
      }
    }
    flash.cycle_power(seed);
    ASSERT_EQ(list_positions(flash, GetParam()), expected) << "seed " << seed;
  }
}

TEST(CorruptHeaderTest, StoreContinuesAfterItsNewestHeadersAreZeroed) {
  MemoryFlash flash;
  MessageStoreModel model;
  exchange_messages(flash, model, 400);
  for (int round = 0; round < 30; ++round) {
    const std::vector<std::size_t> old_pages = list_pages(flash, true);
    exchange_messages(flash, model, 11);
    if (round % 10 != 0) continue;
    for (const std::size_t page : list_pages(flash, true)) {
      if (std::ranges::binary_search(old_pages, page)) continue;
      ASSERT_TRUE(flash.write_bytes(page * kFlashPageBytes, HeaderMask{}));
    }
    PageMap pages(flash);
    ASSERT_EQ(model.find_difference(FlashMessageStore(pages), 50), "") << "round " << round;
  }
}

TEST(CorruptHeaderTest, FullRingOfUnreadMessagesKeepsEveryPageOfUnknownLap) {
  MemoryFlash initial;
  MessageStoreModel model;
  exchange_messages(initial, model, 200);
  PageMap pages(initial);
  InboxLog inbox(pages);
  while (inbox.append_message(kModelPump, model.inbox.back().id, MessageKind::kApplication,
                              make_payload(1, kMaxPayloadBytes))) {
  }
  const std::vector<LogPosition> expected = list_positions(initial, kInboxApplicationRegion);
  ASSERT_EQ(get_page(expected.back()) - get_page(expected.front()) + 1,
            kInboxApplicationRegion.page_count);
  for (const std::size_t page : list_pages(initial, true)) {
    for (const HeaderMask& mask : {kLapMask, kWholeMask}) {
      MemoryFlash flash = initial;
      corrupt_header(flash, page, mask);
      ASSERT_EQ(list_positions(flash, kInboxApplicationRegion), expected) << "page " << page;
    }
  }
}

TEST(CorruptHeaderTest, DiscardedMessagesAreNotNewerThanTheirCompletions) {
  MemoryFlash flash;
  MessageStoreModel model;
  PageMap pages(flash);
  FlashMessageStore store(pages);
  for (const Action action : {Action::kSend, Action::kAcknowledge, Action::kSend}) {
    for (int count = 0; count < 900; ++count) {
      ASSERT_TRUE(model.apply_action(store, action, kMaxPayloadBytes));
      finish_maintenance(store);
    }
  }
  const std::vector<std::size_t> discarded_pages = list_pages(flash, false);
  ASSERT_FALSE(discarded_pages.empty());
  for (const std::size_t page : discarded_pages) {
    EXPECT_FALSE(has_newer_record(flash, page, find_record_owner(flash, page).value(),
                                  find_lowest_number(pages, kOutboxRegion)));
  }
}

/// Exchanges `message_count` messages in each of several boots, and expects no earlier ones.
void expect_only_new_messages(MemoryFlash& flash, std::size_t message_count) {
  MessageStoreModel model;
  for (int round = 0; round < 8; ++round) {
    exchange_messages(flash, model, message_count);
    PageMap pages(flash);
    ASSERT_EQ(model.find_difference(FlashMessageStore(pages)), "") << "round " << round;
  }
}

TEST(CorruptHeaderTest, DiscardedPagesDoNotFollowALogThatRestartedItsNumbers) {
  MemoryFlash flash;
  MessageStoreModel model;
  exchange_messages(flash, model, 400);
  for (const std::size_t page : list_pages(flash, true)) flash.corrupt_page(page, page);
  ASSERT_TRUE(list_positions(flash, kInboxApplicationRegion).empty());
  expect_only_new_messages(flash, 10);
}

TEST(CorruptHeaderTest, CurrentKeySurvivesAHeaderThatLooksDiscarded) {
  MemoryFlash initial;
  for (std::uint32_t epoch = 1; epoch < 500; ++epoch) {
    PageMap initial_pages(initial);
    KeyStore store(initial_pages);
    ASSERT_TRUE(store.save_key(StoredKey{Epoch{epoch}}));
    finish_maintenance(store);
    const std::size_t offset = list_positions(initial, kKeyRegion).back() % kFlashPageBytes;
    if (epoch % 46 != 0 && offset < kFlashPageBytes - 2 * kKeyRecordBytes) continue;
    const std::size_t page = list_pages(initial, true).at(0);
    for (const HeaderMask& mask : list_misleading_masks(initial, page)) {
      MemoryFlash flash = initial;
      corrupt_header(flash, page, mask);
      PageMap pages(flash);
      ASSERT_EQ(KeyStore(pages).load_key().value_or(StoredKey{}).epoch, Epoch{epoch});
    }
  }
}

TEST(CorruptHeaderTest, KeySurvivesAPowerLossAndThenAHeaderThatLooksDiscarded) {
  const auto save_key = [](MemoryFlash& flash, std::uint32_t epoch) {
    PageMap pages(flash);
    return KeyStore(pages).save_key(StoredKey{Epoch{epoch}});
  };
  MemoryFlash initial;
  for (std::uint32_t epoch = 1; epoch < 300; ++epoch) {
    ASSERT_TRUE(save_key(initial, epoch));
    if (list_positions(initial, kKeyRegion).back() % kFlashPageBytes <
        kFlashPageBytes - 2 * kKeyRecordBytes)
      continue;
    const auto expect_key = [&](MemoryFlash& restarted) {
      for (const std::size_t page : list_pages(restarted, true)) {
        for (const HeaderMask& mask : list_misleading_masks(restarted, page)) {
          MemoryFlash flash = restarted;
          corrupt_header(flash, page, mask);
          PageMap pages(flash);
          ASSERT_GE(KeyStore(pages).load_key().value_or(StoredKey{}).epoch, Epoch{epoch})
              << "page " << page << ", mask " << testing::PrintToString(mask);
        }
      }
    };
    interrupt_each_operation(
        initial, 2, [&](MemoryFlash& flash) { save_key(flash, epoch + 1); }, expect_key);
  }
}

/// Zeroes each header. It destroys the control log's only page, which would be recovered.
void discard_message_pages(MemoryFlash& flash) {
  for (const std::size_t page : list_pages(flash, true)) {
    if (find_logical_page(flash, page, kPageHeaderBytes) == kInboxControlRegion.first_page) {
      flash.corrupt_page(page, page);
    } else {
      ASSERT_TRUE(flash.write_bytes(page * kFlashPageBytes, Bytes<kFlashWordBytes>{}));
    }
  }
}

TEST(CorruptHeaderTest, FirstPageOfAShortLogSurvivesAnyHeader) {
  for (const std::size_t count : {1, 18, 19, 60}) {
    MemoryFlash initial;
    MessageStoreModel model;
    exchange_messages(initial, model, count);
    for (const std::size_t page : list_pages(initial, true)) {
      for (const HeaderMask& mask : list_misleading_masks(initial, page)) {
        SCOPED_TRACE(testing::Message() << count << " messages, page " << page << ", mask "
                                        << testing::PrintToString(mask));
        MemoryFlash flash = initial;
        corrupt_header(flash, page, mask);
        MessageStoreModel continued = model;
        for (const std::size_t further_count : {0, 20}) {
          exchange_messages(flash, continued, further_count);
          PageMap pages(flash);
          const FlashMessageStore store(pages);
          ASSERT_EQ(continued.find_difference(store), "");
          ASSERT_EQ(store.get_outbox_range().oldest, SequenceNumber{0});
        }
      }
    }
  }
}

TEST(CorruptHeaderTest, DiscardedPagesDoNotReturnAfterTheirEraseFailedAtBoot) {
  MemoryFlash flash;
  MessageStoreModel lost_model;
  exchange_messages(flash, lost_model, 80);
  discard_message_pages(flash);
  flash.inject_io_errors(0, kFlashPageCount);
  PageMap pages(flash);
  flash.inject_io_errors(0, 0);
  FlashMessageStore store(pages);
  MessageStoreModel model;
  ASSERT_TRUE(model.apply_action(store, Action::kSend, kMaxPayloadBytes));
  PageMap restarted_pages(flash);
  EXPECT_EQ(model.find_difference(FlashMessageStore(restarted_pages)), "");
}

TEST(CorruptHeaderTest, PagesOfTheFirstLapDoNotFollowALogThatRestartedItsNumbers) {
  MemoryFlash flash;
  MessageStoreModel model;
  exchange_messages(flash, model, 80);
  discard_message_pages(flash);
  expect_only_new_messages(flash, 5);
}

TEST(CorruptHeaderTest, NewerPageAfterADestroyedOneIsKept) {
  MemoryFlash flash;
  MessageStoreModel model;
  exchange_messages(flash, model, 80);
  const LogPosition last_position = list_positions(flash, kOutboxRegion).back();
  const std::size_t last_page = kOutboxRegion.first_page + get_page(last_position);
  for (const std::size_t page : list_pages(flash, true)) {
    const std::size_t logical_page = find_logical_page(flash, page, kPageHeaderBytes).value();
    if (logical_page == last_page - 1) flash.corrupt_page(page, page);
    if (logical_page != last_page) continue;
    ASSERT_TRUE(flash.write_bytes(page * kFlashPageBytes, Bytes<kFlashWordBytes>{}));
  }
  EXPECT_EQ(list_positions(flash, kOutboxRegion).back(), last_position);
}

TEST(CorruptHeaderTest, NothingIsAppendedToAPageThatLooksDiscarded) {
  MemoryFlash flash;
  MessageStoreModel model;
  exchange_messages(flash, model, 80);
  const std::uint32_t last_page = get_page(list_positions(flash, kOutboxRegion).back());
  for (const std::size_t page : list_pages(flash, true)) {
    if (find_logical_page(flash, page, kPageHeaderBytes) != kOutboxRegion.first_page + last_page)
      continue;
    ASSERT_TRUE(flash.write_bytes(page * kFlashPageBytes, Bytes<kFlashWordBytes>{}));
  }
  exchange_messages(flash, model, 1);
  EXPECT_EQ(get_page(list_positions(flash, kOutboxRegion).back()), last_page + 1);
  PageMap pages(flash);
  EXPECT_EQ(model.find_difference(FlashMessageStore(pages)), "");
}

}  // namespace
}  // namespace fieldmesh
