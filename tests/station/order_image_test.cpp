#include "station/order_image.h"

#include <gtest/gtest.h>

#include "core/epoch/duty_fixture.h"
#include "core/storage/page_map.h"
#include "crypto/host_crypto.h"
#include "host/text.h"

namespace fieldmesh::station {
namespace {

/// A node that stores every order of one authority.
struct OrderHistory final : Observer {
  explicit OrderHistory(std::uint32_t seed) : random(seed) {}

  void add_order(ByteView order) {
    ASSERT_TRUE(log.add_order(order));
    while (log.step_maintenance()) continue;
  }

  void add_random_orders(int count) {
    for (; count > 0; --count) {
      const auto choice = random() % 8;
      if (choice == 0 && key_count < 5) {
        key.emplace(authority, kMaxDutyIdCount, NodeIdSet{NodeId{1}}, ++key_count);
        add_order(key->get_delegation());
      } else if (choice <= 2 && key) {
        add_order(key->sign_ids({next_duty_id++}));
      } else if (choice == 3) {
        add_order(authority.sign_cumulative_rotation().value().bytes);
      } else {
        std::vector<NodeId> ids(choice == 4 ? 300 : 1);
        for (NodeId& id : ids) id = NodeId{next_root_id += 3};
        add_order(authority.sign_revocation(ids).value().bytes);
      }
    }
  }

  std::string read_image() {
    return std::string(to_string_view(read_region(flash, {0, kFlashPageCount})));
  }

  std::mt19937 random;
  SystemEntropy entropy;
  Authority authority{entropy};
  HostCrypto crypto;
  MemoryFlash flash;
  PageMap pages{flash};
  RevocationLog log{pages, crypto, authority.get_root_key(), *this};
  std::optional<test::DelegatedKey> key;
  std::uint8_t key_count = 0;
  std::uint32_t next_duty_id = 10;
  std::uint32_t next_root_id = 10'000;
};

TEST(OrderImageTest, MergeKeepsEveryIdThatEitherImageHasIntact) {
  for (std::uint32_t seed = 0; seed < 10; ++seed) {
    SCOPED_TRACE(seed);
    OrderHistory history(seed);
    const RootPublicKey root_key = history.authority.get_root_key();
    history.add_random_orders(20);
    const std::string backup = history.read_image();
    history.add_random_orders(20);
    const std::string current = history.read_image();

    OrderImage merged(backup, root_key);
    EXPECT_TRUE(merged.merge_orders({current, root_key}));
    EXPECT_FALSE(merged.merge_orders({backup, root_key}));
    EXPECT_EQ(OrderImage(merged.get_bytes(), root_key).get_log().get_state().digest,
              history.log.get_state().digest);

    std::string damaged = current;
    for (int index = 0; index < 5;) {
      char& byte = damaged[history.random() % damaged.size()];
      if (byte == '\xFF') continue;
      byte = static_cast<char>(byte ^ 4);
      ++index;
    }
    OrderImage repaired(backup, root_key);
    repaired.merge_orders({damaged, root_key});
    const OrderImage loaded(repaired.get_bytes(), root_key);
    for (const std::string& image : {backup, damaged}) {
      const OrderImage part(image, root_key);
      for (auto id = part.get_log().find_next_revoked(kNoNode); id;
           id = part.get_log().find_next_revoked(*id)) {
        ASSERT_TRUE(loaded.get_log().is_revoked(*id)) << to_underlying(*id);
      }
    }
  }
}

TEST(OrderImageTest, MergeKeepsTheIdsOfAVoidKeyThatOnlyOneImageHas) {
  OrderHistory history(0);
  const RootPublicKey root_key = history.authority.get_root_key();
  test::DelegatedKey key(history.authority, kMaxDutyIdCount, NodeIdSet{NodeId{1}}, 1);
  history.add_order(key.get_delegation());
  MemoryFlash other_flash;
  PageMap other_pages{other_flash};
  RevocationLog other_log{other_pages, history.crypto, root_key, history};
  ASSERT_TRUE(other_log.add_order(key.get_delegation()));
  ASSERT_TRUE(other_log.add_order(key.sign_ids({17})));
  const std::string older(to_string_view(read_region(other_flash, {0, kFlashPageCount})));
  history.add_order(key.sign_ids({18}));
  history.add_order(history.authority.sign_delegation({}, {}, 1).value().bytes);
  const std::string newer = history.read_image();

  for (const auto& [first, second] : {std::pair(older, newer), std::pair(newer, older)}) {
    OrderImage merged(first, root_key);
    EXPECT_TRUE(merged.merge_orders({second, root_key}));
    EXPECT_FALSE(merged.merge_orders({second, root_key}));
    EXPECT_EQ(merged.get_log().count_revoked_ids(), 2U);
    const OrderImage loaded(merged.get_bytes(), root_key);
    EXPECT_TRUE(loaded.get_log().is_revoked(NodeId{17}));
    EXPECT_TRUE(loaded.get_log().is_revoked(NodeId{18}));
    EXPECT_EQ(loaded.get_log().get_state().digest, history.log.get_state().digest);
  }
}

}  // namespace
}  // namespace fieldmesh::station
