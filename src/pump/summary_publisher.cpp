#include "pump/summary_publisher.h"

#include <utility>

namespace fieldmesh {
namespace {

WallTime read_wall_origin(const PumpContext& context) {
  return context.wall_clock.get_wall_time() -
         std::chrono::floor<WallTime::duration>(context.clock.get_time().time_since_epoch());
}

}  // namespace

SummaryPublisher::SummaryPublisher(const PumpContext& context, const SummarySource& source,
                                   const DeviceSigner& signer, SummaryOverlay& overlay,
                                   FreshnessTracker& freshness, ContactRecorder& contacts,
                                   std::function<void(Summary&)> complete_census)
    : context_(context),
      source_(source),
      signer_(signer),
      overlay_(overlay),
      freshness_(freshness),
      contacts_(contacts),
      complete_census_(std::move(complete_census)),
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
  version_origin_ = std::max(version_origin_, version + 1);
  is_version_due_ = true;
}

void SummaryPublisher::handle_state_change() {
  digest_ = context_.revocations.get_state().digest;
  has_published_result_ = false;
  outdated_since_ = table_changed_at_ = get_time();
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
    change_size_ = encode_table_changes(patched_table_, table_).size();
    ++table_revision_;
    table_changed_at_ = now;
    if (!outdated_since_) outdated_since_ = now;
  }
  confirmations_.select_awaited(table_, contacts_.get_snapshot());
  is_result_due_ = !has_published_result_ && confirmations_.get_awaited_count() == 0;
}

void SummaryPublisher::refresh_status() {
  const bool has_host_change = host_status_ != status_.host;
  if (is_status_due_ || (get_time() < status_at_ && !has_host_change)) return;
  status_at_ = get_time() + freshness_.get_pump_count() * kStatusIntervalPerPump;
  is_status_due_ = summary_.is_status_outdated || build_status() != status_;
}

bool SummaryPublisher::is_table_due() const {
  if (!outdated_since_) return false;
  const Instant now = get_time();
  // Every link carries a new attachment. Most changes of an unstable table are about to be
  // reversed.
  const int pump_count = change_size_ > kMaxInlineChangeBytes ? freshness_.get_pump_count() : 0;
  return is_result_due_ ||
         now >= table_changed_at_ +
                    std::max(kSummaryStableTime, pump_count * kTableStableTimePerPump) ||
         now >= *outdated_since_ + std::max(kMaxSummaryDelay, pump_count * kMaxTableDelayPerPump);
}

Duration SummaryPublisher::get_publish_interval() const {
  const int weight = std::max(static_cast<int>(fragment_count_), 2);
  return std::min(freshness_.get_pump_count() * kPublishIntervalPerPump * weight / 2,
                  kMaxPublishInterval);
}

bool SummaryPublisher::is_summary_due() const {
  if (!is_version_due_ && freshness_.is_discovering()) return false;
  const bool has_new_fact = summary_.is_unconfirmed != context_.network.is_state_unconfirmed();
  return is_version_due_ || has_new_fact || is_table_due() || is_status_due_ ||
         freshness_.is_summary_due() ||
         get_time() >= published_at_ + freshness_.get_pump_count() * kHeartbeatIntervalPerPump;
}

void SummaryPublisher::run_timers() {
  const Instant now = get_time();
  if (now >= refresh_at_ || confirmations_.run_timers()) refresh_table();
  refresh_status();
  publish_at_ = kNever;
  if (!overlay_.has_live_link() || !(is_result_due_ || is_summary_due())) return;
  // An operator's order limits the rate of results.
  const bool is_limited = !is_result_due_;
  if (is_limited && fragment_count_ > 0) {
    const Duration interval = get_publish_interval();
    const Duration burst_time = std::min((kPublishBurstCount - 1) * interval, kMaxPublishBurstTime);
    // More pumps may be known than when the last summary took its token.
    publish_at_ = std::max(std::max(bucket_full_at_, published_at_ + interval) - burst_time,
                           published_at_ + interval / kPublishBurstCount);
    if (now < publish_at_) return;
  }
  publish_at_ = kNever;
  publish_summary();
  if (is_limited) bucket_full_at_ = std::max(bucket_full_at_, now) + get_publish_interval();
}

Instant SummaryPublisher::get_deadline() const {
  return std::min({refresh_at_, confirmations_.get_deadline(), publish_at_});
}

void SummaryPublisher::replace_table_attachments() {
  // Most unconfirmed controllers soon confirm. While they fit in one fragment, it lists them.
  patched_table_ = table_;
  for (TableEntry& entry : patched_table_) entry.value = TableEntry::kConfirmed;
  if (encode_table_changes(patched_table_, table_).size() > kMaxStableChangeBytes)
    patched_table_ = table_;
  AttachmentExchange& attachments = overlay_.get_attachments();
  // The other pumps have the first two bases already.
  for (const ConfirmationTable* base : {&listed_table_, &base_table_, &patched_table_}) {
    ByteVector content = encode_table_changes({}, *base);
    ByteVector patch = encode_table_changes(*base, patched_table_);
    if (patch.size() > std::max(kMaxInlineChangeBytes, content.size() / 3)) continue;
    base_table_ = *base;
    summary_.table = attachments.add_content(std::move(content));
    summary_.table_patch = attachments.add_content(std::move(patch));
    return;
  }
}

void SummaryPublisher::attach_table() {
  ByteVector& changes = summary_.table_changes;
  changes = encode_table_changes(patched_table_, table_);
  // The result of a rotation must not wait for an attachment, and the next should be one fragment.
  const std::size_t max_size = is_result_due_ || confirmations_.get_awaited_count() > 0
                                   ? kMaxInlineChangeBytes
                                   : kMaxStableChangeBytes;
  if (changes.size() > max_size && is_table_due()) {
    replace_table_attachments();
    changes = encode_table_changes(patched_table_, table_);
  }
  change_size_ = changes.size();
  // The first summary crosses each link with an introduction, and all others wait for it.
  const bool is_short = fragment_count_ == 0 && !is_table_due();
  summary_.has_table = changes.size() <= (is_short ? kMaxStableChangeBytes : kMaxInlineChangeBytes);
  if (!summary_.has_table) {
    changes.clear();
  } else if (changes.size() <= max_size) {
    outdated_since_.reset();
  }
}

void SummaryPublisher::publish_summary() {
  refresh_table();
  attach_table();
  PumpStatus status = build_status();
  summary_.is_status_outdated = !is_status_due_ && status != status_;
  if (std::exchange(is_status_due_, false)) {
    status_ = std::move(status);
    summary_.status = overlay_.get_attachments().add_content(encode_pump_status(status_));
  }
  published_at_ = get_time();
  summary_.version = std::max<SummaryVersion>(
      summary_.version + 1, version_origin_ + published_at_.time_since_epoch() / 1ms);
  summary_.digest = digest_;
  summary_.signed_at = context_.wall_clock.get_wall_time();
  summary_.evidence = contacts_.make_evidence();
  summary_.is_unconfirmed = context_.network.is_state_unconfirmed();
  summary_.is_urgent = std::exchange(is_result_due_, false);
  has_published_result_ |= summary_.is_urgent;
  if (summary_.is_urgent) context_.observer.on_rotation_completed(summary_.pump_id);
  freshness_.complete_summary(summary_);
  complete_census_(summary_);
  if (std::exchange(is_version_due_, false))
    summary_.clock_id = static_cast<std::uint32_t>(context_.generate_u64());

  SignedSummary signed_summary = sign_summary(signer_, summary_);
  // A faulty deterministic signature would reveal the key.
  if (!verify_summary(context_.crypto, signer_.get_verification_key(), signed_summary)) return;
  fragment_count_ = SummaryFragment::count_fragments(signed_summary.bytes.size());
  freshness_.record_own_summary(signed_summary);
  overlay_.publish_summary(std::move(signed_summary));
}

}  // namespace fieldmesh
