// One duty key's part of a revocation state. docs/duty-key.md has the rules.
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
  /// What a closed key adds to the epoch, beside the 1 of its delegation.
  static constexpr std::uint32_t kClosingIncrement = kMaxDutyIdCount + 1;
  /// What a void key adds in all, which exceeds every earlier value.
  static constexpr std::uint32_t kEpochsPerSerial = kClosingIncrement + 2;

  /// These return true if the state changes.
  bool add_delegation(std::uint16_t serial, const Delegation& delegation);
  /// `ids` has 3 bytes for each id. It is ignored unless `serial` names this key, and it is open.
  bool add_ids(std::uint16_t serial, ByteView ids);
  /// `words` are the order's OrderHead::duty_words.
  bool add_order(const OrderHeader& header, ByteView words);
  void close_key();

  /// 0 before the first delegation.
  std::uint16_t get_serial() const { return serial_; }
  const Delegation& get_delegation() const { return delegation_; }
  /// True if the key has signed more ids than its limit, or if two delegations share the serial.
  bool is_closed() const { return is_closed_; }
  /// False for a closed key, and for a cancellation.
  bool is_open() const { return !is_closed_ && delegation_.id_limit != 0; }
  /// Ascending.
  std::span<const NodeId> get_ids() const { return ids_; }

  /// Call it for the keys that are not void, by ascending serial. A retired key that is unused adds
  /// nothing, so the state does not depend on its delegation.
  void add_to_summary(Crypto& crypto, std::uint16_t newest_serial, DutySummary& summary) const;

 private:
  std::uint16_t serial_ = 0;
  bool is_closed_ = false;
  Delegation delegation_;
  StaticVector<NodeId, kMaxDutyIdCount> ids_;
};

/// Returns the summary to which DutyState::add_to_summary() adds each key.
DutySummary start_duty_summary(std::uint16_t void_serial, std::uint16_t newest_serial);

/// True if `delegation`, a whole order, permits its duty key to revoke each of `ids`.
bool are_ids_delegated(const StoredOrder& delegation, ByteView ids);

}  // namespace fieldmesh
