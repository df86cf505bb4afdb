#include "pump/loss_account.h"

#include <algorithm>
#include <utility>

#include "core/transport/copy_history.h"

namespace fieldmesh {
namespace {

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
  if (new_disk.id != disk.id) return may_be_returning_original(*this, new_disk);
  if (is_same_copy(new_disk) || accounted.contains_stream(make_account_key(new_disk))) return false;
  // The new copy has either these messages, or those of `disk` that have reused their numbers.
  const auto is_reused = [&](const MessageRange& range) {
    return is_of_disk(range, disk.id) && range.first.sequence < new_disk.copy_begin;
  };
  return new_disk.copy_begin < std::min(disk.copy_begin, new_disk.boot_begin) ||
         std::ranges::any_of(orphans.get_ranges(), is_reused);
}

std::size_t LossAccount::record_disk(const DiskState& new_disk) {
  if (new_disk.id == disk.id && new_disk.copy_id == make_branch_id(disk.boot_id) &&
      !is_same_copy(new_disk)) {
    move_boot_to_branch();
  }
  if (new_disk.id == disk.id && new_disk.boot_id == disk.boot_id) return 0;
  const bool may_be_original = may_be_returning_original(*this, new_disk);
  const DiskState previous = std::exchange(disk, new_disk);
  const SequenceNumber shared_end = find_shared_end(previous);
  std::size_t lost_count = 0;
  const MessageRangeSet previously_expected = std::exchange(expected, {});
  for (MessageRange range : previously_expected.get_ranges()) {
    expected.add_range(make_range(range.first.sequence, std::min(range.end, shared_end)));
    range.first.sequence = std::max(range.first.sequence, shared_end);
    lost_count += count_as_lost(range);
  }
  if (make_account_key(previous) != make_account_key(disk)) {
    const SequenceNumber copied_end = std::max(shared_end, disk.copy_begin);
    update_orphans(previous, copied_end);
    orphan_pump_ids.insert(other_pump_ids.begin(), other_pump_ids.end());
    for (MessageRangeSet* set : {&accounted, &lost})
      inherit_ranges(*set, may_be_original ? disk.boot_begin : copied_end);
  }
  inherited_end = std::min(inherited_end, shared_end);
  return lost_count;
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

void LossAccount::record_unnamed_disk(SequenceNumber position) {
  accounted.add_range({{make_account_key({}), {}}, position});
}

std::size_t LossAccount::record_query(const BackfillQuery& query) {
  if (query.is_orphan) return record_orphan(query.get_range());
  if (query.is_refill) record_stored(query.begin, std::min(query.end, inherited_end));
  if (query.is_first) {
    expected.clear();
    transferable.clear();
  }
  const SequenceNumber lost_end = std::min(query.first.sequence, query.end);
  const MessageRange held = make_range(lost_end, query.end);
  if (accounted.count_missing(held) > 0) expected.add_range(held);
  if (query.is_refill) {
    transferable.remove_range({{{}, lost_end}, query.end});
  } else {
    transferable.add_range({{{}, lost_end}, query.end});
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
  // A copy of an earlier copy has that one's messages, and lacks the ones that reused their
  // numbers.
  const bool is_origin_unknown = std::ranges::any_of(orphans.get_ranges(), [&](const auto& range) {
    return is_of_disk(range, disk.id) && range.first.stream != make_account_key(disk) &&
           range.first.sequence < copied_end;
  });
  if (is_origin_unknown) orphans.add_range(kUncountedOrphans);
  for (const MessageRange& range : accounted.get_ranges()) {
    if (range.first.stream == make_account_key(previous)) orphans.add_range(range);
  }
  for (const MessageRange& range : std::vector(orphans.get_ranges())) {
    if (is_orphan_marker(range)) continue;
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
