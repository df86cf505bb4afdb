// The authority's record of its orders, and the compaction policy that bounds the log.
//
// A node drops an order when a single newer order lists all of its ids. The authority therefore
// compacts every log by repeating the ids of earlier orders in a new one. Small orders spread
// fastest, so it does that rarely, and within one chunk whenever it can. An order that has several
// chunks anyway absorbs others of its size, so that a node that is far behind fetches few orders.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "authority/assignment_history.h"
#include "authority/duty_ledger.h"
#include "core/base/types.h"
#include "core/epoch/order.h"
#include "host/result.h"

namespace fieldmesh {

using NodeIdSet = std::set<NodeId>;

/// The last assignment table that was signed.
struct AssignmentRecord {
  /// The number of consecutive replacements with moves that can be withdrawn.
  static constexpr std::size_t kMaxPreviousTableCount = 4;

  AssignmentMap table;
  std::uint16_t version = 0;
  /// Versions after `version` that orders missing from a restored backup may have used.
  std::uint32_t skipped_version_count = 0;
  /// The ids that its order lists. The next table's order repeats them, so that nodes drop this
  /// one.
  NodeIdSet order_ids;
  /// The last tables before it, oldest first, so that its order can be signed again or withdrawn.
  std::vector<AssignmentMap> previous_tables;
  AssignmentHistory history;
  /// Every later table repeats them.
  StandbyMap standbys;
  /// What earlier tables take of a node's log for good, because their ids were too many to repeat.
  std::size_t retained_bytes = 0;
  /// The standbys of the last of `previous_tables`, as far as they are known.
  std::vector<StandbyMap> previous_standbys;
  /// No order that is to be submitted carries this table, so the next plan must.
  bool is_pending = false;
  /// Nodes also count another table of this version in their state, until the next version.
  bool is_diverged = false;
  /// The histories of the last of `previous_tables`, as far as they are known, without ancestry.
  std::vector<AssignmentHistory> previous_histories;
};

/// A revocation that no later order covers.
struct LiveOrder {
  NodeIdSet ids;
  /// What it takes of a node's kMaxStoredOrderBytes.
  std::size_t stored_bytes = 0;
  /// No order that is to be submitted lists exactly these ids, as after a withdrawal. Nodes hold
  /// the orders that it absorbed until the next plan repeats it.
  bool is_pending = false;
};

/// The pending orders that commands have repeated, and what identifies those commands. The orders
/// are destroyed or lost with a command's output, so its withdrawal or its repetition makes them
/// pending again.
struct RepeatedOrders {
  NodeIdSet revoked_ids;
  /// One id of each live order.
  NodeIdSet order_ids;
  bool has_table = false;
  bool has_delegation = false;
  /// One of the commands has set moves or standbys.
  bool is_from_table = false;
  /// The last command was such a rotation or delegation. Nothing tells its repetition from the next
  /// command of its kind.
  bool is_from_rotation = false;
  bool is_from_delegation = false;

  bool has_orders() const { return !order_ids.empty() || has_table || has_delegation; }
};

/// Fails unless one order holds `table`, `standbys` and `ids`.
[[nodiscard]] Result<> check_order_size(const AssignmentMap& table, const StandbyMap& standbys,
                                        const NodeIdSet& ids);

class OrderLedger {
 public:
  /// Well below a node's capacity, because a node that never receives a compacting order keeps
  /// the orders that it covers.
  static constexpr std::size_t kMaxLiveOrderCount = 320;
  static constexpr std::size_t kMaxLiveOrderBytes = 80'000;
  /// The most that kMaxRevokedCount ids below kIndexedIdLimit take after compaction.
  static constexpr std::size_t kFullStateBytes = 78'000;

  OrderLedger() = default;
  /// An order without an entry in `stored_bytes` is not packed, and one with 0 is pending.
  OrderLedger(std::uint32_t rotation_count, const std::vector<NodeIdSet>& live_orders,
              std::uint16_t token_index = 0, AssignmentRecord assignments = {},
              const std::vector<std::size_t>& stored_bytes = {}, DutyLedger duty = {});

  std::uint32_t get_rotation_count() const { return rotation_count_; }
  /// The highest index of the token chain that may have been revealed.
  std::uint16_t get_token_index() const { return token_index_; }
  /// The token index of an order for the current state, or nullopt if there is none.
  std::optional<std::uint16_t> get_order_token_index() const;
  const NodeIdSet& get_revoked_ids() const { return revoked_ids_; }
  const AssignmentRecord& get_assignments() const { return assignments_; }
  const DutyLedger& get_duty() const { return duty_; }
  /// The epoch of a node that has received every order.
  Epoch get_epoch() const;
  const RepeatedOrders& get_repeated_orders() const { return repeated_orders_; }
  /// Their id sets are disjoint.
  const std::vector<LiveOrder>& get_live_orders() const { return live_orders_; }
  /// Returns a lower bound on the further ids that can be revoked without ending a move. An id
  /// from kIndexedIdLimit on counts twice.
  std::size_t count_remaining_ids() const;
  /// True if one order may list every revoked id beside the assignment table, if there is one.
  /// Every later table repeats the ids of such an order, so they must be few.
  bool fits_in_one_order() const;

  // These do not check a node's room; plan_orders() does.

  /// Returns the ids that the order must list: `ids`, and those of the orders that it replaces.
  /// Changes nothing on an error.
  [[nodiscard]] Result<NodeIdSet> record_revocation(const NodeIdSet& ids);
  /// As record_revocation(), for an order that also carries `table`. `ids` may be empty.
  /// Without `standbys`, those of the last table stay. Unless `is_requested`, an unchanged table
  /// keeps its version even if versions are to be skipped, because that gap closes every valve.
  [[nodiscard]] Result<NodeIdSet> record_assignments(const AssignmentMap& table,
                                                     const NodeIdSet& ids,
                                                     const NodeIdSet& redundant_ids = {},
                                                     const std::optional<StandbyMap>& standbys = {},
                                                     bool is_requested = true);
  /// Records an order that lists `ids`, so that no live order among them is pending.
  void record_repetition(const NodeIdSet& ids);
  /// Records that nodes lack the table.
  void record_pending_table() { assignments_.is_pending = true; }
  void set_repeated_orders(RepeatedOrders orders) { repeated_orders_ = std::move(orders); }
  void set_delegation_pending(bool is_pending) { duty_.set_pending(is_pending); }
  /// Makes get_repeated_orders() pending.
  void requeue_repeated_orders();
  /// Calls requeue_repeated_orders() if they were signed with the revocation of `id`.
  void withdraw_repeated_orders(NodeId id);
  /// Merges the smallest live orders into a pending one. Returns false if that saves nothing.
  bool merge_smallest_orders();
  /// Forgets the revocation of `id`, so that no later order repeats it.
  [[nodiscard]] Result<> withdraw_revocation(NodeId id);
  /// Forgets the last table, so that later orders build on the one before, which must be known.
  void withdraw_table();
  /// `rotation_count` must exceed the current count.
  [[nodiscard]] Result<> record_rotation(std::uint32_t rotation_count);
  /// Gives `delegation` the next serial, and voids the keys up to `void_serial`. If no serial is
  /// left, a cancellation repeats the newest one.
  [[nodiscard]] Result<> record_delegation(const Delegation& delegation, const NodeIdSet& pump_ids,
                                           std::uint16_t void_serial);
  /// Records an order that lists every revoked id, and the assignment table if
  /// fits_in_one_order(). Changes nothing if the ids exceed kMaxOrderIdCount.
  [[nodiscard]] Result<> record_cumulative_order();
  /// Skips the token indexes that orders signed after the backup have probably used.
  void record_restore();
  /// Adds a verified order, which an earlier copy of this authority or its duty key may have
  /// signed.
  void merge_order(const OrderHead& head, ByteView order);
  /// See DutyLedger::merge_node_ledger(). Call it before merge_order() for that node's orders.
  void merge_node_duty_ledger(const DutyLedger& ledger) { duty_.merge_node_ledger(ledger); }
  /// Forgets the tables if they do not descend from `table_in_force`, so that merge_order() adopts
  /// it.
  void drop_diverged_table(AssignmentTableId table_in_force);
  /// Records that nodes hold several tables of `version`.
  void record_diverged_tables(std::uint16_t version);
  /// Adds ids that an earlier copy of this authority has revoked in one order.
  void merge_revocation(const NodeIdSet& ids);
  /// Skips the table versions that orders signed after the backup have probably used.
  void skip_table_versions();

 private:
  void advance_token_index();
  /// Returns `ids` and the ids of each live order that lists one of them.
  NodeIdSet add_overlapping_orders(const NodeIdSet& ids) const;
  /// Replaces the live orders that overlap `order`, which includes all of their ids.
  void insert_live_order(const LiveOrder& order);
  void merge_live_order(const NodeIdSet& ids, std::size_t stored_bytes);
  /// An order with a table is not packed, so it absorbs few others.
  Result<NodeIdSet> record_ids(const NodeIdSet& ids, bool has_table);
  std::size_t count_table_bytes() const;
  /// What the live orders cannot have of kMaxLiveOrderBytes.
  std::size_t count_reserved_bytes() const {
    return count_table_bytes() + duty_.count_retired_bytes();
  }
  std::uint32_t get_max_rotation_count(std::uint32_t table_version) const;

  std::uint32_t rotation_count_ = 0;
  std::uint16_t token_index_ = 0;
  std::vector<LiveOrder> live_orders_;  // Smallest first.
  NodeIdSet revoked_ids_;
  AssignmentRecord assignments_;
  DutyLedger duty_;
  RepeatedOrders repeated_orders_;
};

}  // namespace fieldmesh
