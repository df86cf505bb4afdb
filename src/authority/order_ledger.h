// The authority's model of a node's order log, and the compaction policy that bounds the log.
//
// A node drops an order when a single newer order lists all of its ids. The authority therefore
// compacts every log by repeating the ids of earlier orders in a new one. Small orders spread
// fastest, so it does that rarely, and within one chunk whenever it can.
#pragma once

#include <optional>
#include <set>
#include <vector>

#include "authority/assignment_history.h"
#include "core/base/types.h"
#include "host/result.h"

namespace fieldmesh {

using NodeIdSet = std::set<NodeId>;

/// The last assignment table that was signed.
struct AssignmentRecord {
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
};

class OrderLedger {
 public:
  /// Well below a node's capacity, because a node that never receives a compacting order keeps
  /// the orders that it covers.
  static constexpr std::size_t kMaxLiveOrderCount = 320;

  OrderLedger() = default;
  OrderLedger(std::uint32_t rotation_count, std::vector<NodeIdSet> live_orders,
              std::uint16_t token_index = 0, AssignmentRecord assignments = {});

  std::uint32_t get_rotation_count() const { return rotation_count_; }
  /// The highest index of the token chain that may have been revealed.
  std::uint16_t get_token_index() const { return token_index_; }
  /// The token index of an order for the current state, or nullopt if there is none.
  std::optional<std::uint16_t> get_order_token_index() const;
  const NodeIdSet& get_revoked_ids() const { return revoked_ids_; }
  const AssignmentRecord& get_assignments() const { return assignments_; }
  /// The epoch of a node that has received every order.
  Epoch get_epoch() const;
  /// The ids of each revocation that no later order covers. The sets are disjoint.
  const std::vector<NodeIdSet>& get_live_orders() const { return live_orders_; }

  /// Returns the ids that the order must list: `ids`, and those of the orders that it replaces.
  /// Changes nothing on an error, or if all of `ids` are already revoked.
  [[nodiscard]] Result<NodeIdSet> record_revocation(const NodeIdSet& ids);
  /// As record_revocation(), for an order that also carries `table`. `ids` may be empty.
  [[nodiscard]] Result<NodeIdSet> record_assignments(const AssignmentMap& table,
                                                     const NodeIdSet& ids,
                                                     const NodeIdSet& redundant_ids = {});
  /// Forgets the revocation of `id`, so that no later order repeats it.
  [[nodiscard]] Result<> withdraw_revocation(NodeId id);
  /// Forgets the last table, so that later orders build on the one before, which must be known.
  void withdraw_table();
  /// `rotation_count` must exceed the current count.
  [[nodiscard]] Result<> record_rotation(std::uint32_t rotation_count);
  /// Records an order that lists every revoked id and the assignment table, if there is one.
  /// Changes nothing if they do not fit in one order.
  [[nodiscard]] Result<> record_cumulative_order();
  /// Skips the token indexes that orders signed after the backup have probably used.
  void record_restore();
  /// Adds a verified order, which an earlier copy of this authority may have signed.
  void merge_order(const OrderHead& head, ByteView order);
  /// Forgets the tables if they do not descend from `table_in_force`, so that merge_order() adopts
  /// it.
  void drop_diverged_table(AssignmentTableId table_in_force);
  /// Adds ids that an earlier copy of this authority has revoked in one order.
  void merge_revocation(const NodeIdSet& ids);
  /// Skips the table versions that orders signed after the backup have probably used.
  void skip_table_versions();

 private:
  void advance_token_index();
  /// Returns `ids` and the ids of each live order that lists one of them.
  NodeIdSet add_overlapping_orders(const NodeIdSet& ids) const;
  /// Replaces the live orders that overlap `ids`, which includes all of their ids.
  void insert_live_order(const NodeIdSet& ids);
  std::size_t count_orders_to_merge(std::size_t new_id_count) const;

  std::uint32_t rotation_count_ = 0;
  std::uint16_t token_index_ = 0;
  std::vector<NodeIdSet> live_orders_;  // Smallest first.
  NodeIdSet revoked_ids_;
  AssignmentRecord assignments_;
};

}  // namespace fieldmesh
