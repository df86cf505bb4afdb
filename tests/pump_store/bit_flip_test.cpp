// Flips single bits of the databases. Each reader must give the right answer or an error.
// FIELDMESH_FLIP_STRIDE=1 flips every bit of the used bytes, instead of every 151st.
#include <fmt/format.h>
#include <gtest/gtest.h>

#include <fstream>

#include "host/file.h"
#include "host/text.h"
#include "pump_store/inbox_query.h"
#include "pump_store/range_table.h"
#include "pump_store/row_verification.h"
#include "station/program_store.h"
#include "station/service_state.h"
#include "support/pump_store_fixture.h"

namespace fieldmesh {
namespace {

using ReadAnswer = std::function<std::string()>;

std::size_t get_flip_stride() {
  const char* text = std::getenv("FIELDMESH_FLIP_STRIDE");  // NOLINT(concurrency-mt-unsafe)
  return text != nullptr ? std::stoul(text) : 151;
}

void write_byte(const std::filesystem::path& path, std::size_t offset, char byte) {
  std::fstream(path, std::ios::in | std::ios::out | std::ios::binary)
      .seekp(static_cast<std::streamoff>(offset))
      .put(byte);
}

/// Calls `check_file` while each `stride`-th bit from `begin` on is flipped. It skips unused space.
void flip_bits(const std::filesystem::path& path, std::size_t begin, std::size_t stride,
               const std::function<void()>& check_file, std::size_t end = SIZE_MAX) {
  const std::string contents = read_file(path).value().substr(0, end);
  for (std::size_t bit = 8 * begin; bit < 8 * contents.size(); bit += stride) {
    const std::size_t offset = bit / 8;
    if (contents.compare(offset, 8, std::string(8, '\0')) == 0) continue;
    SCOPED_TRACE(fmt::format("page {}, byte {}, bit {}", offset / kDatabasePageBytes + 1,
                             offset % kDatabasePageBytes, bit % 8));
    write_byte(path, offset, static_cast<char>(contents[offset] ^ (1U << (bit % 8))));
    check_file();
    write_byte(path, offset, contents[offset]);
  }
}

std::string list_messages(const Database& database, InboxFilter filter) {
  filter.max_count = 50;
  std::string text;
  for (std::size_t page = 0; page < 100; ++page) {
    const std::vector<StoredMessage> messages = query_inbox(database, filter);
    if (messages.empty()) return text;
    for (const auto& [message, received_at, earliest_sent_at, reading_cursor] : messages) {
      text += fmt::format("{} {} {} {} {} {}\n", to_underlying(reading_cursor), message.source,
                          to_underlying(message.id.sequence), to_underlying(message.kind),
                          received_at.time_since_epoch().count(), encode_hex(message.payload));
    }
    filter.advance_past(messages.back().message.cursor);
  }
  return "endless";
}

struct BitFlipTest : testing::Test, SqliteFixture {
  static constexpr std::uint32_t kMessageCount = 480;

  BitFlipTest() {
    for (std::uint32_t cursor = 1; cursor <= kMessageCount; cursor += 40) {
      if (cursor % 240 == 1) {
        reopen_store();
        store->start_cursor_range();
      }
      PumpBatch batch;
      for (std::uint32_t index = cursor; index < cursor + 40; ++index)
        batch.messages.push_back(make_message(index, 7 + index % 3, fmt::to_string(index)));
      for (const std::uint8_t id : Bytes<3>{7, 8, 9})
        batch.controllers.push_back({NodeId{id}, {id, 1}});
      batch.commands.push_back({.destination = NodeId{7},
                                .id = {kStream, SequenceNumber{cursor}},
                                .payload = Payload(to_bytes("command"))});
      EXPECT_TRUE(store->commit_batch(batch));
      clock.time += 1min;
    }
    EXPECT_TRUE(store->commit_batch({.ranges = {make_reading_range(RangeState::kStored, 1, 9)}}));
    EXPECT_EQ(store->prune_inbox(InboxCursor{10}, 10), 10);
    store.reset();
  }

  /// Returns nullopt for an error.
  std::vector<std::optional<std::string>> read_answers() {
    std::vector<std::optional<std::string>> answers;
    const auto add_answer = [&](const ReadAnswer& read_answer) {
      answers.emplace_back();
      try_store_access([&] { answers.back() = read_answer(); });
    };
    const Database database(fmt::format("file:{}?immutable=1", path.native()),
                            Database::Access::kReadOnly);
    const TimeRange period{kStartTime + 8min, kStartTime + 9min};
    for (const bool is_newest_first : {false, true}) {
      for (InboxFilter filter : std::initializer_list<InboxFilter>{
               {}, {.after = InboxCursor{470}}, {.sources = {NodeId{8}}}, {.received = period}}) {
        filter.is_newest_first = is_newest_first;
        add_answer([&] { return list_messages(database, filter); });
      }
    }
    return answers;
  }
};

TEST_F(BitFlipTest, InboxReaderGetsEveryMessageInOrderOrAnError) {
  const auto expected = read_answers();
  for (const auto& answer : expected) ASSERT_FALSE(answer.value().empty());
  std::size_t error_count = 0;
  flip_bits(path, kDatabasePageBytes, get_flip_stride(), [&] {
    const auto answers = read_answers();
    for (std::size_t index = 0; index < answers.size(); ++index) {
      error_count += answers[index] ? 0 : 1;
      EXPECT_TRUE(!answers[index] || answers[index] == expected[index]) << "query " << index;
    }
  });
  EXPECT_GT(error_count, 0);
}

TEST_F(BitFlipTest, DamageOutsideAPeriodDoesNotStopItsQuery) {
  const auto list_period = [&](int minute) {
    const Database database(path, Database::Access::kReadOnly);
    const TimeRange period{kStartTime + 1min * minute, kStartTime + 1min * (minute + 1)};
    std::string text;
    for (const bool is_newest_first : {false, true}) {
      for (const auto& sources : {std::set<NodeId>{}, std::set{NodeId{8}}}) {
        text += list_messages(
            database, {.sources = sources, .received = period, .is_newest_first = is_newest_first});
      }
    }
    return text;
  };
  const std::string expected = list_period(5);
  Database(path, Database::Access::kReadWrite)
      .execute_statement(
          "UPDATE inbox_details SET checksum = checksum + 1 WHERE cursor IN (13, 190, 250, 478)");
  EXPECT_EQ(list_period(5), expected);
  EXPECT_EQ(list_period(20), "");
  for (const int minute : {0, 4, 6, 11}) EXPECT_THROW(list_period(minute), CorruptDatabaseError);
}

TEST_F(BitFlipTest, DamagedClockSpansStopNoReadingAfterALoss) {
  reopen_store();
  ASSERT_TRUE(store->commit_batch({.refilling_ids = {NodeId{7}}}));
  store.reset();
  std::size_t page = 0;
  {
    Database database(path, Database::Access::kReadWrite);
    ASSERT_TRUE(load_disk_loss(database));
    page = database.query_integer<std::size_t>(
        "SELECT rootpage FROM sqlite_schema WHERE name = 'clock_spans'");
    database.execute_script("PRAGMA wal_checkpoint(TRUNCATE)");
  }
  write_byte(path, (page - 1) * kDatabasePageBytes, 0);
  reopen_store();
  EXPECT_TRUE(store->commit_batch({.messages = {make_message(kMessageCount + 1)}}));
}

/// Calls `check_file` for each bit of the used bytes of the first page of `table`.
void flip_table_bits(const std::filesystem::path& path, std::string_view table, std::size_t stride,
                     const std::function<void()>& check_file) {
  const auto page =
      Database(path, Database::Access::kReadWrite)
          .query_integer<std::size_t>(
              "SELECT rootpage FROM sqlite_schema WHERE name = CAST(? AS TEXT)", to_bytes(table));
  SCOPED_TRACE(table);
  flip_bits(path, (page - 1) * kDatabasePageBytes, stride, check_file, page * kDatabasePageBytes);
}

TEST_F(BitFlipTest, AuxiliaryTablesGiveNoValueThatWasNotWritten) {
  reopen_store();
  const HeardDeviceMap devices{{NodeId{300}, NodeId{40}}};
  ASSERT_TRUE(store->commit_batch({.cancels = {{NodeId{7}, "", true}},
                                   .assigned_ids = std::set{NodeId{500}},
                                   .table_version = 600,
                                   .heard_devices = devices}));
  const ValveEvent event = store->load_valve_events().at(0);
  store.reset();
  const auto open_database = [&] {
    return Database(fmt::format("file:{}?immutable=1", path.native()), Database::Access::kReadOnly);
  };
  for (const char* table : {"heard_devices", "borrowed_ids", "assignment_table", "valve_events"}) {
    std::size_t refused_backup_count = 0;
    flip_table_bits(path, table, 1, [&] {
      // A known issue: a damaged header can make a row look like one of schema 6.
      bool lacks_checksum = false;
      try_store_access([&] {
        lacks_checksum = std::string_view(table) != "valve_events" &&
                         open_database().query_integer<bool>(
                             fmt::format("SELECT 1 FROM {} WHERE checksum IS NULL", table));
      });
      if (lacks_checksum) return;
      const SqlitePumpStore reader(open_database(), clock);
      for (const auto& device : reader.load_heard_devices()) EXPECT_EQ(device, *devices.begin());
      for (const NodeId id : reader.load_assigned_ids())
        EXPECT_TRUE(id == NodeId{500} || id == kNoNode);
      EXPECT_EQ(reader.load_table_version().value_or(600), 600);
      try_store_access([&] {
        for (const auto& [controller, kind, time] : reader.load_valve_events()) {
          EXPECT_TRUE(controller == event.controller && kind == event.kind &&
                      time.boot_id == event.time.boot_id && time.uptime == event.time.uptime);
        }
      });
      if (refused_backup_count == 0 && reader.find_damage())
        refused_backup_count +=
            try_store_access([&] { verify_row_checksums(open_database()); }) ? 0 : 1;
    });
    EXPECT_EQ(refused_backup_count, 1) << table;
  }
}

struct ProgramDamageTest : testing::Test {
  static constexpr WallTime kMidnight{std::chrono::days(21'000)};

  ProgramDamageTest() {
    station::ProgramStore::create_file(directory);
    station::ProgramStore store(directory);
    store.save_program(program, timetable, {kMidnight - 1h, 1, 1h});
    store.start_run(timetable, list_occurrences(program, kMidnight - 1s, kMidnight).at(0), clocks);
    store.change_program("night", station::ProgramChange::kPause, clocks);
  }

  TemporaryDirectory root;
  const station::PumpDirectory directory{root.get_path()};
  const std::filesystem::path path = directory.get_program_path();
  const HostClocks clocks{kMidnight, 1, 2h};
  const station::Program program{"night", 0s, 0x7F, "UTC", {{"North", 60s}}};
  const station::ProgramRun timetable{
      .program_name = "night",
      .time_zone = "UTC",
      .batches = {{.begin = 0s, .end = 60s, .valves = {{NodeId{2}}}}}};
};

TEST_F(ProgramDamageTest, FlippedBitChangesNoProgramOrRunUnnoticed) {
  const auto read_contents = [&] {
    const station::ProgramStore store(directory);
    std::string text;
    for (const station::StoredProgram& stored : store.load_programs()) {
      if (!stored.error.empty()) throw StoreError(stored.error);
      text += fmt::format("{} {} {}", encode_program(stored.program).dump(), stored.is_paused,
                          stored.effective_at.time_since_epoch().count());
    }
    if (const auto stored = store.find_run({.id = 1}))
      text += fmt::format("{} {}", serialize_run(stored->run), stored->run.is_stopped);
    for (const station::RunBatch& batch : store.load_timetable(program).batches) {
      EXPECT_EQ(batch.end, 60s);
      for (const station::RunValve& valve : batch.valves) EXPECT_EQ(valve.controller, NodeId{2});
    }
    store.check_damage();
    return text;
  };
  const std::string expected = read_contents();
  for (const char* table : {"programs", "runs", "timetables"}) {
    flip_table_bits(path, table, 3,
                    [&] { try_store_access([&] { EXPECT_EQ(read_contents(), expected); }); });
  }
}

TEST_F(ProgramDamageTest, OnlySettingAProgramRepairsItAndResumingDeletesItsDamagedRun) {
  Database(path, Database::Access::kReadWrite)
      .execute_script("UPDATE programs SET checksum = 1; UPDATE runs SET checksum = 1");
  station::ProgramStore store(directory);
  store.record_clock(kMidnight - 2h);
  EXPECT_FALSE(store.load_program("night").error.empty());
  store.save_program(program, timetable, clocks);
  EXPECT_EQ(store.load_program("night").error, "");
  EXPECT_TRUE(store.load_program("night").is_paused);
  EXPECT_FALSE(store.find_run({.id = 1}));
  EXPECT_THROW(store.check_damage(), CorruptDatabaseError);
  store.change_program("night", station::ProgramChange::kResume, clocks);
  EXPECT_TRUE(store.list_unfinished_runs().empty());
  EXPECT_TRUE(store.list_due_starts(store.load_program("night"), kMidnight + 1s).empty());
}

TEST(PublishPositionTest, FlippedBitNeverAdvancesThePosition) {
  const TemporaryDirectory root;
  const station::PumpDirectory directory(root.get_path());
  const station::PublishPosition position{client::BootId{0x1234'5678'9ABC}, InboxCursor{5},
                                          InboxCursor{10}, station::ConnectionId{77}, 3};
  station::replace_publish_position(directory, position);
  flip_bits(directory.get_service_state_path(), 0, 1, [&] {
    try_store_access([&] {
      const station::PublishPosition loaded = station::read_publish_position(directory);
      EXPECT_TRUE(loaded == position || loaded == station::PublishPosition{});
    });
  });
}

}  // namespace
}  // namespace fieldmesh
