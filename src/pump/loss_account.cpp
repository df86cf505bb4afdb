#include "pump/loss_account.h"

#include <algorithm>
#include <utility>

#include "core/transport/copy_history.h"

namespace fieldmesh {
namespace {

/// Stands for the earlier disks of a record that named none. No disk has this id.
constexpr DiskId kUnnamedDisksId{4};

StreamId make_account_key(const DiskState& disk) {
  return StreamId{std::uint64_t{disk.copy_id} << 32U | to_underlying(disk.id)};
}

bool is_of_disk(const MessageRange& range, DiskId disk_id) {
  return static_cast<std::uint32_t>(range.first.stream) == to_underlying(disk_id);
}

/// True if `new_disk` may be the original of a copy whose messages `losses` has counted, with
/// another disk in between. Where that copy began is no longer known.
bool may_be_returning_original(const LossAccount& losses, const DiskState& new_disk) {
  const auto is_in_log = [&](const MessageRange& range) {
    return is_of_disk(range, new_disk.id) && std::max(range.first.sequence, new_disk.copy_begin) <
                                                 std::min(range.end, new_disk.boot_begin);
  };
  return new_disk.id != losses.disk.id &&
         !losses.accounted.contains_stream(make_account_key(new_disk)) &&
         std::ranges::any_of(losses.lost.get_ranges(), is_in_log);
}

}  // namespace

bool LossAccount::is_rolled_back(const DiskState& new_disk) const {
  if ((new_disk.id == disk.id && new_disk.boot_id == disk.boot_id) ||
      new_disk.copy_id == make_branch_id(new_disk.boot_id)) {
    return false;
  }
  const auto is_later = [&](const MessageRange& range) {
    return range.first.stream == make_account_key(new_disk) && range.end > new_disk.boot_begin;
  };
  return std::ranges::any_of(accounted.get_ranges(), is_later) ||
         std::ranges::any_of(expected.get_ranges(), is_later);
}

bool LossAccount::is_ancestry_unknown(const DiskState& new_disk) const {
  if (may_be_returning_original(*this, new_disk)) return true;
  const DiskState* last_copy = find_last_copy(new_disk.id);
  if (last_copy == nullptr || last_copy->copy_id == new_disk.copy_id ||
      accounted.contains_stream(make_account_key(new_disk))) {
    return false;
  }
  return new_disk.copy_begin < std::min(last_copy->copy_begin, new_disk.boot_begin) ||
         has_reused_numbers(*last_copy, new_disk, new_disk.copy_begin);
}

const DiskState* LossAccount::find_last_copy(DiskId disk_id) const {
  if (disk_id == disk.id) return &disk;
  const auto copy = std::ranges::find(previous_disks, disk_id, &DiskState::id);
  return copy == previous_disks.end() ? nullptr : &*copy;
}

bool LossAccount::has_reused_numbers(const DiskState& last_copy, const DiskState& new_disk,
                                     SequenceNumber end) const {
  // `new_disk` has either these messages, or those of `last_copy` that have reused their numbers.
  return std::ranges::any_of(orphans.get_ranges(), [&](const MessageRange& range) {
    return is_of_disk(range, new_disk.id) && range.first.stream != make_account_key(last_copy) &&
           range.first.stream != make_account_key(new_disk) && range.first.sequence < end;
  });
}

std::size_t LossAccount::record_disk(const DiskState& new_disk) {
  if (new_disk.id == disk.id && new_disk.copy_id == make_branch_id(disk.boot_id) &&
      !is_same_copy(new_disk)) {
    move_boot_to_branch();
  }
  if (new_disk.id == disk.id && new_disk.boot_id == disk.boot_id) return 0;
  const bool may_be_original = may_be_returning_original(*this, new_disk);
  const DiskState* known_copy = find_last_copy(new_disk.id);
  const DiskState last_copy = known_copy != nullptr ? *known_copy : new_disk;
  const DiskState previous = std::exchange(disk, new_disk);
  record_previous_disk(previous);
  const SequenceNumber shared_end = find_shared_end(previous);
  std::size_t lost_count = 0;
  const MessageRangeSet previously_expected = std::exchange(expected, {});
  for (MessageRange range : previously_expected.get_ranges()) {
    expected.add_range(make_range(range.first.sequence, std::min(range.end, shared_end)));
    range.first.sequence = std::max(range.first.sequence, shared_end);
    lost_count += count_as_lost(range);
  }
  if (make_account_key(previous) != make_account_key(disk)) {
    SequenceNumber copied_end =
        is_same_copy(last_copy) ? disk.copy_begin : find_shared_end(last_copy);
    if (may_be_original) copied_end = disk.boot_begin;
    if (has_reused_numbers(last_copy, disk, copied_end)) orphans.add_range(kUncountedOrphans);
    update_orphans(previous, copied_end);
    // An upgraded log is the one that a record without a disk has known.
    if (previous.id != DiskId{} || !is_younger_than_log(disk.id))
      orphan_pump_ids.insert(other_pump_ids.begin(), other_pump_ids.end());
    for (MessageRangeSet* set : {&accounted, &lost}) inherit_ranges(*set, copied_end);
  }
  inherited_end = std::min(inherited_end, shared_end);
  return lost_count;
}

void LossAccount::record_previous_disk(const DiskState& previous) {
  if (previous.id == disk.id || previous.id == DiskId{}) return;
  std::erase_if(previous_disks, [this](const DiskState& copy) { return copy.id == disk.id; });
  if (previous_disks.size() == kMaxOrphanRangeCount) previous_disks.erase(previous_disks.begin());
  previous_disks.push_back(previous);
}

void LossAccount::move_boot_to_branch() {
  const StreamId previous_key = make_account_key(disk);
  disk.copy_id = make_branch_id(disk.boot_id);
  disk.copy_begin = disk.boot_begin;
  for (MessageRangeSet* set : {&accounted, &lost, &expected}) {
    for (const MessageRange& range : std::vector(set->get_ranges())) {
      if (range.first.stream == previous_key)
        set->add_range(make_range(range.first.sequence, range.end));
    }
    set->truncate_stream({previous_key, set == &expected ? SequenceNumber{} : disk.boot_begin});
  }
}

bool LossAccount::is_history_unknown(DiskId disk_id) const {
  return is_younger_than_log(disk_id) && disk_id != disk.id &&
         std::ranges::none_of(accounted.get_ranges(), [disk_id](const MessageRange& range) {
           return is_of_disk(range, disk_id);
         });
}

void LossAccount::inherit_history(const std::vector<MessageRange>& ranges,
                                  SequenceNumber position) {
  // Later sequence numbers are from the controller's earlier disks.
  inherited_end = std::min(position, disk.boot_begin);
  for (const MessageRange& range : ranges)
    record_stored(range.first.sequence, std::min(range.end, inherited_end));
}

void LossAccount::record_unnamed_orphans(std::vector<MessageRange> ranges, NodeId pump_id,
                                         bool is_disk_informed) {
  // The ranges of one stream may overlap.
  std::ranges::sort(ranges, {}, &MessageRange::first);
  const SequenceNumber log_end = is_younger_than_log(disk.id) ? disk.boot_begin : SequenceNumber{};
  MessageRangeSet log_numbers;
  std::size_t total_count = 0;
  MessageId counted_end;
  for (const auto& [first, end] : ranges) {
    const MessageId begin = std::max(first, counted_end);
    if (end <= begin.sequence) continue;
    total_count += end - begin.sequence;
    counted_end = {first.stream, end};
    log_numbers.add_range({{{}, begin.sequence}, std::min(end, log_end)});
  }
  // One log has each sequence number once, so the other messages are from other disks.
  const std::size_t log_count = to_underlying(log_end) - log_numbers.count_missing({{}, log_end});
  const MessageId first{
      make_account_key({.id = kUnnamedDisksId, .copy_id = to_underlying(pump_id)})};
  // After the restore of such a record, the controller states the range of an earlier upgrade.
  accounted.add_range({first, SequenceNumber{} + total_count});
  if (is_disk_informed) return;
  for (MessageRangeSet* set : {&orphans, &unconfirmed_orphans})
    set->add_range({first, SequenceNumber{} + (total_count - log_count)});
}

void LossAccount::record_unnamed_disk(SequenceNumber position) {
  accounted.add_range({{make_account_key({}), {}}, position});
}

std::size_t LossAccount::record_query(const BackfillQuery& query) {
  const bool had_loss = has_unaudited_loss || count_expected() > 0;
  const std::size_t lost_count =
      query.is_orphan ? record_orphan(query.get_range()) : record_range(query);
  has_unaudited_loss = query.has_successor && (had_loss || lost_count > 0 || count_expected() > 0);
  has_revoked_holder = query.has_revoked_holder;
  return lost_count;
}

std::size_t LossAccount::record_range(const BackfillQuery& query) {
  if (query.is_refill) record_stored(query.begin, std::min(query.end, inherited_end));
  if (query.is_first) {
    expected.clear();
    transferable.clear();
  }
  const SequenceNumber lost_end = std::min(query.first.sequence, query.end);
  // A restored disk also offers queued messages that the pump has skipped. Another pump may have
  // acknowledged them.
  const bool is_promised = query.is_refill || query.has_revoked_holder;
  const MessageRange held = make_range(lost_end, is_promised ? query.end : lost_end);
  if (accounted.count_missing(held) > 0) expected.add_range(held);
  if (query.is_refill) {
    transferable.remove_range({{{}, lost_end}, query.end});
  } else {
    transferable.add_range({{{}, lost_end}, held.end});
  }
  return count_as_lost(make_range(query.begin, lost_end));
}

bool LossAccount::has_uncounted_loss(const BackfillQuery& query) const {
  const MessageRange range = query.get_range();
  if (!query.is_orphan) return false;
  if (is_orphan_marker(range)) return range == kUncountedOrphans && !query.is_refill;
  if (orphans.count_missing(range) == 0) return false;
  // The same numbers of another copy may name the same messages, or others.
  const MessageRangeSet missing = find_missing_orphans(range);
  std::size_t count = 0;
  for (const MessageRange& part : missing.get_ranges()) count += accounted.count_missing(part);
  return count < accounted.count_missing(range);
}

bool LossAccount::skip_foreign_loss(const BackfillQuery& query) {
  if (query.is_refill || is_orphan_marker(query.get_range())) return false;
  const MessageRange range =
      query.is_orphan
          ? query.get_range()
          : make_range(query.begin, std::min({query.first.sequence, query.end, disk.copy_begin}));
  const bool has_loss = accounted.count_missing(range) > 0;
  accounted.add_range(range);
  return has_loss;
}

bool LossAccount::release_transferable() {
  const std::size_t expected_count = count_expected();
  for (const MessageRange& range : transferable.get_ranges())
    expected.remove_range(make_range(range.first.sequence, range.end));
  transferable.clear();
  const bool has_released = count_expected() < expected_count;
  has_unstated_ranges |= has_released;
  return has_released;
}

void LossAccount::record_uncounted_loss(MessageRange marker) {
  orphans.add_range(marker);
  unconfirmed_orphans.add_range(marker);
}

void LossAccount::record_stored(SequenceNumber begin, SequenceNumber end) {
  accounted.add_range(make_range(begin, end));
}

void LossAccount::record_stream(SequenceNumber begin, SequenceNumber end) {
  for (const SequenceNumber stream_begin : {disk.copy_begin, disk.boot_begin}) {
    if (begin < stream_begin) end = std::min(end, stream_begin);
  }
  record_stored(begin, end);
}

std::size_t LossAccount::record_revocation() {
  is_revoked = true;
  orphan_pump_ids.merge(other_pump_ids);
  std::size_t count = 0;
  for (const MessageRange& range : expected.get_ranges()) count += count_as_lost(range);
  return count;
}

bool LossAccount::recover_message(SequenceNumber sequence) {
  if (!lost.contains_message({make_account_key(disk), sequence})) return false;
  for (const MessageRange& range : std::vector(lost.get_ranges())) {
    if (is_of_disk(range, disk.id))
      lost.remove_range({{range.first.stream, sequence}, sequence + 1});
  }
  return true;
}

bool LossAccount::is_expected(SequenceNumber sequence) const {
  return expected.contains_message({make_account_key(disk), sequence});
}

std::size_t LossAccount::count_expected() const {
  std::size_t count = 0;
  for (const MessageRange& range : expected.get_ranges()) count += accounted.count_missing(range);
  return count;
}

SequenceNumber LossAccount::find_shared_end(const DiskState& previous) const {
  if (disk.id != previous.id) return {};
  if (disk.copy_id == previous.copy_id) return disk.boot_begin;
  // If an earlier copy returns, `previous` may have been made from it.
  return std::clamp(previous.copy_begin, disk.copy_begin,
                    std::max(disk.copy_begin, disk.boot_begin));
}

void LossAccount::update_orphans(const DiskState& previous, SequenceNumber copied_end) {
  for (const MessageRange& range : accounted.get_ranges()) {
    if (range.first.stream == make_account_key(previous)) orphans.add_range(range);
  }
  for (const MessageRange& range : std::vector(orphans.get_ranges())) {
    if (is_orphan_marker(range) || is_of_disk(range, kUnnamedDisksId)) continue;
    // A log that is older than its id may have had any other id before.
    const bool may_be_same_log = range.first.stream == make_account_key(disk) ||
                                 (is_younger_than_log(disk.id) && disk.id != previous.id);
    if (may_be_same_log || is_of_disk(range, disk.id))
      orphans.remove_range({range.first, may_be_same_log ? disk.boot_begin : copied_end});
  }
  unconfirmed_orphans.clear();
  const std::span<const MessageRange> ranges = orphans.get_ranges();
  std::size_t count = ranges.size();
  if (count > kMaxOrphanRangeCount) {
    unconfirmed_orphans.add_range(kUncountedOrphans);
    count = kMaxOrphanRangeCount - 1;
  }
  for (const MessageRange& range : ranges.last(count)) unconfirmed_orphans.add_range(range);
}

std::size_t LossAccount::record_orphan(MessageRange orphan) {
  unconfirmed_orphans.remove_range(orphan);
  if (const NodeId pump_id = parse_former_pump_marker(orphan); pump_id != kNoNode) {
    // The disk now fetches that pump's ranges, or reports its revocation.
    orphan_pump_ids.erase(pump_id);
    other_pump_ids.insert(pump_id);
    return 0;
  }
  orphans.add_range(orphan);
  if (is_orphan_marker(orphan)) return 0;
  const MessageRangeSet missing = find_missing_orphans(orphan);
  std::size_t count = 0;
  for (const MessageRange& range : missing.get_ranges()) count += count_as_lost(range);
  return count;
}

MessageRangeSet LossAccount::find_missing_orphans(MessageRange orphan) const {
  // The pump may have the same messages from another copy of that disk, or from before it had its
  // id.
  MessageRangeSet missing;
  missing.add_range(orphan);
  const DiskId disk_id{static_cast<std::uint32_t>(orphan.first.stream)};
  for (const MessageRange& range : accounted.get_ranges()) {
    const bool may_be_same_disk =
        is_of_disk(range, disk_id) || (is_younger_than_log(disk_id) && is_of_disk(range, DiskId{}));
    if (may_be_same_disk && range.first.stream != make_account_key(disk))
      missing.remove_range({{orphan.first.stream, range.first.sequence}, range.end});
  }
  return missing;
}

void LossAccount::inherit_ranges(MessageRangeSet& set, SequenceNumber end) const {
  for (const MessageRange& range : std::vector(set.get_ranges())) {
    if (is_of_disk(range, disk.id))
      set.add_range(make_range(range.first.sequence, std::min(range.end, end)));
  }
}

MessageRange LossAccount::make_range(SequenceNumber begin, SequenceNumber end) const {
  return {{make_account_key(disk), begin}, end};
}

std::size_t LossAccount::count_as_lost(MessageRange range) {
  const std::size_t count = accounted.count_missing(range);
  for (MessageId id = range.first; id.sequence < range.end;) {
    id.sequence = accounted.find_end(id);
    const SequenceNumber end = std::min(range.end, accounted.find_next(id));
    lost.add_range({id, end});
    id.sequence = end;
  }
  accounted.add_range(range);
  return count;
}

}  // namespace fieldmesh
