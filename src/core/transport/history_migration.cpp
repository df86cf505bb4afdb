#include "core/transport/history_migration.h"

#include "core/storage/record_log.h"

namespace fieldmesh {
namespace {

/// A message record has at least its id and its kind.
constexpr std::size_t kMinMessageRecordBytes = get_record_bytes(13);
/// A successor has got only what the outbox held, so all earlier messages are certainly lost.
constexpr std::size_t kMaxBackfilledCount =
    kOutboxRegion.page_count * kPageCapacityBytes / kMinMessageRecordBytes;

}  // namespace

void release_ambiguous_ranges(const MessageStore& store, const RevocationLog& revocations,
                              HolderLedger& ledger, OrphanLedger& orphans) {
  const PumpHistory& history = store.get_pump_history();
  if (history.size() < 2 || store.read_ledger_record(LedgerKind::kHolders)) return;
  const auto is_revoked = [&](const PumpInterval& interval) {
    return revocations.is_revoked(interval.pump_id);
  };
  const NodeId last_pump_id = history[history.size() - 1].pump_id;
  for (const PumpInterval* interval = history.begin(); interval != history.end(); ++interval) {
    const PumpInterval* successor = std::find_if_not(interval, history.end(), is_revoked);
    if (successor == interval || successor == history.end() || successor->pump_id == last_pump_id)
      continue;
    const SequenceNumber interval_end = (interval + 1)->begin;
    const std::size_t count = interval_end - interval->begin;
    const SequenceNumber begin = interval->begin + (count - std::min(count, kMaxBackfilledCount));
    const SequenceNumber end = std::min(interval_end, store.get_outbox_range().oldest);
    // After a failed write the range stays, because a false count is better than no gap.
    if (begin < end && orphans.save_entry({kUnverifiedOrphans, interval->pump_id}))
      ledger.assign_range(begin, end, kNoNode);
  }
}

}  // namespace fieldmesh
