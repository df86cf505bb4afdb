// What one node's log makes of delegations and duty orders.
#include <gmock/gmock.h>

#include <deque>

#include "core/epoch/duty_fixture.h"
#include "core/epoch/revocation_log.h"
#include "core/wire/codec.h"
#include "radio/random.h"
#include "support/mesh/test_mesh.h"
#include "support/storage/flash_faults.h"

namespace fieldmesh::test {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using testing::IsEmpty;

struct SilentObserver final : Observer {};

class DutyNode {
 public:
  explicit DutyNode(const Authority& authority) : root_key_(authority.get_root_key()) {
    restart_log();
  }

  void restart_log() { log.emplace(flash, crypto_, root_key_, observer_); }
  /// Adds the order as a neighbour would deliver it.
  RevocationLog::Result receive_order(ByteView order) {
    const OrderHead head = parse_order(order).value();
    RevocationLog::Result result = log->add_head(head);
    for (std::size_t index = 1; result == OrderOutcome::kIncomplete; ++index)
      result = log->add_chunk(head.get_layout().get_chunk(order, index));
    return result;
  }
  /// Returns true if an order of `source` was stored.
  bool fetch_orders(const DutyNode& source) {
    bool has_changed = false;
    for (std::size_t order_index = source.log->get_order_count(); order_index-- > 0;) {
      ByteVector order;
      for (std::size_t index = 0; const auto chunk = source.log->read_chunk(order_index, index);
           ++index)
        order.insert(order.end(), chunk->begin(), chunk->end());
      const std::size_t order_count = log->get_order_count();
      has_changed |= receive_order(order) == OrderOutcome::kApplied;
      has_changed |= log->get_order_count() != order_count;
    }
    return has_changed;
  }
  std::vector<std::uint32_t> list_revoked_ids() const {
    std::vector<std::uint32_t> ids;
    for (auto id = log->find_next_revoked(kNoNode); id; id = log->find_next_revoked(*id)) {
      EXPECT_TRUE(log->is_revoked(*id) && log->may_be_revoked(*id));
      ids.push_back(to_underlying(*id));
    }
    EXPECT_EQ(ids.size(), log->count_revoked_ids());
    return ids;
  }
  bool is_closed() const { return log->get_duty_log().get_state().is_closed(); }

  MemoryFlash flash;
  std::optional<RevocationLog> log;

 private:
  HostCrypto crypto_;
  SilentObserver observer_;
  RootPublicKey root_key_;
};

class DutyLogTest : public testing::Test {
 protected:
  DutyLogTest() { EXPECT_EQ(node.receive_order(key.get_delegation()), OrderOutcome::kApplied); }

  TestMesh mesh;
  Authority& authority = mesh.authority;
  DelegatedKey key{authority, 3, {NodeId{1}, NodeId{40}}};
  DutyNode node{authority};
};

TEST_F(DutyLogTest, HandOverPastTheLimitIsRefusedAndChangesNothing) {
  EXPECT_EQ(node.log->add_order(key.sign_ids({10, 11})), OrderOutcome::kApplied);
  EXPECT_EQ(node.log->add_order(key.sign_ids({12, 13})).error(), OrderError::kDutyLimitExceeded);
  EXPECT_EQ(node.log->add_order(key.sign_ids({10, 12})), OrderOutcome::kApplied);
  EXPECT_EQ(node.log->add_order(key.sign_ids({12})), OrderOutcome::kRedundant);
  EXPECT_EQ(node.log->get_state().epoch, Epoch{4});
  EXPECT_THAT(node.list_revoked_ids(), ElementsAre(10, 11, 12));
}

TEST_F(DutyLogTest, CorruptOrderOfAClosedKeyReturnsAsARevocation) {
  const ByteVector order = key.sign_ids({10, 11});
  ASSERT_TRUE(node.receive_order(order));
  ASSERT_TRUE(node.receive_order(key.sign_ids({12, 13})));
  const StateDigest digest = node.log->get_state().digest;
  corrupt_order(node.flash, order);
  node.restart_log();
  EXPECT_THAT(node.list_revoked_ids(), IsEmpty());

  EXPECT_EQ(node.receive_order(order), OrderOutcome::kApplied);
  for (int boot_count = 0; boot_count < 2; ++boot_count, node.restart_log()) {
    EXPECT_THAT(node.list_revoked_ids(), ElementsAre(10, 11));
    EXPECT_EQ(node.log->get_state().digest, digest);
  }
  DutyNode other(authority);
  while (other.fetch_orders(node)) {
  }
  EXPECT_EQ(other.log->get_state().digest, digest);
}

TEST_F(DutyLogTest, OrderPastTheHeldIdsFitsOnceTheRootHasRevokedItsIds) {
  const DutyKey duty_key(make_duty_secret(2), authority.get_root_key());
  const auto replace_key = [&] {
    const std::uint16_t serial = authority.get_ledger().get_duty().get_serial();
    const Delegation delegation = duty_key.make_delegation(kMaxDutyIdCount, NodeId{5000});
    EXPECT_TRUE(node.receive_order(authority.sign_delegation(delegation, {}, serial)->bytes));
    return static_cast<std::uint16_t>(serial + 1);
  };
  for (std::uint32_t id = 100; id < 100 + kMaxHeldDutyIdCount;) {
    NodeIdSet ids;
    while (ids.size() < kMaxDutyIdCount) ids.insert(NodeId{id++});
    ASSERT_TRUE(node.receive_order(duty_key.sign_revocation(replace_key(), ids, 1).bytes));
  }
  const ByteVector order = duty_key.sign_revocation(replace_key(), {NodeId{50}}, 1).bytes;
  ASSERT_EQ(node.receive_order(order), tl::unexpected(OrderError::kLimitExceeded));

  ASSERT_TRUE(node.receive_order(authority.sign_revocation(std::array{NodeId{50}})->bytes));
  EXPECT_EQ(node.receive_order(order), OrderOutcome::kApplied);
  EXPECT_FALSE(node.log->has_lost_orders());
}

TEST_F(DutyLogTest, PumpsAndLaterIdsAreRefused) {
  NodeIdSet pump_ids;
  for (std::uint32_t id = 1; pump_ids.size() < kMaxPumpCount; id += 7) pump_ids.insert(NodeId{id});
  DelegatedKey next(authority, 3, pump_ids, 2);
  ASSERT_GT(parse_order(next.get_delegation())->chunk_count, 2U);
  ASSERT_EQ(node.receive_order(next.get_delegation()), OrderOutcome::kApplied);
  pump_ids.insert(NodeId{5001});
  for (const NodeId id : pump_ids) {
    const ByteVector order = next.sign_ids({2, to_underlying(id)});
    EXPECT_EQ(node.log->add_order(order).error(), OrderError::kIdNotDelegated);
    EXPECT_EQ(node.receive_order(order), OrderOutcome::kRedundant);
  }
  EXPECT_EQ(node.receive_order(next.sign_ids({5000})), OrderOutcome::kApplied);
  EXPECT_THAT(node.list_revoked_ids(), ElementsAre(5000));
}

TEST_F(DutyLogTest, DutyKeySignsNothingButItsIds) {
  const DutySecret secret = make_duty_secret(1);
  const SigningKey signer(
      mesh.crypto.compute_prf(secret, {to_bytes("fieldmesh duty signing seed:")}));
  const auto sign_contents = [&](const OrderContents& contents) {
    ByteVector order(contents.get_layout().get_total_size());
    encode_order(mesh.crypto, signer, contents, order);
    return order;
  };
  const EncodedId id = encode_node_id(NodeId{10});
  const OrderContents valid{.kind = OrderKind::kDuty, .duty_serial = 1, .duty_words = id};
  const DutyWords delegation = encode_delegation({25, NodeId{9000}, signer.get_public_key()});
  const std::array<KeySeal, 1> seals{};
  std::vector<OrderContents> invalid(2, valid);
  invalid[0].rotation_count = 1;
  invalid[1].seals = seals;
  invalid.push_back({.rotation_count = 1});
  invalid.push_back({.kind = OrderKind::kDelegation, .duty_serial = 2, .duty_words = delegation});
  for (const OrderContents& contents : invalid)
    EXPECT_FALSE(node.log->add_order(sign_contents(contents)));

  OrderContents with_root_token = valid;
  with_root_token.token = OrderToken{.index = 1000};
  EXPECT_FALSE(parse_order(sign_contents(with_root_token))->token);
  EXPECT_EQ(node.log->add_order(sign_contents(valid)), OrderOutcome::kApplied);
}

TEST_F(DutyLogTest, OrderPastTheLimitClosesTheKeyAndRevokesNobodyAfterCompaction) {
  ASSERT_TRUE(node.receive_order(key.sign_ids({10, 11})));
  ASSERT_EQ(node.receive_order(key.sign_ids({12, 13})), OrderOutcome::kApplied);
  EXPECT_TRUE(node.is_closed());
  EXPECT_EQ(node.receive_order(key.sign_ids({14})), OrderOutcome::kRedundant);
  // The rotations move the three orders around the whole log.
  for (int count = 1; count <= 1500; ++count) {
    ASSERT_EQ(node.receive_order(authority.sign_rotation()->bytes), OrderOutcome::kApplied);
    finish_maintenance(*node.log);
    if (count % 50 != 0) continue;
    const StateDigest digest = node.log->get_state().digest;
    node.restart_log();
    ASSERT_EQ(node.log->get_state().digest, digest);
    ASSERT_EQ(node.log->get_order_count(), 4U);
    ASSERT_THAT(node.list_revoked_ids(), ElementsAre(10, 11));
  }
}

TEST_F(DutyLogTest, EmptyNodeRefusesTheSameIdsAsItsSource) {
  ASSERT_TRUE(node.receive_order(key.sign_ids({10})));
  ASSERT_TRUE(node.receive_order(key.sign_ids({20, 21, 22})));
  DutyNode empty(authority);
  while (empty.fetch_orders(node)) continue;
  EXPECT_EQ(empty.log->get_state().digest, node.log->get_state().digest);
  EXPECT_THAT(empty.list_revoked_ids(), ElementsAre(10));
}

TEST_F(DutyLogTest, VoidKeyTakesNoOrderAndKeepsItsIdsUntilTheRootListsThem) {
  ASSERT_TRUE(node.receive_order(key.sign_ids({10})));
  ASSERT_EQ(node.receive_order(authority.sign_delegation({}, {}, 1)->bytes),
            OrderOutcome::kApplied);
  // Compaction then has erased every order that the log has dropped.
  for (int count = 0; count < 2500; ++count) {
    ASSERT_TRUE(node.receive_order(authority.sign_rotation()->bytes));
    finish_maintenance(*node.log);
  }
  for (int boot_count = 0; boot_count < 2; ++boot_count, node.restart_log()) {
    EXPECT_EQ(node.log->add_order(key.sign_ids({11})).error(), OrderError::kDutyKeyNotInForce);
    EXPECT_EQ(node.receive_order(key.sign_ids({11})), OrderOutcome::kRedundant);
    EXPECT_EQ(node.receive_order(key.get_delegation()), OrderOutcome::kRedundant);
    EXPECT_THAT(node.list_revoked_ids(), ElementsAre(10));
    EXPECT_THAT(node.log->get_duty_log().get_ids(), ElementsAre(NodeId{10}));
  }
  ASSERT_TRUE(node.receive_order(authority.sign_revocation(std::array{NodeId{10}})->bytes));
  for (int boot_count = 0; boot_count < 2; ++boot_count, node.restart_log()) {
    EXPECT_THAT(node.list_revoked_ids(), ElementsAre(10));
    EXPECT_THAT(node.log->get_duty_log().get_ids(), IsEmpty());
    EXPECT_EQ(node.log->get_order_count(), 2U);
    EXPECT_EQ(node.log->get_state().digest, authority.derive_final_key().state_digest);
  }
}

TEST_F(DutyLogTest, OrderOutlastsEveryLaterDelegationThatTheAuthoritySigns) {
  const ByteVector order = key.sign_ids({10});
  ASSERT_TRUE(node.receive_order(order));
  DutyNode other(authority);  // It never had the first delegation.
  for (std::uint8_t serial = 2; serial < kMaxDutySerialCount; ++serial)
    ASSERT_TRUE(other.receive_order(DelegatedKey(authority, 3, {}, serial).get_delegation()));
  EXPECT_THAT(authority.sign_delegation({.id_limit = 3}).error().message, HasSubstr("--void 5"));
  ASSERT_TRUE(other.receive_order(authority.sign_delegation({})->bytes));
  // No serial is left: a delegation is refused, and a cancellation repeats the last one.
  EXPECT_FALSE(authority.sign_delegation({.id_limit = 3}));
  const auto repetition = authority.sign_delegation({});
  ASSERT_TRUE(repetition);
  EXPECT_EQ(other.receive_order(repetition->bytes), OrderOutcome::kRedundant);
  EXPECT_EQ(other.log->get_state().digest, authority.derive_final_key().state_digest);

  while (node.fetch_orders(other)) continue;
  node.restart_log();
  EXPECT_NE(other.log->get_state().digest, node.log->get_state().digest);
  EXPECT_EQ(other.receive_order(key.get_delegation()), OrderOutcome::kRedundant);
  EXPECT_EQ(other.log->add_order(order).error(), OrderError::kDutyKeyNotInForce);
  EXPECT_TRUE(other.fetch_orders(node));

  authority.merge_order(parse_order(order).value(), order);
  for (int boot_count = 0; boot_count < 2; ++boot_count, other.restart_log()) {
    EXPECT_THAT(other.list_revoked_ids(), ElementsAre(10));
    EXPECT_EQ(other.log->get_state().digest, node.log->get_state().digest);
    EXPECT_EQ(other.log->get_state().digest, authority.derive_final_key().state_digest);
    EXPECT_EQ(other.log->get_state().epoch, authority.get_ledger().get_epoch());
  }
}

TEST_F(DutyLogTest, RetiredKeyKeepsItsLimitAndItsProtectedIds) {
  ASSERT_TRUE(node.receive_order(key.sign_ids({10, 11})));
  ASSERT_TRUE(node.receive_order(DelegatedKey(authority, 25, {}, 2).get_delegation()));
  EXPECT_EQ(node.receive_order(key.sign_ids({40})), OrderOutcome::kRedundant);
  EXPECT_EQ(node.receive_order(key.sign_ids({12, 13})), OrderOutcome::kApplied);
  EXPECT_EQ(node.receive_order(key.sign_ids({14})), OrderOutcome::kRedundant);
  node.restart_log();
  EXPECT_TRUE(node.log->get_duty_log().read_key(1).is_closed());
  EXPECT_FALSE(node.is_closed());
  EXPECT_THAT(node.list_revoked_ids(), ElementsAre(10, 11));
}

TEST_F(DutyLogTest, YearsOfDelegationsLeaveOnlyThoseThatAreNotVoid) {
  for (std::uint16_t serial = 2; serial <= 600; ++serial) {
    const auto void_serial = static_cast<std::uint16_t>(serial - 2);
    ASSERT_EQ(
        node.receive_order(authority.sign_delegation({.id_limit = 3}, {}, void_serial)->bytes),
        OrderOutcome::kApplied);
  }
  node.restart_log();
  EXPECT_EQ(node.log->get_order_count(), 2U);
  EXPECT_EQ(node.log->get_state().digest, authority.derive_final_key().state_digest);
}

TEST_F(DutyLogTest, RetiredKeysTakeTheirRoomFromTheRevokedIds) {
  const std::size_t id_count = authority.get_ledger().count_remaining_ids();
  const DelegatedKey largest(authority, kMaxDutyIdCount, {}, 2);
  ASSERT_TRUE(authority.sign_delegation({}));
  EXPECT_LT(authority.get_ledger().count_remaining_ids(), id_count);
  ASSERT_TRUE(authority.sign_delegation({}, {}, 3));
  EXPECT_EQ(authority.get_ledger().count_remaining_ids(), id_count);
}

TEST_F(DutyLogTest, PowerLossLeavesTheOldOrTheNewState) {
  const ByteVector order = key.sign_ids({10, 11});
  interrupt_each_operation(
      node.flash, 4,
      [&](MemoryFlash& flash) {
        SilentObserver observer;
        std::ignore =
            RevocationLog(flash, mesh.crypto, authority.get_root_key(), observer).add_order(order);
      },
      [&](MemoryFlash& flash) {
        SilentObserver observer;
        const RevocationLog log(flash, mesh.crypto, authority.get_root_key(), observer);
        EXPECT_EQ(log.is_revoked(NodeId{10}), log.is_revoked(NodeId{11}));
        EXPECT_EQ(log.get_state().epoch, Epoch{log.is_revoked(NodeId{10}) ? 3U : 1U});
      });
}

TEST_F(DutyLogTest, OrderThatTheFlashRefusesStillExcludesItsIds) {
  node.flash.schedule_power_loss(0);
  EXPECT_EQ(node.receive_order(key.sign_ids({10})).error(), OrderError::kStorageFailure);
  EXPECT_TRUE(node.log->is_revoked(NodeId{10}));
  EXPECT_TRUE(node.log->has_lost_orders());
}

TEST_F(DutyLogTest, DutyOrderProvesThatItsDelegationIsCorrupt) {
  ASSERT_TRUE(node.receive_order(key.sign_ids({10})));
  const StateDigest digest = node.log->get_state().digest;
  corrupt_order(node.flash, key.get_delegation());
  node.restart_log();
  EXPECT_TRUE(node.log->has_lost_orders());
  EXPECT_THAT(node.list_revoked_ids(), ElementsAre(10));

  ASSERT_EQ(node.receive_order(key.get_delegation()), OrderOutcome::kApplied);
  EXPECT_FALSE(node.log->has_lost_orders());
  EXPECT_EQ(node.log->get_state().digest, digest);
}

/// Any orders of stolen keys and of two copies of the authority reach any of five nodes.
TEST(DutyMergeTest, LogsConvergeAndEachKeyRevokesAtMostItsLimit) {
  constexpr std::uint32_t kLimit = 4;
  TestMesh mesh;
  std::vector<ByteVector> orders;
  Authority copy = mesh.authority;
  std::uint8_t key_seed = 0;
  for (Authority* authority : {&mesh.authority, &mesh.authority, &copy}) {
    DelegatedKey key(*authority, kLimit, {NodeId{1}}, ++key_seed);
    orders.insert(orders.end(), 3, key.get_delegation());
    const std::uint32_t base = 100U * key_seed;
    for (std::uint32_t id = base; id < base + 6; ++id) orders.push_back(key.sign_ids({id}));
    orders.push_back(key.sign_ids({base, base + 7, base + 8}));
    orders.push_back(key.sign_ids({1, base + 9}));
  }
  orders.push_back(mesh.authority.sign_revocation(std::array{NodeId{1000}})->bytes);
  orders.push_back(mesh.authority.sign_delegation({})->bytes);
  orders.push_back(copy.sign_delegation({}, {}, 1)->bytes);
  orders.push_back(mesh.authority.sign_delegation({}, {}, 2)->bytes);

  std::size_t closed_count = 0;
  std::size_t retired_count = 0;
  for (std::uint64_t seed = 0; seed < 225; ++seed) {
    SCOPED_TRACE(seed);
    radio::Random random(seed);
    std::deque<DutyNode> nodes;
    while (nodes.size() < 5) nodes.emplace_back(mesh.authority);
    const std::uint32_t order_count =
        std::array<std::uint32_t, 6>{11, 22, 33, 35, 36, 37}[seed % 6];
    for (std::uint32_t step_count = 5 + random.draw_below(60); step_count > 0; --step_count) {
      DutyNode& node = nodes[random.draw_below(5)];
      const RevocationState before = node.log->get_state();
      const std::vector<std::uint32_t> ids = node.list_revoked_ids();
      const std::uint32_t action = random.draw_below(8);
      if (action == 0) node.restart_log();
      if (action == 1) node.fetch_orders(nodes[(&node == &nodes[0]) ? 1 : 0]);
      if (action > 1) std::ignore = node.receive_order(orders[random.draw_below(order_count)]);
      ASSERT_TRUE(std::ranges::includes(node.list_revoked_ids(), ids));
      ASSERT_GE(node.log->get_state().epoch, before.epoch);
      ASSERT_EQ(node.log->get_state().epoch == before.epoch,
                node.log->get_state().digest == before.digest);
    }
    for (bool has_changed = true; std::exchange(has_changed, false);) {
      for (std::size_t index = 1; index < nodes.size(); ++index) {
        has_changed |= nodes[index].fetch_orders(nodes[index - 1]);
        has_changed |= nodes[index - 1].fetch_orders(nodes[index]);
      }
    }
    closed_count += nodes[0].is_closed() ? 1 : 0;
    const DutyLog& duty = nodes[0].log->get_duty_log();
    const bool is_settled = duty.get_void_serial() == 0 && !duty.read_key(1).is_closed() &&
                            !duty.read_key(2).is_closed();
    retired_count +=
        is_settled && duty.get_state().get_serial() > 1 && !duty.read_key(1).get_ids().empty() ? 1
                                                                                               : 0;
    for (const DutyNode& node : nodes) {
      ASSERT_EQ(node.log->get_state().digest, nodes[0].log->get_state().digest);
      // No order is lost unless every node can tell, or the root has said so.
      ASSERT_TRUE(!is_settled || node.list_revoked_ids() == nodes[0].list_revoked_ids());
      std::map<std::uint32_t, std::uint32_t> counts_by_key;
      for (const std::uint32_t id : node.list_revoked_ids())
        ASSERT_LE(++counts_by_key[id / 100], kLimit);
      ASSERT_FALSE(node.log->is_revoked(NodeId{1}));
    }
  }
  EXPECT_GT(closed_count, 15U);
  EXPECT_GT(retired_count, 5U);
}

}  // namespace
}  // namespace fieldmesh::test
