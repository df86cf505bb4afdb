#include "core/routing/reverse_paths.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

#include <map>

#include "radio/random.h"

namespace fieldmesh {
namespace {

constexpr NodeId kId{5};

/// A table of `SetSize` entries per set, beside a session with every neighbour.
template <std::size_t SetSize>
struct TestPaths {
  TestPaths() {
    for (std::uint32_t index = 0; index < kMaxSessionCount; ++index) add_neighbor();
  }
  void add_neighbor() {
    neighbors.start_session(neighbors.add_neighbor(NodeId{++last_id}, {}), {}, 20, {});
    dispatch_events();
  }
  void dispatch_events() {
    while (const auto event = neighbors.pop_event()) paths.handle_link_change(*event);
  }
  void learn_path(NodeId id, unsigned serial, NeighborIndex index) {
    paths.learn_path(id, static_cast<std::uint8_t>(serial), neighbors[index]);
  }
  /// Returns -1 if there is no path.
  int find_index(NodeId id) const {
    const Neighbor* neighbor = paths.find_path(id);
    return neighbor != nullptr ? neighbor->index : -1;
  }

  std::uint32_t last_id = 0;
  NeighborTable neighbors;
  std::array<ReversePaths::Entry, SetSize * ReversePaths::kSetCount> entries{};
  ReversePaths paths{neighbors, entries};
};

/// Returns ids that compete for the entries of one set.
std::vector<NodeId> find_colliding_ids(std::size_t count) {
  TestPaths<1> table;
  // The first overflow gives one set a default neighbour.
  for (std::uint32_t id = 0; id <= ReversePaths::kSetCount; ++id)
    table.learn_path(NodeId{id}, 0, 0);
  std::vector<NodeId> ids;
  for (std::uint32_t id = kMaxNodeId; ids.size() < count; --id) {
    if (table.find_index(NodeId{id}) == 0) ids.push_back(NodeId{id});
  }
  return ids;
}

TEST(ReversePaths, EntryOutlivesAnOutageOfThePump) {
  TestPaths<2> table;
  table.learn_path(kId, 0, 27);
  for (Instant now{}; now < Instant{1h}; now += 1s) table.paths.run_timers(now);
  EXPECT_EQ(table.find_index(kId), 27);
}

TEST(ReversePaths, OvertakenOrReturningPacketChangesNoPath) {
  TestPaths<1> table;
  table.learn_path(kId, 1, 7);
  for (const unsigned serial : {1U, 0U, 127U}) table.learn_path(kId, serial, 8);
  EXPECT_EQ(table.find_index(kId), 7);
  table.learn_path(kId, 2, 8);
  EXPECT_EQ(table.find_index(kId), 8);
}

TEST(ReversePaths, RestartWithASerialJustBehindMisroutesAtMostFourAnswers) {
  for (unsigned first_serial = 0; first_serial < 128; ++first_serial) {
    TestPaths<1> table;
    table.learn_path(kId, 1, 7);
    for (unsigned count = 0; count < 5; ++count) {
      table.learn_path(kId, (first_serial + count) % 128, 8);
    }
    EXPECT_EQ(table.find_index(kId), 8) << "first_serial " << first_serial;
  }
}

TEST(ReversePaths, KeepaliveReplacesAForgedSerialThatHasHiddenTwoPackets) {
  TestPaths<1> table;
  table.paths.run_timers({});
  table.learn_path(kId, 1, 7);
  for (const unsigned serial : {126U, 127U}) table.learn_path(kId, serial, 8);
  for (Instant now{}; now < Instant{kKeepaliveInterval}; now += 1s) table.paths.run_timers(now);
  table.learn_path(kId, 0, 8);
  EXPECT_EQ(table.find_index(kId), 8);
}

TEST(ReversePaths, AnySerialReplacesAnEntryThatHasMissedAKeepalive) {
  TestPaths<1> table;
  table.paths.run_timers({});
  table.learn_path(kId, 1, 7);
  Instant now{};
  for (; now < Instant{60s}; now += 1s) table.paths.run_timers(now);
  table.learn_path(kId, 0, 8);
  EXPECT_EQ(table.find_index(kId), 7);
  for (; now <= Instant{90s}; now += 1s) table.paths.run_timers(now);
  table.learn_path(kId, 0, 8);
  EXPECT_EQ(table.find_index(kId), 8);
}

TEST(ReversePaths, LargestSubtreeNeedsNoEntries) {
  TestPaths<28> table;
  const auto get_index = [](std::uint32_t id) { return static_cast<NeighborIndex>(id / 2000); };
  for (unsigned serial = 0; serial < 3; ++serial) {
    for (std::uint32_t id = 1; id <= 5000; ++id)
      table.learn_path(NodeId{id}, serial, get_index(id));
    for (std::uint32_t id = 1; id <= 5000; ++id)
      ASSERT_EQ(table.find_index(NodeId{id}), get_index(id));
  }
}

TEST(ReversePaths, UnusedEntryIsEvictedWithoutADefaultNeighbor) {
  TestPaths<2> table;
  const std::vector<NodeId> ids = find_colliding_ids(3);
  table.learn_path(ids[0], 0, 1);
  for (Instant now{}; now < Instant{5min}; now += 1s) table.paths.run_timers(now);
  table.learn_path(ids[1], 0, 2);
  table.learn_path(ids[2], 0, 3);
  EXPECT_EQ(table.find_index(ids[0]), -1);
  EXPECT_EQ(table.find_index(ids[1]), 2);
}

TEST(ReversePaths, DefaultNeighborOutlivesAnOutageButNotTheOverflow) {
  TestPaths<2> table;
  const std::vector<NodeId> ids = find_colliding_ids(3);
  for (const NodeId id : ids) table.learn_path(id, 0, 1);
  Instant now{};
  for (; now < Instant{1h}; now += 30s) table.paths.run_timers(now);
  EXPECT_EQ(table.find_index(ids[0]), 1);
  for (unsigned serial = 1; serial < 10; ++serial) {
    table.learn_path(ids[2], serial, 1);
    table.paths.run_timers(now += 30s);
  }
  EXPECT_EQ(table.find_index(ids[0]), -1);
}

RC_GTEST_PROP(ReversePaths, SetMatchesAMapWhileTheOtherSubtreesFit, (std::uint64_t seed)) {
  constexpr std::uint32_t kIdCount = 80;
  constexpr std::size_t kMovingIdCount = 15;
  radio::Random random(seed);
  TestPaths<32> table;
  std::map<NodeId, int> model;
  const std::vector<NodeId> ids = find_colliding_ids(kIdCount);
  std::vector<unsigned> serials(ids.size());
  for (int step = 0; step < 500; ++step) {
    const std::size_t id_index = random.draw_below(kIdCount);
    const auto neighbor = static_cast<NeighborIndex>(
        id_index < kMovingIdCount ? random.draw_below(kMaxSessionCount) : 0);
    table.learn_path(ids[id_index], serials[id_index]++, neighbor);
    model[ids[id_index]] = neighbor;
    if (random.draw_below(neighbor == 0 ? 100 : 10) == 0) {
      table.neighbors.remove_neighbor(table.neighbors[neighbor]);
      table.dispatch_events();
      table.add_neighbor();  // Takes the same index.
      std::erase_if(model, [&](const auto& path) { return path.second == neighbor; });
      for (const NodeId id : ids) RC_ASSERT(table.find_index(id) != neighbor);
    }
    for (const auto& path : model) RC_ASSERT(table.find_index(path.first) == path.second);
  }
}

}  // namespace
}  // namespace fieldmesh
