#include "core/controller/backfill_sender.h"

#include <algorithm>
#include <tuple>

namespace fieldmesh {
namespace {

/// The pause after an answer, in round trips. It leaves a congested path to new readings.
constexpr int kPauseFactor = 4;
/// Well below the reading interval, so that a backfill outpaces the eviction of the log.
constexpr Duration kMaxPause = 10s;

}  // namespace

void BackfillSender::restart_audit(Instant start_time) {
  boot_tag_ = context_.network.get_boot_tag(context_.pump_id);
  position_ = {};
  end_ = outbox_.get_first_queued();
  const bool needs_list = is_refilling() || outbox_.get_ledger().needs_audits();
  phase_ = needs_list ? Phase::kListing : Phase::kScanning;
  orphan_index_ = 0;
  is_query_owed_ = !is_current_pump();
  const bool has_orphan = find_next_orphan() != nullptr;
  if (end_ == SequenceNumber{} && !has_orphan && !is_query_owed_) phase_ = Phase::kComplete;
  // Only this disk may still know the orphan ranges.
  deadline_ = has_orphan ? Instant{} : start_time;
  unanswered_count_ = 0;
  expected_id_.reset();
  is_first_query_ = true;
}

bool BackfillSender::handle_answer(const BackfillAnswer& answer) {
  const MessageId first = query_.first;
  const bool is_stored = answer.stored.contains_message(first);
  // An answer to an earlier segment may describe a disk that the pump has since lost.
  if (unanswered_count_ == 0 || answer.echo < first_counter_ || answer.stored.first != first ||
      (!is_stored && expected_id_ == first)) {
    return false;
  }
  unanswered_count_ = 0;
  if (!query_.is_orphan) is_query_owed_ = false;
  const Instant now = context_.clock.get_time();
  deadline_ = now;
  if (!is_stored) {
    expected_id_ = first;
  } else if (expected_id_ == first) {
    expected_id_->sequence = first.sequence + 1;
    if (answer.stored.end != expected_id_->sequence) expected_id_.reset();
  } else {
    expected_id_.reset();
  }
  if (query_.is_orphan) {
    advance_orphan_index();
  } else if (is_head_skipped() && first == outbox_.get_head()) {
    if (is_stored) outbox_.settle_skipped_head(answer.state);
  } else if (query_.begin < end_) {
    advance_position(answer);
    deadline_ += std::min(kPauseFactor * (now - sent_at_), kMaxPause);
  }
  return true;
}

void BackfillSender::store_orphan_range(const StreamControl& control) {
  if (!control.disk) {
    if (control.backfill_answer ||
        (control.status && control.status->position.stream == outbox_.get_head().stream))
      outbox_.confirm_orphans(context_.pump_id);
    return;
  }
  // A range that the pump has computed for another disk may contain messages of this one.
  if (control.disk->boot_id != outbox_.get_disk_state().boot_id) return;
  if (!control.backfill_query) return outbox_.start_branch();
  OrphanLedger& orphans = outbox_.get_orphans();
  const MessageRange range = control.backfill_query->get_range();
  const bool evicts_entry =
      orphans.get_entries().size() == kMaxOrphanRangeCount &&
      std::ranges::count(orphans.get_entries(), OrphanLedger::Entry{range, context_.pump_id}) == 0;
  const auto index = orphans.save_entry({range, context_.pump_id});
  if (!index) return;  // The pump repeats it.
  orphan_index_ = evicts_entry ? 0 : std::min(orphan_index_, *index);
  // The pump sends its next range only after this one is confirmed.
  if (unanswered_count_ == 0) deadline_ = {};
  if (!is_complete()) return;
  phase_ = Phase::kScanning;
  position_ = end_;
}

const OrphanLedger::Entry* BackfillSender::find_next_orphan() const {
  for (const OrphanLedger::Entry& entry :
       outbox_.get_orphans().get_entries().subspan(orphan_index_)) {
    if (outbox_.is_responsible(context_.pump_id, entry.pump_id)) return &entry;
  }
  return nullptr;
}

void BackfillSender::advance_orphan_index() {
  const OrphanLedger::Entry* entry = find_next_orphan();
  if (entry == nullptr || entry->range != query_.get_range()) return;
  // Several pumps have this range, and only the query for a revoked one's reports a loss.
  if (has_unknown_count(entry->range) && query_.is_refill != (entry->pump_id == context_.pump_id))
    return;
  claim_orphan_range(*entry);
  orphan_index_ = entry - outbox_.get_orphans().get_entries().data() + 1;
}

void BackfillSender::claim_orphan_range(const OrphanLedger::Entry& entry) {
  OrphanLedger& orphans = outbox_.get_orphans();
  // After a failed write, a later pump also counts the range of a revoked one.
  std::ignore = orphans.assign_entry(&entry - orphans.get_entries().data(), context_.pump_id);
}

void BackfillSender::advance_position(const BackfillAnswer& answer) {
  is_first_query_ = false;
  const bool has_message = query_.first.sequence < query_.end;
  SequenceNumber audited_end = std::min(query_.first.sequence, query_.end);
  if (has_message && answer.stored.contains_message(query_.first)) {
    // On a restored disk, another stream can have reused the sequence numbers of the answer.
    audited_end = outbox_.find_stream_end(query_.first, std::min(answer.stored.end, query_.end));
  }
  outbox_.get_ledger().assign_range(query_.begin, audited_end, context_.pump_id);
  // Otherwise a restart and a move would send the message to a second pump. After a failed write,
  // the next answer or settlement tries again.
  std::ignore = outbox_.get_ledger().save_changes();
  position_ = phase_ == Phase::kListing ? query_.end : audited_end;
  if (phase_ == Phase::kListing || !has_message) expected_id_.reset();
}

Instant BackfillSender::get_deadline() const {
  if (is_head_skipped()) return unanswered_count_ > 0 ? deadline_ : Instant{};
  const bool is_due =
      phase_ == Phase::kListing ||
      (phase_ == Phase::kScanning && (!is_refilling() || find_next_orphan() != nullptr));
  return is_due ? deadline_ : kNever;
}

std::optional<BackfillQuery> BackfillSender::find_next_query() {
  if (is_head_skipped()) return outbox_.make_skipped_head_query();
  if (const OrphanLedger::Entry* orphan = find_next_orphan()) {
    const BackfillQuery query =
        make_orphan_query(orphan->range, orphan->pump_id == context_.pump_id);
    // As in Outbox::claim_evicted_messages().
    if (!has_unknown_count(orphan->range)) claim_orphan_range(*orphan);
    return query;
  }
  auto query = outbox_.find_backfill_query(context_.pump_id, position_, end_);
  if (query) {
    query->is_first = is_first_query_;
    query->offers_messages = phase_ == Phase::kScanning;
    outbox_.claim_evicted_messages(*query);
    return query;
  }
  if (is_query_owed_) return BackfillQuery{.is_first = true, .offers_messages = false};
  phase_ = phase_ == Phase::kListing ? Phase::kScanning : Phase::kComplete;
  position_ = {};
  unanswered_count_ = 0;
  // After a failed write, the next settlement tries again.
  if (is_complete()) std::ignore = outbox_.get_ledger().save_changes();
  return std::nullopt;
}

bool BackfillSender::has_unstated_range() const {
  // The query for a skipped head interrupts the audit, and states none of its ranges.
  const bool states_range = !query_.is_orphan && !is_head_skipped();
  if (states_range && phase_ != Phase::kListing) return false;
  const auto is_pending = [this](const OrphanLedger::Entry& entry) {
    return outbox_.is_responsible(context_.pump_id, entry.pump_id);
  };
  const auto orphans = outbox_.get_orphans().get_entries().subspan(orphan_index_);
  if (std::ranges::count_if(orphans, is_pending) > (query_.is_orphan ? 1 : 0)) return true;
  return (phase_ == Phase::kListing || (is_first_query_ && !is_complete())) &&
         outbox_.find_backfill_query(context_.pump_id, states_range ? query_.end : position_, end_);
}

void BackfillSender::send_next_segment() {
  const auto query = find_next_query();
  if (!query) return;
  const Instant now = context_.clock.get_time();
  const bool is_retry = unanswered_count_ > 0;
  if (!is_retry || query->first != query_.first || query->begin != query_.begin)
    first_counter_ = session_.get_next_counter();
  if (!is_retry) sent_at_ = now;
  // A pump that has restarted needs a new query, and so does each range.
  if (is_retry || query->end != query_.end || query->begin != query->first.sequence ||
      query->first != expected_id_) {
    expected_id_.reset();
  }
  query_ = *query;
  query_.has_successor = has_unstated_range();
  query_.has_revoked_holder |= is_current_pump() && outbox_.has_revoked_holder();
  const auto message = expected_id_ ? outbox_.read_message_at(query_.first.sequence) : std::nullopt;
  if (message) {
    outbox_.get_ledger().require_audits();
    session_.send_message(*message, /*is_fresh=*/false, SegmentPriority::kNormal);
    session_.ignore_last_reject();
  } else {
    StreamControl control{.clock = outbox_.get_message_clock(query_.first),
                          .backfill_query = query_};
    outbox_.add_disk_state(context_.pump_id, control);
    if (reporter_ != nullptr) control.report = reporter_->build_report();
    session_.send_segment(SegmentType::kUpControl, {}, encode_stream_control(control),
                          is_retry ? SegmentPriority::kDiscardable : SegmentPriority::kNormal);
  }
  deadline_ = now + context_.add_jitter(compute_backoff(context_.get_max_timeout(),
                                                        unanswered_count_++, kKeepaliveInterval));
}

}  // namespace fieldmesh
