#include "pump/summary_publisher.h"

#include <utility>

#include "pump/statement.h"

namespace fieldmesh {

WallTime read_wall_origin(const PumpContext& context) {
  return context.wall_clock.get_wall_time() -
         std::chrono::floor<WallTime::duration>(context.clock.get_time().time_since_epoch());
}

SummaryPublisher::SummaryPublisher(const PumpContext& context, const SummarySource& source,
                                   const DeviceSigner& signer, SummaryOverlay& overlay,
                                   FreshnessTracker& freshness, ContactRecorder& contacts,
                                   FarmView farm)
    : context_(context),
      source_(source),
      signer_(signer),
      overlay_(overlay),
      freshness_(freshness),
      contacts_(contacts),
      farm_(std::move(farm)),
      digest_(context.revocations.get_state().digest),
      summary_{.pump_id = context.identity.get_id()},
      version_origin_(std::clamp<std::int64_t>(read_wall_origin(context).time_since_epoch().count(),
                                               1, kMaxSummaryVersion / 2)) {}

PumpStatus SummaryPublisher::build_status() const {
  PumpStatus status = source_.build_status();
  status.host = host_status_;
  return status;
}

void SummaryPublisher::mark_outdated() {
  if (!outdated_since_) outdated_since_ = table_changed_at_ = get_time();
}

void SummaryPublisher::skip_version(SummaryVersion version) {
  // Every record of this clock outranks it.
  if (version < first_version_) return;
  version_origin_ = std::max(version_origin_, version + 1);
  is_version_due_ = true;
}

void SummaryPublisher::handle_state_change() {
  digest_ = context_.revocations.get_state().digest;
  has_published_result_ = false;
  summary_.is_complete = false;
  published_table_.reset();
  outdated_since_ = table_changed_at_ = confirmed_at_ = get_time();
  confirmations_.handle_state_change();
  refresh_at_ = {};
  publish_at_ = get_time();
}

void SummaryPublisher::refresh_table() {
  const Instant now = get_time();
  refresh_at_ = now + kSummaryInterval;
  ConfirmationTable table = contacts_.build_table();
  if (std::exchange(table_digest_, digest_) != digest_ || table != table_) {
    table_ = std::move(table);
    change_size_ = encoder_.encode_changes(table_).size();
    ++table_revision_;
    table_changed_at_ = now;
    if (!outdated_since_) outdated_since_ = now;
  }
  confirmations_.select_awaited(table_, contacts_.get_snapshot());
  update_progress();
}

void SummaryPublisher::update_progress() {
  const Instant now = get_time();
  const std::size_t count = std::ranges::count(table_, TableEntry::kConfirmed, &TableEntry::value);
  if (std::exchange(confirmed_count_, count) != count) confirmed_at_ = now;
  is_result_due_ = is_progress_due_ = false;
  const std::vector<NodeId>& awaited_ids = confirmations_.get_awaited_ids();
  if (awaited_ids.size() > kMaxStragglerCount) return;
  is_result_due_ =
      !has_published_result_ && std::ranges::all_of(awaited_ids, farm_.is_confirmed_elsewhere);
  if (now < confirmed_at_ + get_stable_time() ||
      (has_published_result_ && now > contacts_.get_settle_time()))
    return;
  const auto is_new_confirmation = [this](const TableEntry& entry) {
    const TableEntry* published = find_table_entry(published_table_.value(), entry.id);
    // Without an order, nobody waits for a new controller.
    const bool is_awaited =
        published != nullptr ? !published->is_confirmed() : contacts_.has_new_state();
    return entry.is_confirmed() && is_awaited && !farm_.is_confirmed_elsewhere(entry.id);
  };
  is_progress_due_ = published_table_ ? outdated_since_ && change_size_ <= kMaxInlineChangeBytes &&
                                            std::ranges::any_of(table_, is_new_confirmation)
                                      : contacts_.has_new_state();
}

void SummaryPublisher::refresh_status() {
  const bool has_host_change = host_status_ != status_.host;
  if (is_status_due_ || (get_time() < status_at_ && !has_host_change)) return;
  status_at_ = get_time() + freshness_.get_pump_count() * kStatusIntervalPerPump;
  is_status_due_ = summary_.is_status_outdated || build_status() != status_;
}

Duration SummaryPublisher::get_stable_time() const {
  return std::max(kSummaryStableTime, freshness_.get_pump_count() * kStableFrameTimesPerPump *
                                          context_.network.get_frame_time());
}

bool SummaryPublisher::is_table_due() const {
  if (!outdated_since_) return false;
  const Instant now = get_time();
  // Every link carries a new attachment. Most changes of an unstable table are about to be
  // reversed.
  const int pump_count = change_size_ > kMaxInlineChangeBytes ? freshness_.get_pump_count() : 0;
  return now >= table_changed_at_ +
                    std::max(get_stable_time(), pump_count * kTableStableTimePerPump) ||
         now >= *outdated_since_ + compute_max_table_delay(pump_count);
}

bool SummaryPublisher::is_routine_due() const {
  const Instant now = get_time();
  const int pump_count = freshness_.get_pump_count();
  if (now >= routine_at_ + pump_count * kHeartbeatIntervalPerPump ||
      (outdated_since_ && now >= *outdated_since_ + compute_max_table_delay(pump_count)))
    return true;
  // The first summaries of many pumps are a round too.
  if ((!is_table_due() && !is_status_due_) || (!base_ && pump_count > kFreeRoutineCount))
    return false;
  // The first condition waits for the end of a round, and the second gives each pump its turn.
  const Duration interval = kRoutineFrameTimesPerPump * context_.network.get_frame_time();
  return freshness_.count_active_pumps(now - kFreeRoutineCount * interval) <= kFreeRoutineCount &&
         now >= routine_at_ +
                    (freshness_.count_active_pumps(routine_at_) - kFreeRoutineCount) * interval;
}

SummaryPublisher::Reasons SummaryPublisher::list_reasons() const {
  if (!is_version_due_ && !is_result_due_ && freshness_.is_discovering()) return {};
  return {.is_result = is_result_due_,
          .is_progress = is_progress_due_,
          .is_demanded = is_version_due_ || freshness_.is_record_due() ||
                         summary_.is_unconfirmed != context_.network.is_state_unconfirmed(),
          .is_routine = !is_result_due_ && is_routine_due()};
}

Duration SummaryPublisher::get_publish_interval() const {
  const int weight = std::max(static_cast<int>(fragment_count_), 2);
  return std::min(freshness_.get_pump_count() * kPublishIntervalPerPump * weight / 2,
                  kMaxPublishInterval);
}

Instant SummaryPublisher::get_earliest_time() const {
  if (!base_) return {};
  const Duration interval = get_publish_interval();
  const Duration burst_time = std::min((kPublishBurstCount - 1) * interval, kMaxPublishBurstTime);
  // More pumps may be known than when the last record took its token.
  const Instant bucket_time = std::max(bucket_full_at_, limited_at_ + interval) - burst_time;
  // Until the links have carried the others' records, a new one would only replace the last.
  return std::max(bucket_time, limited_at_ + std::max(interval / kPublishBurstCount,
                                                      freshness_.compute_flood_time(limited_at_)));
}

SummaryVersion SummaryPublisher::get_version() const {
  return version_origin_ + get_time().time_since_epoch() / 1ms;
}

void SummaryPublisher::run_timers() {
  const Instant now = get_time();
  if (now >= refresh_at_ || confirmations_.run_timers()) refresh_table();
  refresh_status();
  publish_at_ = kNever;
  if (!overlay_.has_live_link()) return;
  const Reasons reasons = list_reasons();
  if (!reasons.needs_statement() && !reasons.is_routine) return;
  // An operator's order limits the rate of results.
  publish_at_ = reasons.is_result ? now : get_earliest_time();
  if (get_version() <= summary_.version) publish_at_ = std::max(publish_at_, now + 1ms);
  if (now < publish_at_) return;
  publish_at_ = kNever;
  refresh_table();
  const Reasons final_reasons = list_reasons();
  if (final_reasons.needs_statement() || final_reasons.is_routine) publish_record(final_reasons);
}

Instant SummaryPublisher::get_deadline() const {
  return std::min({refresh_at_, confirmations_.get_deadline(), publish_at_});
}

void SummaryPublisher::attach_table(const Reasons& reasons) {
  const bool is_awaited = reasons.is_result || reasons.is_progress;
  const bool is_counting = !confirmations_.get_awaited_ids().empty();
  // The next rotation's result should be short, but this one must not wait for an attachment.
  const std::size_t max_size =
      is_awaited || is_counting ? kMaxInlineChangeBytes : kMaxStableChangeBytes;
  encoder_.prefer_listed_table(table_, summary_);
  ByteVector& changes = summary_.table_changes;
  changes = encoder_.encode_changes(table_);
  if (changes.size() > max_size && (is_awaited || (reasons.is_routine && is_table_due()))) {
    encoder_.replace_attachments(table_, summary_, get_time());
    changes = encoder_.encode_changes(table_);
  }
  change_size_ = changes.size();
  // The first summary crosses each link with an introduction, and all others wait for it.
  const bool is_short = !base_ && !is_table_due();
  summary_.has_table = changes.size() <= (is_short ? kMaxStableChangeBytes : kMaxInlineChangeBytes);
  summary_.confirmed_subset.reset();
  if (!summary_.has_table) return changes.clear();
  if (changes.size() <= kMaxStableChangeBytes || is_counting) outdated_since_.reset();
  published_table_ = table_;
  is_progress_due_ = false;
  if (contacts_.has_new_state() && (is_awaited || get_time() < contacts_.get_settle_time()))
    summary_.confirmed_subset =
        encoder_.select_subset(table_, get_time() - freshness_.get_timeout());
}

void SummaryPublisher::attach_status(const Reasons& reasons) {
  const PumpStatus status = build_status();
  if (reasons.is_routine && std::exchange(is_status_due_, false)) {
    status_ = status;
    summary_.status = overlay_.get_attachments().add_content(encode_pump_status(status_));
  }
  summary_.is_status_outdated = status != status_;
}

void SummaryPublisher::publish_record(const Reasons& reasons) {
  const Instant now = get_time();
  const bool is_statement =
      !is_version_due_ && reasons.needs_statement() &&
      (reasons.is_result || reasons.is_progress || !freshness_.needs_summary());
  const RecordKind kind = is_statement ? RecordKind::kStatement : RecordKind::kSummary;
  attach_table(reasons);
  attach_status(reasons);
  if (reasons.is_routine || !base_) routine_at_ = now;
  summary_.version = get_version();
  if (std::exchange(is_version_due_, false)) {
    summary_.clock_id = static_cast<std::uint32_t>(context_.generate_u64());
    first_version_ = summary_.version;
  }
  summary_.digest = digest_;
  // The two clocks are read a moment apart.
  summary_.wall_offset = std::chrono::floor<std::chrono::seconds>(
      context_.wall_clock.get_wall_time().time_since_epoch() + 100ms -
      std::chrono::milliseconds(summary_.version));
  summary_.evidence = contacts_.make_evidence();
  summary_.is_unconfirmed = context_.network.is_state_unconfirmed();
  if (reasons.is_result) {
    is_result_due_ = false;
    summary_.is_complete = has_published_result_ = true;
    context_.observer.on_rotation_completed(summary_.pump_id);
  }
  freshness_.complete_summary(summary_, kind);
  farm_.complete_census(summary_);
  sign_record(kind);
  if (reasons.is_result) return;
  limited_at_ = now;
  bucket_full_at_ = std::max(bucket_full_at_, now) + get_publish_interval();
}

void SummaryPublisher::sign_record(RecordKind kind) {
  const VerificationKey& key = signer_.get_verification_key();
  overlay_.require_attachments(summary_.pump_id, summary_.list_attachments());
  // A faulty deterministic signature would reveal the key, so each is checked.
  if (kind == RecordKind::kStatement) {
    // A recent summary may still be on its way.
    const bool has_base = base_ && base_published_at_ <= get_time() - freshness_.get_timeout() / 2;
    const SignedStatement statement =
        sign_statement(signer_, summary_, has_base ? &*base_ : nullptr);
    fragment_count_ =
        SummaryFragment::count_fragments(sizeof(StateDigest) + statement.bytes.size());
    if (verify_statement(context_.crypto, key, statement)) overlay_.publish_statement(statement);
    return;
  }
  SignedSummary signed_summary = sign_summary(signer_, summary_);
  if (!verify_summary(context_.crypto, key, signed_summary)) return;
  fragment_count_ = SummaryFragment::count_fragments(signed_summary.bytes.size());
  base_ = signed_summary;
  base_published_at_ = get_time();
  overlay_.publish_summary(std::move(signed_summary));
}

}  // namespace fieldmesh
