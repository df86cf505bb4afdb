#include "pump/summary_exchange.h"

#include <utility>

#include "pump/pump_limits.h"

namespace fieldmesh {

SummaryExchange::SummaryExchange(const PumpContext& context, TableBuilder build_table)
    : context_(context),
      build_table_(std::move(build_table)),
      own_report_{context.identity.get_id()} {}

bool SummaryExchange::is_summary_segment(ByteView segment) {
  const SegmentType type = get_segment_type(segment);
  return type == SegmentType::kPumpIntroduction || type == SegmentType::kSummaryUpdate ||
         type == SegmentType::kSummaryAcknowledgement;
}

void SummaryExchange::handle_segment(NodeId origin, ByteView segment) {
  if (origin == own_report_.pump_id) return;
  peers_.try_emplace(origin, context_, origin).first->second.handle_segment(segment);
}

void SummaryExchange::run_timers() {
  const Instant now = context_.clock.get_time();
  if (now < publish_at_) return;
  publish_at_ = now + kSummaryInterval;

  const auto reachable_ids = context_.network.list_reachable_pumps();
  const auto is_reachable = [&](NodeId id) { return std::ranges::count(reachable_ids, id) != 0; };
  for (const NodeId id : reachable_ids) peers_.try_emplace(id, context_, id);
  std::erase_if(peers_, [&](const auto& entry) {
    const auto& [id, peer] = entry;
    return context_.is_either_revoked(id) || (!peer.is_authenticated() && !is_reachable(id));
  });
  if (peers_.empty()) return;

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
    if (peer.is_authenticated() && !context_.is_either_revoked(id))
      reports.push_back(&peer.get_report());
  }
  return reports;
}

void SummaryExchange::refresh_reports(Duration max_age) {
  refresh_own_summary();
  own_report_.heard_at = get_time();
  for (auto& [id, peer] : peers_) peer.request_probe(max_age);
}

void SummaryExchange::refresh_own_summary() {
  Summary summary{context_.revocations.get_state().digest, build_table_()};
  if (summary == own_report_.summary) return;
  const bool is_new_state = std::exchange(own_report_.digest, summary.digest) != summary.digest;
  own_report_.summary = std::move(summary);
  changed_at_ = context_.clock.get_time();
  for (auto& [id, peer] : peers_) {
    peer.mark_outdated();
    if (is_new_state) peer.expedite_retry();
  }
}

}  // namespace fieldmesh
