#include "core/transport/flash_message_store.h"

#include "core/storage/crc32.h"

namespace fieldmesh {

FlashMessageStore::FlashMessageStore(Flash& flash, const HighWaterMark& mark,
                                     TagArchive* tag_archive)
    : outbox_(flash), inbox_(flash, tag_archive) {
  if (const auto ledger = inbox_.read_ledger_record(LedgerKind::kHolders))
    ledger_checksum_ = compute_crc32(*ledger);
  // With another ledger, a pump could count messages as lost that another pump holds.
  const bool has_same_ledger = ledger_checksum_ == mark.ledger_checksum;
  // The ledger is in the inbox's log, so it can be lost with the inbox's messages.
  const bool has_same_outbox =
      mark.outbox_end != SequenceNumber{} && mark.outbox_end == outbox_.get_range().end;
  if (has_same_ledger) outbox_.skip_to_sequence(mark.outbox_end);
  if (has_same_ledger || has_same_outbox) inbox_.skip_to_cursor(mark.last_inbox_cursor);
}

bool FlashMessageStore::save_ledger_record(LedgerKind kind, const LedgerRecord& record) {
  if (!wipe_failed_appends() || !inbox_.save_ledger_record(kind, record)) return false;
  if (kind == LedgerKind::kHolders) ledger_checksum_ = compute_crc32(record);
  return true;
}

}  // namespace fieldmesh
