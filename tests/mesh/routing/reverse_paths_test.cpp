#include "core/routing/reverse_paths.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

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
  std::vector<NodeId> ids;
  for (std::uint32_t id = kMaxNodeId; ids.size() < count; --id) {
    table.learn_path(kId, 0, 0);
    table.learn_path(NodeId{id}, 0, 0);
    if (table.find_index(kId) < 0) ids.push_back(NodeId{id});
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

RC_GTEST_PROP(ReversePaths, SetMatchesALeastRecentlyUsedList, (std::uint64_t seed)) {
  constexpr std::size_t kSetSize = 32;
  radio::Random random(seed);
  TestPaths<kSetSize> table;
  using Path = std::pair<NodeId, NeighborIndex>;
  std::vector<Path> model;  // Oldest first.
  const std::vector<NodeId> ids = find_colliding_ids(50);
  std::vector<unsigned> serials(ids.size());
  for (int step = 0; step < 500; ++step) {
    const std::size_t id_index = random.draw_below(50);
    const NodeId id = ids[id_index];
    const auto neighbor = static_cast<NeighborIndex>(random.draw_below(kMaxSessionCount));
    table.learn_path(id, serials[id_index]++, neighbor);
    std::erase_if(model, [&](const Path& path) { return path.first == id; });
    model.emplace_back(id, neighbor);
    if (model.size() > kSetSize) model.erase(model.begin());
    if (random.draw_below(20) == 0) {
      table.neighbors.remove_neighbor(table.neighbors[neighbor]);
      table.dispatch_events();
      table.add_neighbor();  // Takes the same index.
      std::erase_if(model, [&](const Path& path) { return path.second == neighbor; });
    }

    const NodeId queried_id = ids[random.draw_below(50)];
    const auto expected = std::ranges::find(model, queried_id, &Path::first);
    RC_ASSERT(table.find_index(queried_id) == (expected != model.end() ? expected->second : -1));
  }
}

}  // namespace
}  // namespace fieldmesh
