#include "core/transport/copy_history.h"

#include <utility>

namespace fieldmesh {

CopyHistory::CopyHistory(MessageStore& store, std::uint32_t copy_id,
                         const TransportContext& context)
    : store_(store), copy_id_(copy_id) {
  if (const auto record = store.read_ledger_record(LedgerKind::kCopy)) {
    Reader reader(*record);
    outbox_end_ = SequenceNumber{reader.read_u32()};
    // The two records differ after a power loss or a failed write between them.
    if (reader.read_u32() != copy_id) return;
    branch_id_ = reader.read_u32();
    branch_begin_ = SequenceNumber{reader.read_u32()};
    while (reader.get_remaining_size() > 0 && reader.is_valid())
      pump_ids_.push_back_evicting(reader.read_node_id());
    return;
  }
  // Earlier versions recorded only the sessions. They begin with the provisioned pump, even if the
  // first session was with another.
  const PumpHistory& history = store.get_pump_history();
  const bool skips_first = history.size() > 1 && history[1].begin == SequenceNumber{};
  for (const PumpInterval& interval : std::span(history).subspan(skips_first ? 1 : 0)) {
    if (!contains_pump(interval.pump_id)) pump_ids_.push_back(interval.pump_id);
  }
  const NodeId provisioned_id = context.identity.pump_id;
  if (history.empty()
          ? !store.get_inbox_marks().empty()
          : !contains_pump(provisioned_id) && context.revocations.is_revoked(provisioned_id)) {
    pump_ids_.push_back(provisioned_id);
  }
  is_first_id_pending_ = copy_id == 0;
  // With a record, the boot after a power loss would take its first id for a restore.
  is_saved_ = false;
  if (!is_first_id_pending_ || !has_pump()) save_record();
}

void CopyHistory::record_copy(std::uint32_t copy_id) {
  if (std::exchange(copy_id_, copy_id) == copy_id) return;
  if (!std::exchange(is_first_id_pending_, false)) pump_ids_.clear();
  branch_id_ = 0;
  save_record();
}

void CopyHistory::start_branch(const DiskState& boot) {
  if (std::exchange(branch_id_, make_branch_id(boot.boot_id)) == make_branch_id(boot.boot_id))
    return;
  branch_begin_ = boot.boot_begin;
  pump_ids_.clear();
  save_record();
}

DiskState CopyHistory::apply_branch(DiskState disk) const {
  if (branch_id_ != 0) {
    disk.copy_id = branch_id_;
    disk.copy_begin = branch_begin_;
  }
  return disk;
}

void CopyHistory::record_pump(NodeId pump_id) {
  if (!contains_pump(pump_id)) {
    pump_ids_.push_back_evicting(pump_id);
    is_saved_ = false;
  }
  if (!is_saved_) save_record();
}

void CopyHistory::record_outbox_end(SequenceNumber end) {
  outbox_end_ = end;
  save_record();
}

void CopyHistory::save_record() {
  LedgerRecord record;
  Writer writer(record);
  writer.write_u32(to_underlying(outbox_end_));
  writer.write_u32(copy_id_).write_u32(branch_id_).write_u32(to_underlying(branch_begin_));
  for (const NodeId pump_id : pump_ids_) writer.write_node_id(pump_id);
  is_saved_ = store_.save_ledger_record(LedgerKind::kCopy, record);
}

}  // namespace fieldmesh
