// The state of a scenario's [history]. The run's events and checks leave out its ids, and count
// them as rotations instead, because a list for each node would take gigabytes.
#pragma once

#include "authority/duty_key.h"
#include "flash/memory_flash.h"
#include "harness/field.h"

namespace fieldmesh::harness {

/// The duty key of a scenario can revoke every controller up to this id.
inline constexpr NodeId kLastDelegatedId{kMaxNodeId - 1};

inline DutyKey make_scenario_duty_key(const RootPublicKey& root_key) { return {{}, root_key}; }

class PastRevocations {
 public:
  PastRevocations() = default;
  /// Signs the orders with `authority`.
  [[nodiscard]] static Result<PastRevocations> create(const Scenario& scenario, const Field& field,
                                                      Authority& authority);

  /// 0 if the scenario has no history.
  std::uint32_t get_epoch() const { return epoch_; }
  bool contains_id(NodeId id) const {
    const std::size_t index = to_underlying(id) - first_id_;
    return index < is_revoked_.size() && is_revoked_[index];
  }
  /// The orders that no later one covers, oldest first.
  const std::vector<ByteVector>& get_orders() const { return orders_; }
  /// What each node starts with: those orders, and a key for their state.
  const MemoryFlash& get_flash() const { return flash_; }
  /// As get_flash(), before the last HistorySettings::missed_order_count orders.
  const MemoryFlash& get_outdated_flash() const { return outdated_flash_; }

 private:
  std::uint32_t epoch_ = 0;
  std::uint32_t first_id_ = 0;
  std::vector<bool> is_revoked_;  // From `first_id_` on.
  std::vector<ByteVector> orders_;
  MemoryFlash flash_;
  MemoryFlash outdated_flash_;
};

}  // namespace fieldmesh::harness
