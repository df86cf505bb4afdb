#include "pump/summary_exchange.h"

#include <utility>

#include "pump/pump_limits.h"

namespace fieldmesh {

SummaryExchange::SummaryExchange(const PumpContext& context, TableBuilder build_table,
                                 HeardDevices heard_devices)
    : context_(context),
      build_table_(std::move(build_table)),
      heard_devices_(std::move(heard_devices)),
      own_report_{.pump_id = context.identity.get_id(), .has_checked_table = true} {
  for (const auto& [id, reporter] : heard_devices_.get_reporters()) {
    if (id == reporter) get_or_create_peer(id);
  }
}

SummaryPeer& SummaryExchange::get_or_create_peer(NodeId id) {
  return peers_.try_emplace(id, context_, heard_devices_, id).first->second;
}

bool SummaryExchange::is_summary_segment(ByteView segment) {
  const SegmentType type = get_segment_type(segment);
  return type == SegmentType::kPumpIntroduction || type == SegmentType::kSummaryUpdate ||
         type == SegmentType::kSummaryAcknowledgement;
}

void SummaryExchange::handle_segment(NodeId origin, ByteView segment) {
  if (origin == own_report_.pump_id) return;
  get_or_create_peer(origin).handle_segment(segment, [this] {
    return list_missing_ids({context_.revocations.get_state().digest, build_table_()});
  });
  has_new_update_ |= get_segment_type(segment) == SegmentType::kSummaryUpdate;
}

void SummaryExchange::run_timers() {
  const Instant now = context_.clock.get_time();
  if (now < publish_at_) return;
  publish_at_ = now + kSummaryInterval;

  const auto reachable_ids = context_.network.list_reachable_pumps();
  const auto is_reachable = [&](NodeId id) { return std::ranges::count(reachable_ids, id) != 0; };
  for (const NodeId id : reachable_ids) get_or_create_peer(id);
  std::erase_if(peers_, [&](const auto& entry) {
    return !heard_devices_.contains_pump(entry.first) && !is_reachable(entry.first);
  });
  if (peers_.empty()) return;

  for (const auto& [id, peer] : peers_) {
    // Once is enough, because the receivers never forget an id.
    if (!is_reachable(id) && lost_pump_ids_.insert(id).second) has_new_lost_pump_ = true;
  }
  refresh_own_summary();
  for (auto& [id, peer] : peers_) {
    if (is_reachable(id)) {
      peer.send_summary(own_report_.summary, now - changed_at_ >= kSummaryStableTime);
    } else {
      peer.expedite_retry();  // For when the route returns.
    }
  }
}

std::vector<const PumpReport*> SummaryExchange::list_reports() const {
  std::vector<const PumpReport*> reports{&own_report_};
  for (const auto& [id, peer] : peers_) {
    if (heard_devices_.contains_pump(id) && !context_.is_either_revoked(id))
      reports.push_back(&peer.get_report());
  }
  return reports;
}

void SummaryExchange::probe_unconfirmed_pumps() {
  for (auto& [id, peer] : peers_) {
    if (peer.get_report().is_unconfirmed) peer.request_probe(kPumpProbeInterval);
  }
}

void SummaryExchange::refresh_reports(Duration max_age) {
  refresh_own_summary();
  own_report_.heard_at = get_time();
  for (auto& [id, peer] : peers_) peer.request_probe(max_age);
  if (max_age == Duration{}) publish_at_ = {};  // The client waits for the answers.
}

bool SummaryExchange::is_missing(NodeId id, NodeId reporter, const Summary& summary) const {
  if (const auto peer = peers_.find(reporter); peer != peers_.end()) {
    const PumpReport& report = peer->second.get_report();
    if (id == reporter) {
      return report.digest != summary.digest ||
             std::ranges::count(context_.network.list_reachable_pumps(), id) == 0;
    }
    // After a start, the reporter's table has yet to arrive.
    if (peer->second.has_controller(id) || report.summary.digest == StateDigest{}) return false;
  }
  return !summary.controllers.contains(id) && std::ranges::none_of(peers_, [id](const auto& entry) {
    return entry.second.has_controller(id);
  });
}

std::vector<NodeId> SummaryExchange::list_missing_ids(const Summary& summary) const {
  std::vector<NodeId> ids;
  for (const auto& [id, reporter] : heard_devices_.get_reporters()) {
    if (ids.size() == kMaxMissingIdCount) break;
    if (is_missing(id, reporter, summary) && !context_.revocations.is_revoked(id))
      ids.push_back(id);
  }
  return ids;
}

void SummaryExchange::refresh_own_summary() {
  std::erase_if(peers_,
                [this](const auto& entry) { return context_.is_either_revoked(entry.first); });
  Summary summary{context_.revocations.get_state().digest, build_table_()};
  const Summary& previous = own_report_.summary;
  const bool is_changed = std::exchange(has_new_lost_pump_, false) ||
                          summary.digest != previous.digest ||
                          summary.controllers != previous.controllers;
  if (!std::exchange(has_new_update_, false) && !is_changed) return;
  summary.missing_ids = list_missing_ids(summary);
  // The receivers never forget an id, and a pump that has left this state since is in contact.
  const auto needs_update = [&](NodeId id) {
    return !heard_devices_.contains_pump(id) &&
           !std::ranges::binary_search(previous.missing_ids, id);
  };
  if (!is_changed && std::ranges::none_of(summary.missing_ids, needs_update)) return;
  const bool is_new_state = std::exchange(own_report_.digest, summary.digest) != summary.digest;
  own_report_.summary = std::move(summary);
  changed_at_ = context_.clock.get_time();
  for (auto& [id, peer] : peers_) {
    peer.mark_outdated();
    if (is_new_state) peer.expedite_retry();
  }
}

}  // namespace fieldmesh
