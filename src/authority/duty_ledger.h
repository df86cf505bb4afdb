// The authority's model of the duty keys that are not void.
#pragma once

#include <map>

#include "authority/duty_record.h"

namespace fieldmesh {

class DutyLedger {
 public:
  using Records = std::map<std::uint16_t, DutyRecord>;

  DutyLedger() = default;
  DutyLedger(Records records, std::uint16_t void_serial, bool is_pending = false);

  /// By serial. A record has the ids of only those duty orders that merge_order() was given.
  const Records& get_records() const { return records_; }
  /// The result has serial 0 before the first delegation.
  const DutyRecord& get_newest() const;
  /// Returns 0 before the first delegation.
  std::uint16_t get_serial() const { return get_newest().state.get_serial(); }
  std::uint16_t get_void_serial() const { return void_serial_; }
  /// True if nodes may lack the newest delegation, so that the next plan must repeat it.
  bool is_pending() const { return is_pending_; }
  void set_pending(bool is_pending) { is_pending_ = is_pending; }
  /// Returns the summary of a node that has every order.
  DutySummary compute_summary() const;
  /// Returns the most that the retired keys and their orders can take of a node's log.
  std::size_t count_retired_bytes() const;

  /// Adds a verified order of any kind.
  void merge_order(const OrderHead& head, ByteView order);
  /// Adds the ledger of one node's orders. Where the two have different delegations for a serial,
  /// the node has refused or never received this ledger's, so the node's replaces it.
  void merge_node_ledger(const DutyLedger& node_ledger);
  /// Gives `delegation` the next serial, and voids the keys up to `void_serial`.
  void add_delegation(const Delegation& delegation, const std::set<NodeId>& pump_ids,
                      std::uint16_t void_serial);

 private:
  void void_keys(std::uint16_t void_serial);

  Records records_;
  std::uint16_t void_serial_ = 0;
  bool is_pending_ = false;
};

/// The newest record, with the fields `void_serial`, `pending` and `retired`.
nlohmann::ordered_json encode_duty_ledger(const DutyLedger& ledger);
/// Throws on invalid input.
DutyLedger parse_duty_ledger(const nlohmann::ordered_json& json);

}  // namespace fieldmesh
