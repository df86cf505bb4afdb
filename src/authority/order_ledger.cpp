#include "authority/order_ledger.h"

#include <algorithm>
#include <utility>

#include "authority/order_compaction.h"
#include "host/order_ids.h"
#include "host/text.h"

namespace fieldmesh {
namespace {

// A key takes its delegation, an order for each id, and the one that closes it.
static_assert(OrderLedger::kMaxLiveOrderCount + kMaxDutySerialCount * (kMaxDutyIdCount + 2) <
              kMaxStoredOrderCount);
static_assert(OrderLedger::kMaxLiveOrderBytes < kMaxStoredOrderBytes);

/// Prevents one mistyped count from exhausting the range, which cannot be undone.
constexpr std::uint32_t kMaxRotationStep = 10000;
/// The orders that a restore assumes to be missing. A reused token only slows its order down.
constexpr int kRestoreSkipCount = 4;

bool has_common_id(const NodeIdSet& left, const NodeIdSet& right) {
  if (left.size() > right.size()) return has_common_id(right, left);
  return std::ranges::any_of(left, [&](NodeId id) { return right.contains(id); });
}

NodeIdSet subtract_ids(NodeIdSet ids, const NodeIdSet& excluded_ids) {
  std::erase_if(ids, [&](NodeId id) { return excluded_ids.contains(id); });
  return ids;
}

std::size_t get_id_count(const LiveOrder& order) { return order.ids.size(); }

/// `ids` has all or none of the ids of `order`.
bool is_covered_by(const LiveOrder& order, const NodeIdSet& ids) {
  return order.ids.empty() || ids.contains(*order.ids.begin());
}

/// Returns the last AssignmentRecord::kMaxPreviousTableCount of `values` and `value`.
template <typename T>
std::vector<T> append_previous(std::vector<T> values, const T& value) {
  if (values.size() == AssignmentRecord::kMaxPreviousTableCount) values.erase(values.begin());
  values.push_back(value);
  return values;
}

}  // namespace

Result<> check_order_size(const AssignmentMap& table, const StandbyMap& standbys,
                          const NodeIdSet& ids) {
  const std::size_t word_count = ids.size() + encode_table_words(table, standbys).size();
  if (word_count <= OrderLayout::kMaxWordCount) return {};
  return make_input_error(
      "an order with {} moves and {} revoked ids exceeds the size limit by {} ids; move whole "
      "pumps, or move some controllers back",
      table.size(), ids.size(), word_count - OrderLayout::kMaxWordCount);
}

OrderLedger::OrderLedger(std::uint32_t rotation_count, const std::vector<NodeIdSet>& live_orders,
                         std::uint16_t token_index, AssignmentRecord assignments,
                         const std::vector<std::size_t>& stored_bytes, DutyLedger duty)
    : rotation_count_(rotation_count),
      token_index_(token_index),
      assignments_(std::move(assignments)),
      duty_(std::move(duty)) {
  for (const NodeIdSet& ids : live_orders) {
    revoked_ids_.insert(ids.begin(), ids.end());
    const std::size_t index = live_orders_.size();
    const std::size_t byte_count =
        index < stored_bytes.size() ? stored_bytes[index] : count_unpacked_bytes(ids.size());
    live_orders_.push_back(
        {ids, byte_count != 0 ? byte_count : count_packed_bytes(ids), byte_count == 0});
  }
  std::ranges::stable_sort(live_orders_, {}, get_id_count);
}

std::size_t OrderLedger::count_table_bytes() const {
  if (assignments_.version == 0) return 0;
  return assignments_.retained_bytes +
         count_stored_bytes(
             OrderLayout(assignments_.order_ids.size() +
                             encode_table_words(assignments_.table, assignments_.standbys).size() +
                             assignments_.history.encode_words().size(),
                         OrderLayout::kMaxHeaderBytes, OrderLayout::kMaxExtensionBytes));
}

/// Rotations, assignment tables and duty keys share the epochs that the revoked ids leave.
std::uint32_t OrderLedger::get_max_rotation_count(std::uint32_t table_version) const {
  return kMaxEpoch - std::uint32_t{kMaxRevokedCount} -
         static_cast<std::uint32_t>(table_version * AssignmentState::kMaxTableCount) -
         std::uint32_t{duty_.get_serial()} * DutyState::kEpochsPerSerial;
}

std::size_t OrderLedger::count_remaining_ids() const {
  const std::size_t capacity =
      std::min(kMaxRevokedCount,
               (kMaxLiveOrderBytes - std::min(kMaxLiveOrderBytes, count_reserved_bytes())) *
                   kMaxRevokedCount / kFullStateBytes);
  const auto first_unindexed = revoked_ids_.lower_bound(NodeId{kIndexedIdLimit});
  const std::size_t used_count =
      revoked_ids_.size() + std::distance(first_unindexed, revoked_ids_.end());
  return capacity - std::min(capacity, used_count);
}

Epoch OrderLedger::get_epoch() const {
  AssignmentState assignments;
  assignments.add_table({.version = assignments_.version});
  return Epoch{rotation_count_ + static_cast<std::uint32_t>(revoked_ids_.size()) +
               assignments.get_epoch_increment() + duty_.compute_summary().epoch_increment};
}

Result<NodeIdSet> OrderLedger::record_revocation(const NodeIdSet& ids) {
  return record_ids(ids, /*has_table=*/false);
}

Result<NodeIdSet> OrderLedger::record_ids(const NodeIdSet& ids, bool has_table) {
  if (ids.empty()) return make_input_error("a revocation needs at least one id");
  if (ids.contains(kNoNode) || to_underlying(*ids.rbegin()) > kMaxNodeId) {
    return make_input_error("revoked ids must be between 1 and {}", kMaxNodeId);
  }
  const std::size_t new_id_count =
      std::ranges::count_if(ids, [&](NodeId id) { return !revoked_ids_.contains(id); });
  if (revoked_ids_.size() + new_id_count > kMaxRevokedCount) {
    return make_input_error("cannot revoke {} more ids: {} are revoked and the limit is {}",
                            new_id_count, revoked_ids_.size(), kMaxRevokedCount);
  }

  if (to_underlying(get_epoch()) + new_id_count > kMaxEpoch) {
    return make_input_error("cannot revoke {} more ids: the epoch is {} and the limit is {}",
                            new_id_count, to_underlying(get_epoch()), kMaxEpoch);
  }
  NodeIdSet required_ids = add_overlapping_orders(ids);
  if (required_ids.size() > kMaxOrderIdCount) {
    return make_input_error(
        "the order would list {} ids, {} of them from the orders of already revoked ids, and the "
        "limit is {}; revoke the ids in several orders",
        required_ids.size(), required_ids.size() - new_id_count, kMaxOrderIdCount);
  }
  if (new_id_count == 0) {
    // Up-to-date nodes will not store this order, unless it raises the rotation count.
    const auto is_repeated = [&](const LiveOrder& order) {
      return order.is_pending && is_covered_by(order, required_ids);
    };
    if (std::ranges::any_of(live_orders_, is_repeated))
      FIELDMESH_TRY(record_rotation(rotation_count_ + 1));
    record_repetition(required_ids);
    return required_ids;
  }

  std::vector<const LiveOrder*> others;
  for (const LiveOrder& order : live_orders_) {
    if (order.is_pending && !has_table &&
        required_ids.size() + order.ids.size() <= kMaxOrderIdCount)
      required_ids.insert(order.ids.begin(), order.ids.end());
    if (!is_covered_by(order, required_ids)) others.push_back(&order);
  }
  LiveOrder merged{
      absorb_orders({required_ids, others, new_id_count, has_table, count_reserved_bytes()})};
  merged.stored_bytes = count_packed_bytes(merged.ids);
  insert_live_order(merged);
  advance_token_index();
  return std::move(merged.ids);
}

// Repeating all of each overlapping order keeps live orders disjoint, which bounds their size.
NodeIdSet OrderLedger::add_overlapping_orders(const NodeIdSet& ids) const {
  NodeIdSet all_ids = ids;
  if (!has_common_id(ids, revoked_ids_)) return all_ids;
  for (const LiveOrder& order : live_orders_) {
    if (has_common_id(order.ids, ids)) all_ids.insert(order.ids.begin(), order.ids.end());
  }
  return all_ids;
}

void OrderLedger::insert_live_order(const LiveOrder& order) {
  if (has_common_id(order.ids, revoked_ids_))
    std::erase_if(live_orders_,
                  [&](const LiveOrder& live) { return is_covered_by(live, order.ids); });
  live_orders_.insert(std::ranges::upper_bound(live_orders_, order.ids.size(), {}, get_id_count),
                      order);
  revoked_ids_.insert(order.ids.begin(), order.ids.end());
}

Result<NodeIdSet> OrderLedger::record_assignments(const AssignmentMap& table, const NodeIdSet& ids,
                                                  const NodeIdSet& redundant_ids,
                                                  const std::optional<StandbyMap>& standbys,
                                                  bool is_requested) {
  OrderLedger next = *this;
  // Every later table repeats these ids, so the order covers no multi-chunk order that it overlaps.
  NodeIdSet recorded_ids = ids;
  for (const LiveOrder& order : live_orders_) {
    if (order.ids.size() > OrderLayout::kMaxSingleChunkIdCount)
      recorded_ids = subtract_ids(std::move(recorded_ids), order.ids);
  }
  NodeIdSet listed_ids;
  if (!recorded_ids.empty()) {
    FIELDMESH_TRY_ASSIGN(listed_ids, next.record_ids(recorded_ids, /*has_table=*/true));
  }
  listed_ids.insert(ids.begin(), ids.end());
  const StandbyMap next_standbys = standbys.value_or(assignments_.standbys);
  // Up to version 0.3.0, a cumulative order listed any number of ids beside its table. If they do
  // not fit again, nodes keep that order.
  NodeIdSet repeating_ids = listed_ids;
  repeating_ids.insert(assignments_.order_ids.begin(), assignments_.order_ids.end());
  const bool is_retained = assignments_.order_ids.size() > OrderLayout::kMaxWordCount / 2 &&
                           !check_order_size(table, next_standbys, repeating_ids);
  if (!is_retained) listed_ids = std::move(repeating_ids);
  FIELDMESH_TRY(check_order_size(table, next_standbys, listed_ids));
  if (table != assignments_.table || next_standbys != assignments_.standbys ||
      (is_requested && assignments_.skipped_version_count != 0) || assignments_.is_diverged) {
    const std::uint32_t version = assignments_.version + assignments_.skipped_version_count + 1;
    if (version > UINT16_MAX || rotation_count_ > get_max_rotation_count(version)) {
      return make_input_error("assignment version {} exceeds the range of epochs", version);
    }
    next.assignments_ = {
        .table = table, .version = static_cast<std::uint16_t>(version), .standbys = next_standbys};
    next.assignments_.previous_tables =
        append_previous(assignments_.previous_tables, assignments_.table);
    next.assignments_.previous_standbys =
        append_previous(assignments_.previous_standbys, assignments_.standbys);
    AssignmentHistory& history = next.assignments_.history;
    const bool skips_versions = assignments_.skipped_version_count != 0;
    // Nothing is known about the tables of skipped versions.
    history = skips_versions
                  ? AssignmentHistory{.base_version = static_cast<std::uint16_t>(version - 1)}
                  : AssignmentHistory{assignments_.history.base_version,
                                      assignments_.history.change_versions};
    next.assignments_.previous_histories =
        append_previous(assignments_.previous_histories, history);
    history.withdrawn_versions = assignments_.history.withdrawn_versions;
    if (skips_versions) {
      history.base_version = next.assignments_.version;
    } else {
      history.record_table(assignments_.table, table, next.assignments_.version, redundant_ids);
    }
    history.is_standby_change =
        table == assignments_.table && next_standbys != assignments_.standbys;
    history.ancestry = assignments_.history.ancestry;
    // No node needs version 0, which has no table.
    history.ancestry.record_table(assignments_.table, assignments_.standbys,
                                  version - std::max<std::uint16_t>(assignments_.version, 1));
    if (next.token_index_ == token_index_) next.advance_token_index();
  }
  next.assignments_.order_ids = listed_ids;
  next.assignments_.is_pending = false;
  if (next.assignments_.version != assignments_.version || assignments_.is_pending)
    next.record_repetition(listed_ids);
  next.assignments_.retained_bytes =
      is_retained ? count_table_bytes() : assignments_.retained_bytes;
  *this = std::move(next);
  return listed_ids;
}

void OrderLedger::record_repetition(const NodeIdSet& ids) {
  for (LiveOrder& order : live_orders_) {
    if (order.is_pending && std::ranges::includes(ids, order.ids)) order.is_pending = false;
  }
}

void OrderLedger::withdraw_repeated_orders(NodeId id) {
  if (repeated_orders_.revoked_ids.contains(id)) requeue_repeated_orders();
}

void OrderLedger::requeue_repeated_orders() {
  if (repeated_orders_.has_delegation) duty_.set_pending(true);
  assignments_.is_pending |= repeated_orders_.has_table;
  for (LiveOrder& order : live_orders_)
    order.is_pending |= has_common_id(order.ids, repeated_orders_.order_ids);
  repeated_orders_ = {};
}

bool OrderLedger::merge_smallest_orders() {
  const auto is_single = [](const LiveOrder& order) { return order.ids.size() == 1; };
  // Only a recovery without the nodes' orders records so many. No order can replace those.
  const bool is_unknown =
      std::cmp_greater(std::ranges::count_if(live_orders_, is_single), kMaxOrderIdCount);
  LiveOrder merged{.is_pending = !is_unknown};
  std::size_t freed_bytes = 0;
  std::size_t order_count = 0;
  for (const LiveOrder& order : live_orders_) {
    if (is_unknown ? !is_single(order) : merged.ids.size() + order.ids.size() > kMaxOrderIdCount)
      break;
    merged.ids.insert(order.ids.begin(), order.ids.end());
    freed_bytes += order.stored_bytes;
    ++order_count;
  }
  merged.stored_bytes = is_unknown ? merged.ids.size() * kFullStateBytes / kMaxRevokedCount
                                   : count_packed_bytes(merged.ids);
  if (order_count == 0 || merged.stored_bytes >= freed_bytes) return false;
  insert_live_order(merged);
  return true;
}

Result<> OrderLedger::withdraw_revocation(NodeId id) {
  if (revoked_ids_.erase(id) == 0) return make_input_error("id {} is not revoked", id);
  withdraw_repeated_orders(id);
  // The operator destroys every order that lists `id`, with whatever else it holds.
  assignments_.is_pending |= assignments_.order_ids.erase(id) != 0;
  for (LiveOrder& order : live_orders_) {
    if (order.ids.erase(id) != 0) order.is_pending = order.ids.size() <= kMaxOrderIdCount;
  }
  std::erase_if(live_orders_, [](const LiveOrder& order) { return order.ids.empty(); });
  std::ranges::stable_sort(live_orders_, {}, get_id_count);
  return {};
}

void OrderLedger::withdraw_table() {
  assignments_.table = assignments_.previous_tables.back();
  assignments_.previous_tables.pop_back();
  if (!assignments_.previous_standbys.empty()) {
    assignments_.standbys = assignments_.previous_standbys.back();
    assignments_.previous_standbys.pop_back();
  }
  // Nodes skip the withdrawn version, and would take its changes for moves that they have missed.
  std::vector<AssignmentHistory>& histories = assignments_.previous_histories;
  assignments_.history.withdraw_table(assignments_.version,
                                      histories.empty() ? nullptr : &histories.back());
  if (!histories.empty()) histories.pop_back();
  assignments_.is_pending = true;
}

Result<> OrderLedger::record_rotation(std::uint32_t rotation_count) {
  const std::uint32_t max_count =
      std::min(rotation_count_ + kMaxRotationStep, get_max_rotation_count(assignments_.version));
  if (rotation_count <= rotation_count_ || rotation_count > max_count) {
    return make_input_error("rotation count {} must be above the current count {} and at most {}",
                            rotation_count, rotation_count_, max_count);
  }
  rotation_count_ = rotation_count;
  advance_token_index();
  return {};
}

Result<> OrderLedger::record_delegation(const Delegation& delegation, const NodeIdSet& pump_ids,
                                        std::uint16_t void_serial) {
  if (delegation.id_limit > kMaxDutyIdCount) {
    return make_input_error("the limit of a duty key is {}, and must be at most {}",
                            delegation.id_limit, kMaxDutyIdCount);
  }
  // A key is issued only if its cancellation remains possible.
  const std::uint32_t serial_count = delegation.id_limit != 0 ? 2 : 1;
  const std::uint32_t serial = duty_.get_serial();
  if (serial + serial_count > UINT16_MAX ||
      rotation_count_ + serial_count * DutyState::kEpochsPerSerial >
          get_max_rotation_count(assignments_.version)) {
    return make_input_error("duty key serial {} exceeds the range of epochs", serial + 1);
  }
  if (void_serial > serial)
    return make_input_error("--void is {}, but the last serial is {}", void_serial, serial);
  DutyLedger next = duty_;
  next.add_delegation(delegation, pump_ids, void_serial);
  if (serial + serial_count - next.get_void_serial() > kMaxDutySerialCount) {
    // The cancellation with the last serial is signed again, because its output may be lost.
    const DutyState& newest = duty_.get_newest().state;
    if (delegation.id_limit == 0 && newest.get_delegation().id_limit == 0 && !newest.is_closed()) {
      advance_token_index();
      return {};
    }
    return make_input_error(
        "nodes have no room for the orders of another retired duty key. Check that `fieldmesh "
        "lockout` says Yes or Up to date, so that no such order is still cut off, and add --void "
        "{}",
        serial - 1);
  }
  duty_ = std::move(next);
  advance_token_index();
  return {};
}

bool OrderLedger::fits_in_one_order() const {
  if (assignments_.version == 0) return revoked_ids_.size() <= kMaxOrderIdCount;
  return revoked_ids_.size() <= OrderLayout::kMaxSingleChunkIdCount &&
         check_order_size(assignments_.table, assignments_.standbys, revoked_ids_).has_value();
}

Result<> OrderLedger::record_cumulative_order() {
  if (revoked_ids_.size() > kMaxOrderIdCount) {
    return make_input_error("{} revoked ids do not fit in one order; the limit is {}",
                            revoked_ids_.size(), kMaxOrderIdCount);
  }
  if (!revoked_ids_.empty()) live_orders_ = {{revoked_ids_, count_packed_bytes(revoked_ids_)}};
  if (assignments_.version != 0 && fits_in_one_order()) assignments_.order_ids = revoked_ids_;
  return {};
}

std::optional<std::uint16_t> OrderLedger::get_order_token_index() const {
  if (token_index_ == 0 || token_index_ >= kDutyAnchorIndex) return std::nullopt;
  return token_index_;
}

void OrderLedger::advance_token_index() {
  token_index_ =
      static_cast<std::uint16_t>(std::min<int>(token_index_ + kTokenIndexStep, kDutyAnchorIndex));
}

void OrderLedger::record_restore() {
  for (int count = 0; count < kRestoreSkipCount; ++count) advance_token_index();
}

void OrderLedger::merge_order(const OrderHead& head, ByteView order) {
  duty_.merge_order(head, order);
  if (head.kind == OrderKind::kDuty) return;  // Its ids need an order of the root.
  const StoredOrder stored(head, order);
  const std::vector<NodeId> id_list = list_order_ids(stored);
  NodeIdSet ids(id_list.begin(), id_list.end());
  if (head.table_id.version == 0) {
    merge_live_order(ids, stored.count_stored_bytes());
  } else {
    // count_table_bytes() covers an order with a table, whose ids may be in several live orders.
    const NodeIdSet new_ids = subtract_ids(ids, revoked_ids_);
    merge_live_order(new_ids, count_packed_bytes(new_ids));
  }
  rotation_count_ = std::max(rotation_count_, head.rotation_count);
  if (head.token) token_index_ = std::max(token_index_, head.token->index);
  if (head.table_id.version == 0 || head.table_id.version < assignments_.version) return;
  assignments_ = {
      .table = read_assignments(stored),
      .version = head.table_id.version,
      .order_ids = std::move(ids),
      .history = {.base_version = head.table_id.version, .ancestry = read_ancestry(stored)},
      .standbys = read_standbys(stored)};
}

void OrderLedger::drop_diverged_table(AssignmentTableId table_in_force) {
  const TableAncestry& ancestry = assignments_.history.ancestry;
  if (ancestry.has_diverged_from(table_in_force, assignments_.version) ||
      (table_in_force.version != 0 &&
       ancestry.is_too_short_for(table_in_force, assignments_.version))) {
    assignments_ = {};
  }
}

void OrderLedger::record_diverged_tables(std::uint16_t version) {
  if (version == assignments_.version) assignments_.is_pending = assignments_.is_diverged = true;
}

void OrderLedger::merge_revocation(const NodeIdSet& ids) {
  merge_live_order(ids, count_unpacked_bytes(ids.size()));
}

void OrderLedger::merge_live_order(const NodeIdSet& ids, std::size_t stored_bytes) {
  if (ids.empty()) return;
  LiveOrder merged{add_overlapping_orders(ids), stored_bytes};
  if (merged.ids.size() != ids.size()) {
    // A node keeps each of the orders that overlap, unless one of them lists all of their ids.
    for (const LiveOrder& order : live_orders_) {
      if (!is_covered_by(order, merged.ids) || std::ranges::includes(ids, order.ids)) continue;
      if (order.ids.size() == merged.ids.size()) return;
      merged.stored_bytes += order.stored_bytes;
    }
  }
  insert_live_order(merged);
}

void OrderLedger::skip_table_versions() { assignments_.skipped_version_count = kRestoreSkipCount; }

}  // namespace fieldmesh
