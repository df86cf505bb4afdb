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

std::optional<std::size_t> OrphanLedger::save_entry(const Entry& entry) {
  Entries entries = entries_;
  Entry* saved = std::ranges::find(entries, entry.range, &Entry::range);
  if (saved == entries.end()) saved = &entries.push_back_evicting({entry.range});
  if (saved->pump_id != entry.pump_id) {
    saved->pump_id = entry.pump_id;
    LedgerRecord record;
    for (const auto& [range, pump_id] : entries)
      Writer(record).write_bytes(encode_message_range(range)).write_node_id(pump_id);
    if (!store_.save_ledger_record(LedgerKind::kOrphans, record)) return std::nullopt;
    entries_ = entries;
  }
  return saved - entries.begin();
}

}  // namespace fieldmesh
