// A key record of version 0.1.0 has only the epoch and the digest of its state. If an order was
// corrupt at the upgrade, this class searches the stored ids for that state. The node then writes
// the record in the current format. See journal/bugs/first-release-forgets-corrupt-order.md.
#pragma once

#include "core/epoch/state_search.h"

namespace fieldmesh {

class FirstReleaseStateSearch final : public StateSearch {
 public:
  explicit FirstReleaseStateSearch(Crypto& crypto) : crypto_(crypto) {}

  bool includes_state(const Query& query) override;
  bool has_passed_state(const Query& query) override;
  bool completes_state(const Query& query, const StoredOrder& order) override;
  bool would_hide_state(const Query& query, const StoredOrder& order,
                        const StateDigest& next_digest) override;
  bool may_belong_to_state(const StoredOrder& order, const RevocationState& state) override;

 private:
  Crypto& crypto_;
  /// The state of the last order whose search failed. Neighbours offer that order again.
  std::optional<StateDigest> unproven_digest_;
};

}  // namespace fieldmesh
