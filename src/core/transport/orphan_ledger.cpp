#include "core/transport/orphan_ledger.h"

namespace fieldmesh {

OrphanLedger::OrphanLedger(MessageStore& store) : store_(store) {
  const auto record = store.read_ledger_record(LedgerKind::kOrphans);
  if (!record) return;
  for (Reader reader(*record); reader.get_remaining_size() > 0;) {
    const Entry entry{read_message_range(reader), reader.read_node_id()};
    if (!reader.is_valid()) return;
    entries_.push_back_evicting(entry);
  }
}

bool OrphanLedger::has_uncounted_entry(NodeId pump_id) const {
  return std::ranges::count(entries_, Entry{kUncountedOrphans, pump_id}) != 0;
}

std::optional<std::size_t> OrphanLedger::save_entry(const Entry& entry) {
  const Entry* known = has_unknown_count(entry.range)
                           ? std::ranges::find(entries_, entry)
                           : std::ranges::find(entries_, entry.range, &Entry::range);
  if (known != entries_.end()) {
    const std::size_t index = known - entries_.begin();
    return assign_entry(index, entry.pump_id) ? std::optional(index) : std::nullopt;
  }
  Entries entries = entries_;
  while (entries.full()) evict_oldest_range(entries, entry.pump_id);
  entries.push_back(entry);
  return save_entries(entries) ? std::optional(entries.size() - 1) : std::nullopt;
}

bool OrphanLedger::assign_entry(std::size_t index, NodeId pump_id) {
  if (entries_[index].pump_id == pump_id) return true;
  Entries entries = entries_;
  entries[index].pump_id = pump_id;
  return save_entries(entries);
}

void OrphanLedger::evict_oldest_range(Entries& entries, NodeId pump_id) {
  const auto is_range = [](const Entry& entry) { return !is_orphan_marker(entry.range); };
  const auto is_own_range = [&](const Entry& entry) {
    return is_range(entry) && entry.pump_id == pump_id;
  };
  Entry* oldest = std::ranges::count_if(entries, is_own_range) > 1
                      ? std::ranges::find_if(entries, is_own_range)
                      : std::ranges::find_if(entries, is_range);
  if (oldest == entries.end()) {
    entries.erase(entries.begin());
  } else if (std::ranges::count(entries, Entry{kUncountedOrphans, oldest->pump_id}) != 0) {
    entries.erase(oldest);
  } else {
    oldest->range = kUncountedOrphans;
  }
}

bool OrphanLedger::save_entries(const Entries& entries) {
  static_assert(Entries::capacity() * (16 + 3) <= LedgerRecord::capacity());
  LedgerRecord record;
  for (const auto& [range, pump_id] : entries)
    Writer(record).write_bytes(encode_message_range(range)).write_node_id(pump_id);
  if (!store_.save_ledger_record(LedgerKind::kOrphans, record)) return false;
  entries_ = entries;
  return true;
}

}  // namespace fieldmesh
