#include "core/storage/page_map.h"

#include "core/epoch/key_store.h"
#include "support/storage/message_store_model.h"

namespace fieldmesh {
namespace {

struct DailyLoad {
  const char* name;
  std::size_t message_count;  // Of 16 bytes each.
  std::size_t valve_open_count;
  std::size_t order_page_count;
  double expected_life_years;
};

/// The stores of one boot.
struct Stores {
  explicit Stores(Flash& flash) : pages(flash) {}

  bool step_maintenance() {
    return messages.step_maintenance() || keys.step_maintenance() || orders.step_maintenance();
  }
  void send_message(std::size_t size) {
    SendTime time;
    if (to_underlying(messages.get_outbox_range().end) % kTimeAnchorInterval == 0)
      time.anchor.emplace();
    ASSERT_TRUE(messages.append_outbox(kModelStream, {}, make_payload(1, size), time));
    ASSERT_TRUE(messages.complete_outbox(MessageState::kAcknowledged));
  }
  void receive_message(MessageKind kind, std::size_t size) {
    const InboxCursor cursor = messages.get_last_inbox_cursor();
    const MessageId id{kModelStream, to_sequence(to_underlying(cursor))};
    messages.release_inbox(cursor);
    ASSERT_TRUE(messages.append_inbox(kModelPump, id, kind, make_payload(1, size)));
  }
  /// The writes of Valve: the command, and a report and a valve record at its start and its end.
  void open_valve() {
    constexpr std::size_t kReportBytes = 15;
    receive_message(MessageKind::kValve, kReportBytes);
    for (const std::size_t record_bytes : {21, 9}) {
      send_message(kReportBytes);
      ASSERT_TRUE(messages.save_valve_record(ValveRecord(make_payload(1, record_bytes))));
    }
  }
  void run_hour(const DailyLoad& load) {
    for (int count = 0; count < 120; ++count) send_message(kMaxPayloadBytes);
    for (std::size_t count = 0; count < load.message_count / 24; ++count) {
      receive_message(MessageKind::kApplication, 16);
    }
    for (std::size_t count = 0; count < load.valve_open_count / 24; ++count) open_valve();
  }

  PageMap pages;
  KeyStore keys{pages};
  RecordLog orders{pages, kOrderRegion, /*spare_page_count=*/8};
  FlashMessageStore messages{pages};
};

MemoryFlash make_flash(std::size_t order_page_count) {
  MemoryFlash flash;
  Stores stores(flash);
  // The order log has wrapped, and has released all but `order_page_count` pages.
  while (get_page(stores.orders.get_end()) < kOrderRegion.page_count + order_page_count - 1) {
    stores.orders.append_record(RecordType::kOrderHead, make_payload(1, 200)).value();
    stores.orders.release_pages_before(get_page_begin(kOrderRegion.page_count));
  }
  finish_maintenance(stores);
  InboxMarks marks;
  while (!marks.full()) marks.push_back({{StreamId{marks.size()}, {}}});
  EXPECT_TRUE(stores.messages.save_inbox_marks(marks));
  return flash;
}

class HeavyWearTest : public testing::TestWithParam<DailyLoad> {};

// A reading every 30 s, a new key every day and a restart every 30 days.
TEST_P(HeavyWearTest, MostErasedPageHasTheExpectedLife) {
  constexpr int kBootCount = 3;
  constexpr int kDaysPerBoot = 30;
  MemoryFlash flash = make_flash(GetParam().order_page_count);
  for (int boot = 0; boot < kBootCount; ++boot) {
    Stores stores(flash);
    stores.messages.record_boot();
    ASSERT_EQ(stores.messages.get_boot_count(), boot + 1);
    for (int hour = 0; hour < kDaysPerBoot * 24 && !HasFailure(); ++hour) {
      finish_maintenance(stores);
      stores.run_hour(GetParam());
      ASSERT_TRUE(hour % 24 != 0 || stores.keys.save_key({}));
    }
  }
  std::uint32_t max_erase_count = 0;
  std::uint32_t total_erase_count = 0;
  for (std::size_t page_index = 0; page_index < kFlashPageCount; ++page_index) {
    max_erase_count = std::max(max_erase_count, flash.get_erase_count(page_index));
    total_erase_count += flash.get_erase_count(page_index);
  }
  // The simulator's wear estimate relies on this bound.
  EXPECT_GE(total_erase_count,
            max_erase_count * (kLevelledPageCount + 1 - GetParam().order_page_count));
  const double life_years = 10'000.0 / (max_erase_count + 1) * kBootCount * kDaysPerBoot / 365.25;
  RecordProperty("life_years", std::to_string(life_years));
  EXPECT_GE(life_years, GetParam().expected_life_years);
}

// With one command a second and a Zipf exponent of 1.1, the first of 3,333 controllers gets 14,100.
INSTANTIATE_TEST_SUITE_P(Loads, HeavyWearTest,
                         testing::Values(DailyLoad{"Readings", 0, 0, 1, 19},
                                         DailyLoad{"Commands", 14'112, 0, 1, 12},
                                         DailyLoad{"CommandsAndFullOrderLog", 14'112, 0, 23, 10},
                                         DailyLoad{"Valves", 0, 1440, 1, 10}),
                         [](const auto& test) { return test.param.name; });

/// The outbox has wrapped twice, so that its pages have left their initial physical pages.
MemoryFlash make_remapped_flash() {
  MemoryFlash flash = make_flash(1);
  Stores stores(flash);
  EXPECT_TRUE(stores.keys.save_key({Epoch{7}}));
  for (int count = 0; count < 2500; ++count) stores.send_message(kMaxPayloadBytes);
  return flash;
}

TEST(PageMapTest, CorruptHeaderInTheMiddleOfALogLosesNoRecord) {
  MemoryFlash flash = make_remapped_flash();
  const std::size_t logical_page = kOutboxRegion.first_page + kOutboxRegion.page_count / 2;
  std::size_t physical_page = 0;
  while (find_logical_page(flash, physical_page, kPageHeaderBytes) != logical_page) ++physical_page;
  ASSERT_NE(physical_page, logical_page);
  flash.corrupt_byte(physical_page * kFlashPageBytes + 5, 1);

  const Stores stores(flash);
  const OutboxRange range = stores.messages.get_outbox_range();
  EXPECT_GE(range.end - range.oldest, 1240U);
  for (auto sequence = range.oldest; sequence < range.end; sequence = sequence + 1) {
    ASSERT_TRUE(stores.messages.read_outbox(sequence));
  }
}

TEST(PageMapTest, PowerLossWhilePagesMoveKeepsEveryLog) {
  std::size_t confirmed_count = 0;
  const auto append_messages = [&](MemoryFlash& flash) {
    Stores stores(flash);
    confirmed_count = 2500;
    while (confirmed_count < 2540 &&
           stores.messages.append_outbox(kModelStream, {}, make_payload(1, kMaxPayloadBytes), {})) {
      ++confirmed_count;
      while (stores.keys.step_maintenance()) continue;
    }
  };
  interrupt_each_operation(make_remapped_flash(), 1, append_messages, [&](MemoryFlash& flash) {
    Stores stores(flash);
    for (int count = 0; count < 20; ++count) stores.send_message(kMaxPayloadBytes);
    EXPECT_EQ(stores.keys.load_key().value().epoch, Epoch{7});
    EXPECT_TRUE(stores.orders.find_record(0));
    for (std::size_t index = 2490; index < confirmed_count + 20; ++index) {
      ASSERT_TRUE(stores.messages.read_outbox(to_sequence(index)));
    }
  });
}

}  // namespace
}  // namespace fieldmesh
