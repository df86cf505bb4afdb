// The duty key's part of a revocation state. docs/duty-key.md has the rules.
//
// Whoever holds the key can sign several sets of ids, each within the limit. So the union of two
// sets is "closed" if it exceeds the limit, and a closed state has no ids. States therefore merge
// in any sequence, and always to a higher epoch.
#pragma once

#include "core/epoch/revocation_state.h"
#include "core/epoch/stored_order.h"

namespace fieldmesh {

class DutyState {
 public:
  /// The epochs that each serial takes: one for each count of ids from 0, and one if it is closed.
  static constexpr std::uint32_t kEpochsPerSerial = kMaxDutyIdCount + 2;

  /// These return true if the state changes.
  bool add_delegation(std::uint16_t serial, const Delegation& delegation);
  /// `ids` has 3 bytes for each id. It is ignored unless `serial` is in force.
  bool add_ids(std::uint16_t serial, ByteView ids);
  /// `words` are the order's OrderHead::duty_words.
  bool add_order(const OrderHeader& header, ByteView words);
  void close_key();

  /// 0 before the first delegation.
  std::uint16_t get_serial() const { return serial_; }
  const Delegation& get_delegation() const { return delegation_; }
  /// True if the key has signed more ids than its limit, or if two delegations share the serial.
  bool is_closed() const { return is_closed_; }
  /// True if `serial` names a key that is neither cancelled nor closed.
  bool is_in_force(std::uint16_t serial) const {
    return serial == serial_ && !is_closed_ && delegation_.id_limit != 0;
  }
  /// Ascending.
  std::span<const NodeId> get_ids() const { return ids_; }

  std::uint32_t get_epoch_increment() const;
  DutySummary compute_summary(Crypto& crypto) const;

 private:
  std::uint16_t serial_ = 0;
  bool is_closed_ = false;
  Delegation delegation_;
  StaticVector<NodeId, kMaxDutyIdCount> ids_;
};

/// True if `delegation`, a whole order, permits its duty key to revoke each of `ids`.
bool are_ids_delegated(const StoredOrder& delegation, ByteView ids);

}  // namespace fieldmesh
