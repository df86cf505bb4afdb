#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <set>

#include "support/storage/message_store_model.h"

namespace fieldmesh {
namespace {

static_assert(sizeof(FlashMessageStore) <= 1072 + sizeof(PumpHistory) + sizeof(RevokedPumpIds) +
                                               kRequestTagCount * sizeof(RequestTag) +
                                               2 * sizeof(InboxLog::ReadHint) + sizeof(void*));

/// A flash image and the model of its contents.
struct Image {
  MemoryFlash flash;
  MessageStoreModel model;
};

/// Both rings have wrapped, and the last `queued_count` readings are not acknowledged.
Image make_wrapped_image(std::size_t queued_count) {
  Image image;
  FlashMessageStore store(image.flash);
  bool is_stored = image.model.apply_action(store, Action::kOpenStream, 0) &&
                   image.model.apply_action(store, Action::kSaveValve, 20);
  for (std::size_t index = 0; index < 1500; ++index) {
    is_stored &=
        image.model.apply_action(store, Action::kSend, kMaxPayloadBytes) &&
        image.model.apply_action(store, Action::kAcknowledge, index < queued_count ? 0 : 1) &&
        image.model.apply_action(store, Action::kReceive, kMaxPayloadBytes);
  }
  EXPECT_TRUE(is_stored);
  return image;
}

TEST(FlashMessageStoreTest, WrappedRingsKeepRecentMessagesMarksAndValveRecord) {
  auto [flash, model] = make_wrapped_image(10);
  const FlashMessageStore store(flash);
  EXPECT_EQ(model.find_difference(store), "");
  EXPECT_GE(model.outbox.size() - to_underlying(store.get_outbox_range().oldest), 1150U);
  EXPECT_FALSE(store.read_outbox(SequenceNumber{0}));
  EXPECT_GT(store.read_inbox(InboxCursor{0}).value().cursor, InboxCursor{1});
}

TEST(FlashMessageStoreTest, UnreadMessagesAreNeverEvictedAndDoNotBlockValveMessages) {
  constexpr std::uint32_t kCapacity = 152;
  MemoryFlash flash;
  FlashMessageStore store(flash);
  const auto payload = make_payload(0, kMaxPayloadBytes);
  std::uint32_t count = 0;
  const auto append_message = [&](MessageKind kind) {
    const bool is_stored =
        store.append_inbox(kModelPump, {kModelStream, SequenceNumber{count}}, kind, payload);
    count += is_stored ? 1 : 0;
    finish_maintenance(store);
    return is_stored;
  };
  while (count <= kCapacity && append_message(MessageKind::kApplication)) continue;
  EXPECT_EQ(count, kCapacity);
  while (count < 1000) ASSERT_TRUE(append_message(MessageKind::kValve));

  const FlashMessageStore reloaded(flash);
  for (std::uint32_t index = 0; index < kCapacity; ++index) {
    EXPECT_EQ(reloaded.read_inbox(InboxCursor{index}).value().cursor, InboxCursor{index + 1});
  }
  store.release_inbox(InboxCursor{18});  // A page holds 19.
  EXPECT_FALSE(append_message(MessageKind::kApplication));
  store.release_inbox(InboxCursor{19});
  EXPECT_TRUE(append_message(MessageKind::kApplication));
  EXPECT_EQ(store.read_inbox({}).value().cursor, InboxCursor{20});
}

TEST(FlashMessageStoreTest, MinimumRetentionOfReadMessagesIsExact) {
  MemoryFlash flash;
  FlashMessageStore store(flash);
  std::size_t min_held_count = SIZE_MAX;
  for (std::size_t count = 1; count <= 400; ++count) {
    store.release_inbox(store.get_last_inbox_cursor());
    // Each message starts a stream, so that it takes a full record.
    ASSERT_TRUE(store.append_inbox(kModelPump, {StreamId{count}, {}}, MessageKind::kApplication,
                                   make_payload(count, kMaxPayloadBytes)));
    const std::size_t evicted_count = to_underlying(store.read_inbox({}).value().cursor) - 1;
    if (evicted_count > 0) min_held_count = std::min(min_held_count, count - evicted_count);
  }
  EXPECT_EQ(min_held_count, kMinHeldApplicationCount);
  EXPECT_EQ(min_held_count, 103U);  // As in docs/storage.md.
}

TEST(FlashMessageStoreTest, CorruptInboxByteLosesAtMostOneMessage) {
  constexpr std::size_t kMessageCount = 2 * 19 + 5;
  auto [initial_flash, model] = Image{};
  FlashMessageStore initial_store(initial_flash);
  ASSERT_TRUE(model.apply_action(initial_store, Action::kOpenStream, 0));
  while (model.inbox.size() < kMessageCount) {
    ASSERT_TRUE(model.apply_action(initial_store, Action::kReceive, kMaxPayloadBytes));
  }
  // Each byte of the first three records of the middle page and of the last one.
  for (const std::size_t page : {1, 2}) {
    for (std::size_t offset = kPageHeaderBytes; offset < 700; ++offset) {
      MemoryFlash flash = initial_flash;
      flash.corrupt_byte((kInboxApplicationRegion.first_page + page) * kFlashPageBytes + offset, 1);
      const FlashMessageStore store(flash);
      std::size_t count = 0;
      for (auto message = store.read_inbox({}); message;
           message = store.read_inbox(message->cursor), ++count) {
        ASSERT_EQ(message->id, model.inbox.at(to_underlying(message->cursor) - 1).id);
      }
      ASSERT_GE(count, kMessageCount - 1) << "page " << page << ", offset " << offset;
      ASSERT_TRUE(std::ranges::equal(store.get_inbox_marks(), model.marks));
    }
  }
}

TEST(FlashMessageStoreTest, CorruptLastMessageKeepsItsNumber) {
  for (const auto& [action, size, region] :
       {std::tuple{Action::kSend, kMaxPayloadBytes, kOutboxRegion},
        {Action::kReceive, kMaxPayloadBytes, kInboxApplicationRegion},
        {Action::kReceive, 2, kInboxControlRegion}}) {
    auto [initial, model] = Image{};
    FlashMessageStore initial_store(initial);
    ASSERT_TRUE(model.apply_action(initial_store, Action::kOpenStream, 0));
    for (std::size_t count = 1; count <= 4; ++count) {
      const std::size_t begin =
          std::max(kPageHeaderBytes, measure_written_bytes(initial, region.first_page));
      ASSERT_TRUE(model.apply_action(initial_store, action, size));
      const std::size_t end = measure_written_bytes(initial, region.first_page);
      ASSERT_GT(end, begin);
      for (std::size_t offset = begin; offset < end; ++offset) {
        MemoryFlash flash = initial;
        flash.corrupt_byte(region.first_page * kFlashPageBytes + offset,
                           static_cast<std::uint8_t>(1U << offset % 8));
        const FlashMessageStore store(flash);
        ASSERT_EQ(store.get_outbox_range().end, to_sequence(model.outbox.size())) << offset;
        ASSERT_EQ(store.get_last_inbox_cursor(), InboxCursor{model.inbox.size()}) << offset;
      }
    }
  }
}

TEST(FlashMessageStoreTest, RelativeMessagesAreNotDecodedWithoutTheirBases) {
  auto [flash, model] = Image{};
  FlashMessageStore store(flash);
  for (const int message_count : {19 + 10, 1}) {  // The second stream's is not a base.
    ASSERT_TRUE(model.apply_action(store, Action::kOpenStream, model.inbox.size()));
    for (int count = 0; count < message_count; ++count) {
      ASSERT_TRUE(model.apply_action(store, Action::kReceive, kMaxPayloadBytes));
    }
  }
  for (const std::size_t offset : {20, 300}) {
    flash.corrupt_byte((kInboxApplicationRegion.first_page + 1) * kFlashPageBytes + offset, 1);
  }
  const InboxMessage message = store.read_inbox(InboxCursor{19}).value();
  EXPECT_EQ(message.cursor, InboxCursor{30});
  EXPECT_EQ(message.id, model.inbox[29].id);
}

TEST(FlashMessageStoreTest, RefusedReadingDoesNotReappearAfterAnInboxWrite) {
  MemoryFlash flash;
  FlashMessageStore store(flash);
  finish_maintenance(store);
  flash.inject_io_errors(1, 2);  // The sync and the first wipe fail.
  ASSERT_FALSE(store.append_outbox(kModelStream, {}, {}, {}));
  ASSERT_TRUE(store.save_valve_record({}));
  EXPECT_EQ(FlashMessageStore(flash).get_outbox_range().end, SequenceNumber{0});
}

class FullOutboxTest : public testing::TestWithParam<std::size_t> {};

TEST_P(FullOutboxTest, RefusesMessagesButReceivesAndCompletes) {
  auto [flash, model] = make_wrapped_image(0);
  FlashMessageStore store(flash);
  while (model.apply_action(store, Action::kSend, GetParam())) continue;
  model.outbox.pop_back();
  EXPECT_GE(model.outbox.size() - model.first_queued, 1240U);
  EXPECT_EQ(store.append_outbox(kModelStream, {}, make_payload(0, GetParam()), {}),
            tl::unexpected(SendError::kOutboxFull));
  for (int index = 0; index < 300; ++index) {
    ASSERT_TRUE(model.apply_action(store, Action::kReceive, kMaxPayloadBytes));
  }
  EXPECT_EQ(model.find_difference(FlashMessageStore(flash), 1300), "");
  while (model.first_queued < model.outbox.size()) {
    ASSERT_TRUE(model.apply_action(store, Action::kAcknowledge, 1));
    ASSERT_TRUE(model.apply_action(store, Action::kFail, 1));
  }
  EXPECT_TRUE(model.apply_action(store, Action::kSend, GetParam()));
  EXPECT_EQ(model.find_difference(FlashMessageStore(flash), 100), "");
}

INSTANTIATE_TEST_SUITE_P(PayloadSizes, FullOutboxTest, testing::Values(0, kMaxPayloadBytes));

TEST(FlashMessageStoreTest, WearAllowsTenYearsAndWritesNeverWaitForErase) {
  constexpr std::uint64_t kReadingCount = 25'000;
  constexpr std::uint64_t kTenYearReadingCount = 3653ULL * 24 * 3600 / 30;
  auto [flash, model] = Image{};
  FlashMessageStore store(flash);
  for (std::uint64_t index = 0; index < kReadingCount; ++index) {
    const std::uint64_t erase_step_count = flash.get_counters().erase_step_count;
    ASSERT_TRUE(model.apply_action(store, Action::kSend, kMaxPayloadBytes));
    ASSERT_TRUE(model.apply_action(store, Action::kAcknowledge, 1));
    ASSERT_EQ(flash.get_counters().erase_step_count, erase_step_count);
    finish_maintenance(store);
  }
  for (std::size_t page_index = 0; page_index < kFlashPageCount; ++page_index) {
    const std::uint64_t write_cycle_count = flash.get_erase_count(page_index) + 1;
    EXPECT_LE(write_cycle_count * kTenYearReadingCount / kReadingCount, 10'000U);
  }
}

TEST(FlashMessageStoreTest, PowerLossAtEachOperationIsAtomic) {
  const Image initial = make_wrapped_image(5);
  MessageStoreModel confirmed;
  MessageStoreModel attempted;
  const auto run_actions = [&](MemoryFlash& flash) {
    FlashMessageStore store(flash);
    confirmed = attempted = initial.model;
    for (std::size_t index = 0; index < 120; ++index) {  // Enough to erase a page of each ring.
      const auto action = static_cast<Action>(index % 6);
      const bool is_message = action == Action::kSend || action == Action::kReceive;
      if (!attempted.apply_action(store, action, is_message ? kMaxPayloadBytes : index % 5)) return;
      confirmed = attempted;
    }
  };
  interrupt_each_operation(initial.flash, 2, run_actions, [&](MemoryFlash& flash) {
    FlashMessageStore store(flash);
    MessageStoreModel model = attempted.find_difference(store, 0).empty() ? attempted : confirmed;
    EXPECT_TRUE(model.apply_action(store, Action::kSend, kMaxPayloadBytes));
    EXPECT_TRUE(model.apply_action(store, Action::kReceive, kMaxPayloadBytes));
    EXPECT_EQ(model.find_difference(FlashMessageStore(flash), 30), "");
  });
}

RC_GTEST_PROP(FlashMessageStoreTest, MatchesModelUnderFaults, ()) {
  static const std::array images{make_wrapped_image(0), make_wrapped_image(1150)};
  auto [flash, model] = images.at(*rc::gen::element(0, 1));
  for (int boot_count = 0; boot_count < 3; ++boot_count) {
    FlashMessageStore store(flash);
    flash.schedule_power_loss(*rc::gen::inRange(0, 1000));
    flash.inject_io_errors(*rc::gen::inRange(0, 500), *rc::gen::inRange(0, 8));
    std::vector<MessageStoreModel> possible_models;  // A failed write can still be durable.
    // That of the first queued message. It is written in place, so later writes do not void it.
    MessageState failed_completion = MessageState::kQueued;
    while (!flash.has_lost_power()) {
      const auto action = static_cast<Action>(*rc::gen::element(0, 0, 0, 1, 2, 3, 4, 4, 5));
      MessageStoreModel next = model;
      const bool is_accepted =
          next.apply_action(store, action, *rc::gen::element(0, 1, 3, 32, 200));
      if (next.first_queued != model.first_queued) {
        if (is_accepted)
          failed_completion = MessageState::kQueued;
        else if (failed_completion == MessageState::kQueued)
          failed_completion = next.outbox[model.first_queued].state;
      }
      (is_accepted ? model : possible_models.emplace_back()) = std::move(next);
      store.step_maintenance();
      RC_ASSERT(model.find_difference(store, 1).empty());
    }
    flash.cycle_power(*rc::gen::arbitrary<std::uint64_t>());
    const FlashMessageStore loaded(flash);
    const std::size_t first_queued = model.first_queued;
    possible_models.push_back(model);
    for (MessageStoreModel& possible : possible_models) {
      if (possible.find_difference(loaded, 200).empty()) model = possible;
      if (failed_completion == MessageState::kQueued || possible.first_queued != first_queued ||
          first_queued == possible.outbox.size())
        continue;
      possible.outbox[possible.first_queued++].state = failed_completion;
      if (possible.find_difference(loaded, 200).empty()) model = possible;
    }
    const std::string difference = model.find_difference(loaded, 200);
    RC_LOG() << difference;
    RC_ASSERT(difference.empty());
  }
}

TEST(FlashMessageStoreTest, CorruptPageLosesOnlyItsOwnRecords) {
  Image initial = make_wrapped_image(100);
  FlashMessageStore initial_store(initial.flash);
  const auto get_last_page = [&] {
    return get_page(RecordLog(initial.flash, kInboxControlRegion, 0).get_end() - 1);
  };
  std::set<std::uint32_t> checkpoint_pages;
  for (int count = 0; count < 80; ++count) {
    ASSERT_TRUE(initial.model.apply_action(initial_store, Action::kSaveValve, 20));
    checkpoint_pages.insert(get_last_page());
  }
  ASSERT_GE(checkpoint_pages.size(), 2U);
  for (std::size_t page = 0; page < kMessageRegion.page_count; page += 3) {
    SCOPED_TRACE(page);
    MemoryFlash flash = initial.flash;
    flash.corrupt_page(kMessageRegion.first_page + page, page);
    FlashMessageStore store(flash);
    std::size_t lost_count = 0;
    for (std::size_t index = 1200; index < initial.model.outbox.size(); ++index) {
      const auto message = store.read_outbox(to_sequence(index));
      lost_count += message ? 0 : 1;
      if (!message) continue;
      EXPECT_TRUE(std::ranges::equal(message->payload, make_payload(index, kMaxPayloadBytes)));
      EXPECT_TRUE(index < initial.model.first_queued || message->state == MessageState::kQueued);
    }
    EXPECT_LE(lost_count, 18U);
    EXPECT_TRUE(std::ranges::equal(store.get_valve_record(), initial.model.valve_record));
    EXPECT_GE(store.get_last_inbox_cursor(), InboxCursor{initial.model.inbox.size() - 18});
    const MessageId id = store.append_outbox(StreamId{9}, {}, {}, {}).value();
    EXPECT_EQ(FlashMessageStore(flash).read_outbox(id.sequence).value().id, id);
  }
}

TEST(FlashMessageStoreTest, RevokedPumpSurvivesEvictions) {
  MemoryFlash flash;
  FlashMessageStore store(flash);
  store.record_revoked_pump(NodeId{7});
  for (int checkpoint_index = 0; checkpoint_index < 3000; ++checkpoint_index)
    ASSERT_TRUE(store.save_inbox_marks({}));
  const FlashMessageStore restarted(flash);
  EXPECT_TRUE(restarted.is_pump_revoked(NodeId{7}));
  EXPECT_FALSE(restarted.is_pump_revoked(NodeId{8}));
}

TEST(FlashMessageStoreTest, RevokedPumpSurvivesThreeCorruptRecords) {
  MemoryFlash flash;
  FlashMessageStore(flash).record_revoked_pump(NodeId{7});
  const std::size_t address = kInboxControlRegion.first_page * kFlashPageBytes + kPageHeaderBytes;
  for (const std::size_t index : {0, 1, 3})
    flash.corrupt_byte(address + index * get_record_bytes(3), 0x40);
  EXPECT_TRUE(FlashMessageStore(flash).is_pump_revoked(NodeId{7}));
}

}  // namespace
}  // namespace fieldmesh
