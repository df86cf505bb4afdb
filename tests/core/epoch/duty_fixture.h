// A duty key that an authority has delegated.
#pragma once

#include "authority/duty_key.h"
#include "support/storage/flash_faults.h"

namespace fieldmesh::test {

inline DutySecret make_duty_secret(std::uint8_t seed) {
  DutySecret secret;
  secret[0] = seed;
  return secret;
}

inline void corrupt_order(MemoryFlash& flash, ByteView order) {
  const std::vector<std::uint8_t> image = read_region(flash, {0, kFlashPageCount});
  const auto match = std::search(image.begin(), image.end(), order.begin(), order.end());
  ASSERT_TRUE(match != image.end());
  flash.corrupt_byte(match - image.begin() + order.size() - 1, 1);
}

class DelegatedKey {
 public:
  static constexpr NodeId kLastId{5000};

  /// `seed` selects the key.
  DelegatedKey(Authority& authority, std::uint32_t id_limit,
               const NodeIdSet& pump_ids = {NodeId{1}}, std::uint8_t seed = 1)
      : key_(make_duty_secret(seed), authority.get_root_key()),
        delegation_(
            authority.sign_delegation(key_.make_delegation(id_limit, kLastId), pump_ids)->bytes),
        serial_(authority.get_ledger().get_duty().get_serial()) {}

  const ByteVector& get_delegation() const { return delegation_; }
  ByteVector sign_ids(std::initializer_list<std::uint32_t> values) {
    NodeIdSet ids;
    for (const std::uint32_t value : values) ids.insert(NodeId{value});
    return key_.sign_revocation(serial_, ids, ++order_count_).bytes;
  }

 private:
  DutyKey key_;
  ByteVector delegation_;
  std::uint16_t serial_;
  std::size_t order_count_ = 0;
};

}  // namespace fieldmesh::test
