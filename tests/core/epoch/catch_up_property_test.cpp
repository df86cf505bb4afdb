// Linked nodes reach one state within the adoption deadline, whatever the order and the coverage
// of their logs.
#include <gtest/gtest.h>

#include <numeric>

#include "authority/order_ledger.h"
#include "host/order_ids.h"
#include "radio/random.h"
#include "support/mesh/node_device.h"

namespace fieldmesh::test {
namespace {

constexpr Duration kAdoptionDeadline = 60s;
constexpr std::uint32_t kFirstRevokedId = 1000;

using History = std::vector<NodeIdSet>;

/// Uses a copy of the authority, so that the order lists no other ids.
ByteVector sign_ids(const TestMesh& mesh, const NodeIdSet& ids, std::uint32_t rotation_count = 0) {
  Authority authority = mesh.authority;
  const SignedOrder order = authority.sign_revocation(std::vector(ids.begin(), ids.end())).value();
  if (rotation_count == 0) return order.bytes;
  return authority.sign_cumulative_rotation(rotation_count).value().bytes;
}

/// Disjoint id sets, as the authority's ledger keeps them. One in 12 takes several chunks.
History draw_history(radio::Random& random, std::uint32_t order_count) {
  std::uint32_t unused_count = kMaxOrderIdCount;
  std::vector<std::uint32_t> unused_ids(unused_count);
  std::iota(unused_ids.begin(), unused_ids.end(), kFirstRevokedId);
  History history(order_count);
  for (NodeIdSet& ids : history) {
    const std::uint32_t id_count =
        random.draw_below(12) == 0 ? 31 + random.draw_below(120) : 1 + random.draw_below(16);
    while (ids.size() < id_count) {
      std::swap(unused_ids[random.draw_below(unused_count)], unused_ids[unused_count - 1]);
      ids.insert(NodeId{unused_ids[unused_count - 1]});
      --unused_count;
    }
  }
  return history;
}

class CatchUpTest : public testing::Test {
 protected:
  /// Stores up to two cumulative orders and most of the others, in one of three sequences.
  void fill_log(NodeDevice& device, const History& history, const std::vector<ByteVector>& orders,
                radio::Random& random) {
    std::vector<ByteVector> log;
    const std::uint32_t omission_period = std::array{2U, 40U, 1000U}[random.draw_below(3)];
    const std::uint32_t known_count =
        static_cast<std::uint32_t>(history.size()) - random.draw_below(4);
    for (std::uint32_t index = 0; index < known_count; ++index) {
      if (random.draw_below(omission_period) != 0) log.push_back(orders[index]);
    }
    const std::uint32_t sequence_kind = random.draw_below(3);
    if (sequence_kind == 1) std::ranges::reverse(log);
    for (std::uint32_t index = static_cast<std::uint32_t>(log.size());
         sequence_kind == 2 && index > 1; --index)
      std::swap(log[index - 1], log[random.draw_below(index)]);
    for (std::uint32_t count = random.draw_below(3); count > 0; --count) {
      const std::uint32_t end = known_count - random.draw_below(known_count / 4);
      NodeIdSet ids;
      for (std::uint32_t index = random.draw_below(2) * random.draw_below(end); index < end;
           ++index)
        ids.insert(history[index].begin(), history[index].end());
      log.push_back(sign_ids(mesh, ids, random.draw_below(3)));
    }
    for (const ByteVector& order : log) submit_order(device, order);
  }

  void submit_order(NodeDevice& device, const ByteVector& order) {
    ASSERT_TRUE(device.get_node().submit_order(order));
    for (const NodeId id : list_order_ids({parse_order(order).value(), order}))
      expected_ids.insert(id);
  }

  /// The floods of the submitted orders end before the heal, so only requests carry them.
  void expect_convergence_after_heal() {
    mesh.run_for(120s);
    mesh.connect_devices(first.id, second.id);
    second.restart_node();
    mesh.run_for(kAdoptionDeadline);
    for (NodeDevice* device : {&first, &second})
      EXPECT_EQ(device->get_status().state.revoked_count, expected_ids.size());
    EXPECT_TRUE(first.get_status().key_commitment);
    EXPECT_EQ(first.get_status().key_commitment, second.get_status().key_commitment);
  }

  TestMesh mesh;
  NodeDevice& first = mesh.add_device<NodeDevice>(kMeshPumpId);
  NodeDevice& second = mesh.add_device<NodeDevice>(NodeId{2});
  NodeIdSet expected_ids;
};

TEST_F(CatchUpTest, MissingOrderIsFoundBehindHundredsOfCoveredOnes) {
  submit_order(second, sign_ids(mesh, {NodeId{900}, NodeId{901}}));
  NodeIdSet covered_ids;
  for (std::uint32_t index = 1; index < OrderLedger::kMaxLiveOrderCount; ++index) {
    covered_ids.insert(NodeId{kFirstRevokedId + index});
    submit_order(second, sign_ids(mesh, {NodeId{kFirstRevokedId + index}}));
  }
  submit_order(first, sign_ids(mesh, covered_ids, 1));
  expect_convergence_after_heal();
}

TEST_F(CatchUpTest, OrderSpreadsFromANodeThatIsBehindAndCannotStore) {
  submit_order(first, sign_ids(mesh, {NodeId{900}}));
  submit_order(second, sign_ids(mesh, {NodeId{901}, NodeId{902}}));
  mesh.run_for(120s);
  first.flash.inject_io_errors(0, UINT32_MAX);
  mesh.connect_devices(first.id, second.id);
  second.restart_node();
  mesh.run_for(kAdoptionDeadline);
  EXPECT_TRUE(second.get_revocation_log().is_revoked(NodeId{900}));
}

class CatchUpPropertyTest : public CatchUpTest,
                            public testing::WithParamInterface<std::uint64_t> {};

TEST_P(CatchUpPropertyTest, TwoLogsOfOneHistoryMerge) {
  radio::Random random(GetParam());
  const std::uint32_t max_count = OrderLedger::kMaxLiveOrderCount;
  const History history = draw_history(
      random, random.draw_below(2) == 0 ? max_count : 8 + random.draw_below(max_count - 8));
  std::vector<ByteVector> orders;
  for (const NodeIdSet& ids : history) orders.push_back(sign_ids(mesh, ids));
  fill_log(first, history, orders, random);
  fill_log(second, history, orders, random);
  expect_convergence_after_heal();
}

INSTANTIATE_TEST_SUITE_P(Seeds, CatchUpPropertyTest, testing::Range<std::uint64_t>(1, 41));

}  // namespace
}  // namespace fieldmesh::test
