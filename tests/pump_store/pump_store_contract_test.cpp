// What PumpNode may assume of every PumpStore.
#include <gmock/gmock.h>

#include "pump/memory_pump_store.h"
#include "support/pump_store_fixture.h"

namespace fieldmesh {
namespace {

using testing::ElementsAre;
using testing::ElementsAreArray;
using testing::IsEmpty;

struct MemoryFixture {
  void reopen_store() { store = MemoryPumpStore(*store); }

  std::optional<MemoryPumpStore> store{std::in_place};
};

template <typename Fixture>
struct PumpStoreContract : testing::Test, Fixture {};

using Fixtures = testing::Types<MemoryFixture, SqliteFixture>;
TYPED_TEST_SUITE(PumpStoreContract, Fixtures);

Command make_command(std::uint32_t destination, std::uint32_t sequence,
                     MessageKind kind = MessageKind::kApplication) {
  return {.destination = NodeId{destination},
          .id = {kStream, SequenceNumber{sequence}},
          .kind = kind,
          .payload = Payload(to_bytes("command")),
          .created_at = kStartTime,
          .updated_at = kStartTime};
}

std::vector<std::uint32_t> get_sequences(const std::vector<Command>& commands) {
  std::vector<std::uint32_t> sequences;
  sequences.reserve(commands.size());
  for (const Command& command : commands) sequences.push_back(to_underlying(command.id.sequence));
  return sequences;
}

TYPED_TEST(PumpStoreContract, StartsEmpty) {
  ASSERT_TRUE(this->store->commit_batch({}));
  EXPECT_EQ(this->store->get_last_inbox_cursor(), InboxCursor{0});
  EXPECT_FALSE(this->store->read_inbox(InboxCursor{0}));
  EXPECT_THAT(this->store->load_controllers(), IsEmpty());
  EXPECT_THAT(this->store->load_queued_commands(), IsEmpty());
}

TYPED_TEST(PumpStoreContract, ReturnsMessagesUnchangedInCursorOrder) {
  std::vector messages{make_message(1, 7, ""), make_message(2, kMaxNodeId, "'; DROP TABLE inbox"),
                       make_message(3, 7, std::string(kMaxPayloadBytes, '\0'))};
  messages[1].kind = MessageKind::kValve;
  messages[1].id.sequence = SequenceNumber{UINT32_MAX};
  ASSERT_TRUE(this->store->commit_batch({.messages = messages}));
  EXPECT_EQ(this->store->get_last_inbox_cursor(), InboxCursor{3});
  this->reopen_store();

  InboxCursor cursor{};
  for (const InboxMessage& expected : messages) {
    const auto actual = this->store->read_inbox(cursor);
    ASSERT_TRUE(actual);
    EXPECT_EQ(std::tie(actual->cursor, actual->source, actual->id, actual->kind),
              std::tie(expected.cursor, expected.source, expected.id, expected.kind));
    EXPECT_THAT(actual->payload, ElementsAreArray(expected.payload));
    cursor = actual->cursor;
  }
  EXPECT_EQ(this->store->get_last_inbox_cursor(), cursor);
  EXPECT_FALSE(this->store->read_inbox(cursor));
  EXPECT_FALSE(this->store->read_inbox(InboxCursor{UINT64_MAX}));
}

TYPED_TEST(PumpStoreContract, ReplacesControllerRowsById) {
  ASSERT_TRUE(this->store->commit_batch({.controllers = {{NodeId{9}, {1}}, {NodeId{3}, {2}}}}));
  ASSERT_TRUE(this->store->commit_batch({.controllers = {{NodeId{9}, {0, 4}}}}));
  this->reopen_store();

  const auto rows = this->store->load_controllers();
  ASSERT_EQ(rows.size(), 2);
  EXPECT_EQ(rows[0].id, NodeId{3});
  EXPECT_THAT(rows[0].bytes, ElementsAre(2));
  EXPECT_THAT(rows[1].bytes, ElementsAre(0, 4));
}

TYPED_TEST(PumpStoreContract, UpdatesCommandsWithoutReorderingThem) {
  ASSERT_TRUE(this->store->commit_batch(
      {.commands = {make_command(9, 30), make_command(7, 20), make_command(8, 10)}}));
  Command expected = make_command(7, 20);
  expected.state = MessageState::kAcknowledged;
  expected.valve_outcome = ValveOutcome::kExpired;
  expected.updated_at += 1ms;
  ASSERT_TRUE(this->store->commit_batch({.commands = {expected, make_command(9, 30)}}));
  this->reopen_store();

  EXPECT_THAT(get_sequences(this->store->load_queued_commands()), ElementsAre(30, 10));
  EXPECT_FALSE(this->store->find_command(NodeId{8}, expected.id));
  const auto actual = this->store->find_command(NodeId{7}, expected.id);
  ASSERT_TRUE(actual);
  EXPECT_EQ(
      std::tie(actual->state, actual->valve_outcome, actual->created_at, actual->updated_at),
      std::tie(expected.state, expected.valve_outcome, expected.created_at, expected.updated_at));
  EXPECT_THAT(actual->payload, ElementsAreArray(expected.payload));
}

TYPED_TEST(PumpStoreContract, ReplacesAssignedIdsOnlyIfTheBatchHasThem) {
  ASSERT_TRUE(this->store->commit_batch({.assigned_ids = std::set{NodeId{1}, NodeId{2}}}));
  ASSERT_TRUE(this->store->commit_batch({.assigned_ids = std::set{NodeId{2}, NodeId{3}}}));
  ASSERT_TRUE(this->store->commit_batch({}));
  EXPECT_THAT(this->store->load_assigned_ids(), ElementsAre(NodeId{2}, NodeId{3}));
}

TYPED_TEST(PumpStoreContract, ReplacesTheTableVersionOnlyIfTheBatchHasOne) {
  EXPECT_EQ(this->store->load_table_version(), std::nullopt);
  for (const std::uint16_t version : std::array<std::uint16_t, 2>{0, UINT16_MAX}) {
    ASSERT_TRUE(this->store->commit_batch({.table_version = version}));
    ASSERT_TRUE(this->store->commit_batch({}));
    EXPECT_EQ(this->store->load_table_version(), version);
  }
}

TYPED_TEST(PumpStoreContract, ListsValveCommandsNewestFirst) {
  constexpr auto kValve = MessageKind::kValve;
  ASSERT_TRUE(this->store->commit_batch(
      {.commands = {make_command(7, 1, kValve), make_command(7, 2, kValve), make_command(7, 3),
                    make_command(7, 4, kValve), make_command(8, 5, kValve)}}));
  EXPECT_THAT(get_sequences(this->store->list_valve_commands(NodeId{7}, 2)), ElementsAre(4, 2));
  EXPECT_EQ(this->store->list_valve_commands(NodeId{7}, SIZE_MAX).size(), 3);
  EXPECT_THAT(this->store->list_valve_commands(NodeId{7}, 0), IsEmpty());
}

}  // namespace
}  // namespace fieldmesh
