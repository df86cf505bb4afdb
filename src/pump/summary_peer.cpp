#include "pump/summary_peer.h"

#include <utility>

#include "pump/pump_limits.h"

namespace fieldmesh {

SummaryPeer::SummaryPeer(const PumpContext& context, HeardDevices& heard_devices, NodeId pump_id)
    : context_(context),
      heard_devices_(heard_devices),
      report_{pump_id},
      sent_id_{context.generate_u64()},
      outdated_since_(context.clock.get_time()) {}

void SummaryPeer::handle_segment(ByteView segment, const MissingIdLister& list_missing_ids) {
  const SegmentType type = get_segment_type(segment);
  if (type == SegmentType::kPumpIntroduction) {
    if (const auto introduction = parse_introduction(segment)) handle_introduction(*introduction);
  } else if (codec_ && type == SegmentType::kSummaryUpdate) {
    const auto update = codec_->open_update(segment, context_.wall_clock.get_wall_time());
    if (update) handle_update(*update, list_missing_ids);
  } else if (codec_) {
    const auto acknowledgement = codec_->open_acknowledgement(segment);
    if (acknowledgement) handle_acknowledgement(*acknowledgement);
  }
}

void SummaryPeer::mark_outdated() {
  if (!outdated_since_) outdated_since_ = context_.clock.get_time();
}

void SummaryPeer::send_summary(const Summary& summary, bool is_stable) {
  const Instant now = context_.clock.get_time();
  if (codec_ && !unacknowledged_ && outdated_since_)
    unacknowledged_ = prepare_update(summary, is_stable);
  if (now < retry_at_ || (codec_ && !unacknowledged_)) return;
  const Segment segment =
      codec_
          ? codec_->seal_update(*unacknowledged_, context_.wall_clock.get_wall_time())
          : encode_introduction({.is_request = true, .certificate = context_.identity.certificate});
  if (!send_segment(segment)) return;
  retry_at_ = now + context_.network.estimate_round_trip(report_.pump_id) +
              compute_backoff(kMinSummaryTimeout, attempt_count_++, kMaxSummaryTimeout);
}

void SummaryPeer::request_probe(Duration max_age) {
  const Instant now = context_.clock.get_time();
  if (report_.probed_at || report_.heard_at > now - max_age) return;
  report_.probed_at = now;
  mark_outdated();
}

void SummaryPeer::handle_introduction(const PumpIntroduction& introduction) {
  if (!codec_) {
    if (introduction.certificate.id != report_.pump_id) return;
    codec_ =
        SummaryCodec::create_codec(context_.crypto, context_.identity, introduction.certificate);
    if (!codec_) return;
    heard_devices_.add_pump(report_.pump_id);
    retry_at_ = {};
  }
  if (!introduction.is_request) return;
  send_segment(encode_introduction({.certificate = context_.identity.certificate}));
  // The peer may have restarted. If so, it refuses the next update.
  mark_outdated();
  retry_at_ = {};
}

void SummaryPeer::handle_update(const SummaryUpdate& update,
                                const MissingIdLister& list_missing_ids) {
  const bool is_old =
      update.id.boot_id == received_id_.boot_id && update.id.serial < received_id_.serial;
  if (is_old) return;
  if (update.id != received_id_ && apply_update(update))
    missing_ids_ = update.is_complete ? list_missing_ids() : std::vector<NodeId>{};
  send_segment(codec_->seal_acknowledgement({update.id, update.id == received_id_, missing_ids_,
                                             context_.network.is_state_unconfirmed()}));
}

bool SummaryPeer::apply_update(const SummaryUpdate& update) {
  if (!update.is_reset &&
      update.id != SummaryUpdateId{received_id_.boot_id, received_id_.serial + 1})
    return false;
  std::size_t max_size = update.is_reset ? 0 : received_table_.size();
  for (const SummaryChange& change : update.changes) max_size += change.id_count;
  if (max_size > kMaxSummaryEntryCount) return false;

  if (update.is_reset) received_table_.clear();
  apply_changes(update.changes, received_table_);
  record_heard_devices(update);
  received_id_ = update.id;
  // A new state at the peer often means that a partition has healed.
  if (std::exchange(report_.digest, update.digest) != update.digest) retry_at_ = {};
  if (update.is_complete) report_.summary = {update.digest, received_table_};
  return true;
}

void SummaryPeer::record_missing_ids(const std::vector<NodeId>& ids) {
  for (const NodeId id : ids) {
    if (id != context_.identity.get_id()) heard_devices_.add_missing_device(id);
  }
}

void SummaryPeer::record_heard_devices(const SummaryUpdate& update) {
  record_missing_ids(update.missing_ids);
  for (const SummaryChange& change : update.changes) {
    if (change.kind == SummaryChange::Kind::kRemoved) continue;
    for (std::uint32_t id = to_underlying(change.first_id); id < change.get_end(); ++id) {
      if (NodeId{id} == report_.pump_id || NodeId{id} == context_.identity.get_id()) continue;
      heard_devices_.add_controller(NodeId{id}, report_.pump_id,
                                    change.kind == SummaryChange::Kind::kConfirmed);
    }
  }
}

void SummaryPeer::handle_acknowledgement(const SummaryAcknowledgement& acknowledgement) {
  if (!unacknowledged_ || acknowledgement.id != unacknowledged_->id) return;
  if (acknowledgement.is_applied) {
    if (!acknowledged_) acknowledged_.emplace();
    acknowledged_->digest = unacknowledged_->digest;
    apply_changes(unacknowledged_->changes, acknowledged_->controllers);
  } else {
    acknowledged_.reset();
    mark_outdated();
  }
  record_missing_ids(acknowledgement.missing_ids);
  report_.has_checked_table = acknowledgement.is_applied && unacknowledged_->is_complete;
  report_.is_unconfirmed = acknowledgement.is_unconfirmed;
  unacknowledged_.reset();
  report_.heard_at = context_.clock.get_time();
  report_.probed_at.reset();
  ++report_.answer_count;
  retry_at_ = {};
  attempt_count_ = 0;
}

std::optional<SummaryUpdate> SummaryPeer::prepare_update(const Summary& summary, bool is_stable) {
  SummaryUpdate update{
      .is_reset = !acknowledged_, .digest = summary.digest, .missing_ids = summary.missing_ids};
  update.changes = acknowledged_ ? compute_changes(acknowledged_->controllers, summary.controllers)
                                 : compute_changes({}, summary.controllers);
  const std::size_t fitting_count = count_fitting_changes(update);
  update.is_complete = fitting_count == update.changes.size();
  const bool is_deferred = !update.is_complete && !is_stable &&
                           context_.clock.get_time() < *outdated_since_ + kMaxSummaryDelay;
  if (is_deferred && !report_.probed_at && acknowledged_ && acknowledged_->digest == summary.digest)
    return std::nullopt;

  update.changes.resize(is_deferred ? 0 : fitting_count);
  if (update.is_complete) outdated_since_.reset();
  ++sent_id_.serial;
  update.id = sent_id_;
  return update;
}

bool SummaryPeer::send_segment(ByteView segment) const {
  return context_.network.send_to_pump(report_.pump_id, segment);
}

}  // namespace fieldmesh
