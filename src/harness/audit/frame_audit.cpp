#include "harness/audit/frame_audit.h"

#include <algorithm>

#include "core/wire/codec.h"

namespace fieldmesh::harness {

FrameAudit::FrameAudit(const Field& field, ViolationList& log, KeyEpochProbe find_key_epoch,
                       Duration radio_latency)
    : field_(field),
      log_(log),
      find_key_epoch_(std::move(find_key_epoch)),
      radio_latency_(radio_latency),
      knowledge_(field.get_node_count()),
      is_stolen_(field.get_node_count()),
      key_epochs_(UINT16_MAX + 1) {}

void FrameAudit::handle_step(const Step& step) {
  for (const NodeIndex node : step.nodes) {
    if (step.action == Action::kSteal) is_stolen_[node] = true;
    if (step.action == Action::kRestart && step.disk != DiskMode::kKeep) knowledge_[node] = {};
  }
}

void FrameAudit::record_revocation(ScenarioTime time, NodeIndex node, NodeId revoked) {
  std::vector<Revocation>& revocations = knowledge_[node].revocations;
  const auto position = std::ranges::lower_bound(revocations, revoked, {}, &Revocation::id);
  if (position != revocations.end() && position->id == revoked) return;
  revocations.insert(position, {revoked, time});
  revoked_ids_.insert(revoked);
  record_state(time, node, Epoch{static_cast<std::uint32_t>(revocations.size())});
}

void FrameAudit::record_state(ScenarioTime time, NodeIndex node, Epoch epoch) {
  NodeKnowledge& knowledge = knowledge_[node];
  if (epoch <= knowledge.epoch) return;
  knowledge.epoch = epoch;
  knowledge.epoch_learned_at = time;
  highest_epoch_ = std::max(highest_epoch_, epoch);
}

void FrameAudit::record_adoption(ScenarioTime time, NodeIndex node, Epoch epoch,
                                 ByteView commitment) {
  std::optional<Epoch>& key_epoch = key_epochs_[Reader(commitment).read_u16()];
  key_epoch = std::max(key_epoch.value_or(epoch), epoch);
  record_state(time, node, epoch);
}

void FrameAudit::record_retirement(NodeIndex node, Epoch epoch) {
  Epoch& lowest = knowledge_[node].lowest_accepted_epoch;
  lowest = std::max(lowest, Epoch{to_underlying(epoch) + 1});
  lowest_unretired_epoch_ = std::max(lowest_unretired_epoch_, lowest);
}

void FrameAudit::check_transmission(ScenarioTime time, const radio::Transmission& transmission) {
  const NodeIndex sender = transmission.sender;
  const std::size_t air_bytes = transmission.bytes.size() + kChecksumBytes;
  if (air_bytes > kMaxAirFrameBytes) {
    log_.add_violation("frame_size", time, field_.get_id(sender),
                       "sent a frame of {} bytes; the limit is {}", air_bytes, kMaxAirFrameBytes);
  }
  const auto frame = parse_frame(transmission.bytes);
  if (!frame || is_stolen_[sender]) return;
  const FrameHeader& header = frame->header;
  if (has_revoked(sender, header.destination, time - radio_latency_)) {
    log_.add_violation("revoked_addressed", time, field_.get_id(sender),
                       "sent a {} frame to revoked node {}", get_frame_type_name(header.type),
                       header.destination);
  }
  check_key(time, sender, *frame);
}

void FrameAudit::check_key(ScenarioTime time, NodeIndex sender, const Frame& frame) {
  const FrameHeader& header = frame.header;
  if (!uses_traffic_key(header.type) && header.type != FrameType::kBeacon) return;
  const std::optional<Epoch> key_epoch = key_epochs_[to_underlying(header.key_id)];
  if (header.key_id == kNoKeyId || !key_epoch || *key_epoch == highest_epoch_) return;
  const NodeKnowledge& knowledge = knowledge_[sender];
  if (*key_epoch >= knowledge.epoch || time - radio_latency_ < knowledge.epoch_learned_at) return;
  // A link to an insider may use a competing key that no node adopts, and its id may collide.
  if (find_key_epoch_(frame) >= knowledge.epoch) return;
  log_.add_violation("superseded_key", time, field_.get_id(sender),
                     "sent a {} frame under a key of epoch {} while its state had epoch {}",
                     get_frame_type_name(header.type), to_underlying(*key_epoch),
                     to_underlying(knowledge.epoch));
}

void FrameAudit::check_acceptance(ScenarioTime time, NodeIndex node, NodeId neighbor, Epoch epoch) {
  if (has_revoked(node, neighbor, time)) {
    log_.add_violation("revoked_accepted", time, field_.get_id(node),
                       "accepted a frame from revoked node {}", neighbor);
  }
  if (epoch < lowest_unretired_epoch_ && epoch < knowledge_[node].lowest_accepted_epoch &&
      !is_stolen_[node]) {
    log_.add_violation("retired_key", time, field_.get_id(node),
                       "accepted a frame from node {} under retired epoch {}", neighbor,
                       to_underlying(epoch));
  }
}

void FrameAudit::check_forwarding(ScenarioTime time, NodeIndex node, NodeId origin,
                                  NodeId destination, NodeId next_hop) {
  for (const NodeId id : {origin, destination, next_hop}) {
    if (!has_revoked(node, id, time)) continue;
    return log_.add_violation("revoked_forwarded", time, field_.get_id(node),
                              "forwarded a packet from {} to {} through {} after revoking {}",
                              origin, destination, next_hop, id);
  }
}

void FrameAudit::check_wrap(ScenarioTime time, NodeIndex node, NodeId neighbor) {
  if (!has_revoked(node, neighbor, time)) return;
  log_.add_violation("revoked_wrapped", time, field_.get_id(node),
                     "wrapped a key for revoked node {}", neighbor);
}

bool FrameAudit::has_revoked(NodeIndex node, NodeId id, ScenarioTime time) const {
  if (!revoked_ids_.contains(id)) return false;
  const std::vector<Revocation>& revocations = knowledge_[node].revocations;
  const auto position = std::ranges::lower_bound(revocations, id, {}, &Revocation::id);
  return position != revocations.end() && position->id == id && position->learned_at <= time &&
         !is_stolen_[node];
}

}  // namespace fieldmesh::harness
