#include "pump/loss_account.h"

#include <algorithm>

namespace fieldmesh {
namespace {

MessageRange make_disk_range(DiskId disk_id, SequenceNumber begin, SequenceNumber end) {
  return {{StreamId{to_underlying(disk_id)}, begin}, end};
}

}  // namespace

std::size_t LossAccount::record_disk(const DiskState& new_disk) {
  if (new_disk.id == disk.id && new_disk.boot_id == disk.boot_id) return 0;
  // A restored copy has the same id, and lacks the messages from its `boot_begin` on.
  const bool is_same_log = new_disk.id == disk.id;
  std::size_t lost_count = 0;
  for (MessageRange range : expected.get_ranges()) {
    if (is_same_log) range.first.sequence = std::max(range.first.sequence, new_disk.boot_begin);
    lost_count += count_as_lost(range);
  }
  if (!is_same_log) {
    expected.clear();
    inherited_end = {};
  }
  disk = new_disk;
  return lost_count;
}

bool LossAccount::is_history_unknown(DiskId disk_id) const {
  return is_younger_than_log(disk_id) && disk_id != disk.id &&
         !accounted.contains_stream(StreamId{to_underlying(disk_id)});
}

void LossAccount::inherit_history(const std::vector<MessageRange>& ranges,
                                  SequenceNumber position) {
  for (const MessageRange& range : ranges) record_stored(disk.id, range.first.sequence, range.end);
  inherited_end = position;
}

std::size_t LossAccount::record_query(const BackfillQuery& query) {
  if (query.is_refill) record_stored(disk.id, query.begin, std::min(query.end, inherited_end));
  if (query.is_first) expected.clear();
  const SequenceNumber lost_end = std::min(query.first.sequence, query.end);
  const MessageRange held = make_disk_range(disk.id, lost_end, query.end);
  if (accounted.count_missing(held) > 0) expected.add_range(held);
  return count_as_lost(make_disk_range(disk.id, query.begin, lost_end));
}

void LossAccount::record_stored(DiskId disk_id, SequenceNumber begin, SequenceNumber end) {
  accounted.add_range(make_disk_range(disk_id, begin, end));
}

std::size_t LossAccount::count_expected() const {
  std::size_t count = 0;
  for (const MessageRange& range : expected.get_ranges()) count += accounted.count_missing(range);
  return count;
}

std::size_t LossAccount::count_as_lost(MessageRange range) {
  const std::size_t count = accounted.count_missing(range);
  accounted.add_range(range);
  return count;
}

}  // namespace fieldmesh
