#include "pump/standby_inquirer.h"

#include <algorithm>
#include <tuple>

#include "pump/pump_limits.h"
#include "pump/summary_messages.h"

namespace fieldmesh {
namespace {

/// With full queries, this keeps up with the statuses of kValveQueryRate.
constexpr Duration kQueryInterval = 500ms;
/// A query is repeated after half of its inquiry's age, and no sooner than this.
constexpr Duration kMinRetryInterval = 1s;
/// An inquiry fails once a standby has answered nothing for this long.
constexpr Duration kStandbyTimeout = 60s;
/// An answer has an id and an age for each.
constexpr std::size_t kMaxControllerCount =
    (kMaxSegmentBytes - 1 - kCertificateBytes - 8 - kTagBytes) / 7;

/// The common start of a query and an answer.
Segment encode_header(SegmentType type, const Certificate& sender, std::uint64_t nonce) {
  Segment segment;
  Writer(segment)
      .write_u8(to_underlying(type))
      .write_bytes(encode_certificate(sender))
      .write_u64(nonce);
  return segment;
}

/// Returns nullopt unless `peer` is an unrevoked pump of this farm.
std::optional<SummaryCodec> create_peer_codec(const PumpContext& context, const Certificate& peer) {
  if (peer.role != Role::kPump || context.is_either_revoked(peer.id) ||
      !verify_certificate(context.crypto, context.identity.root_key, peer))
    return std::nullopt;
  return SummaryCodec::create_codec(context.crypto, context.identity, peer);
}

}  // namespace

void StandbyInquirer::start_inquiry(NodeId controller, const std::set<NodeId>& standby_ids) {
  const Instant now = context_.clock.get_time();
  for (auto& [id, standby] : standbys_) standby.query_times.erase(controller);
  inquiries_[controller] = {.started_at = now, .pending_count = standby_ids.size()};
  for (const NodeId id : standby_ids) standbys_[id].query_times[controller] = now;
}

void StandbyInquirer::handle_segment(ByteView segment) {
  Reader reader(segment);
  const SegmentType type{reader.read_u8()};
  const auto peer = parse_certificate(reader.read_view(kCertificateBytes));
  const std::uint64_t nonce = reader.read_u64();
  if (!peer || !reader.is_valid()) return;
  if (type == SegmentType::kCloseQuery) return answer_query(*peer, nonce, reader);
  const auto entry = standbys_.find(peer->id);
  if (entry == standbys_.end() || !entry->second.send_times.contains(nonce)) return;
  const auto codec = create_peer_codec(context_, *peer);
  if (!codec || !codec->has_valid_tag(segment)) return;
  Standby& standby = entry->second;
  const Instant now = context_.clock.get_time();
  while (reader.get_remaining_size() > kTagBytes) {
    const NodeId controller = reader.read_node_id();
    const Duration age = std::chrono::milliseconds(reader.read_u32());
    if (!standby.query_times.contains(controller) ||
        standby.send_times.at(nonce) < inquiries_.at(controller).started_at)
      continue;
    standby.answered_at = now;
    record_answer(peer->id, controller, now - (age - compute_max_drift(age)));
  }
}

void StandbyInquirer::answer_query(const Certificate& peer, std::uint64_t nonce, Reader& ids) {
  const auto codec = create_peer_codec(context_, peer);
  if (!codec) return;
  Segment answer = encode_header(SegmentType::kCloseAnswer, context_.identity.certificate, nonce);
  for (std::size_t count = 0; count < kMaxControllerCount && ids.get_remaining_size() > 0;
       ++count) {
    const NodeId controller = ids.read_node_id();
    const Instant close_time = callbacks_.get_close_time(controller);
    const auto age =
        std::min<std::int64_t>((context_.clock.get_time() - close_time) / 1ms, UINT32_MAX);
    Writer(answer).write_node_id(controller).write_u32(static_cast<std::uint32_t>(age));
  }
  codec->append_tag(answer);
  std::ignore = context_.network.send_to_pump(peer.id, answer);  // The query is repeated.
}

void StandbyInquirer::record_answer(NodeId standby_id, NodeId controller, Instant close_time) {
  standbys_.at(standby_id).query_times.erase(controller);
  if (--inquiries_.at(controller).pending_count == 0) inquiries_.erase(controller);
  callbacks_.handle_answer(controller, standby_id, close_time);
}

void StandbyInquirer::run_timers() {
  const Instant now = context_.clock.get_time();
  for (auto& [id, standby] : standbys_) {
    if (standby.query_times.empty() || now < standby.run_at) continue;
    standby.run_at = now + kQueryInterval;
    for (auto entry = standby.query_times.begin(); entry != standby.query_times.end();) {
      const NodeId controller = (entry++)->first;
      const Instant silent_since =
          std::max(inquiries_.at(controller).started_at, standby.answered_at);
      if (now >= silent_since + kStandbyTimeout || context_.is_either_revoked(id))
        record_answer(id, controller, kNever);
    }
    send_query(id, standby);
  }
}

void StandbyInquirer::send_query(NodeId standby_id, Standby& standby) {
  const Instant now = context_.clock.get_time();
  std::vector<std::pair<Instant, NodeId>> due;
  for (const auto& [controller, query_at] : standby.query_times) {
    if (query_at <= now) due.emplace_back(query_at, controller);
  }
  if (due.empty()) return;
  std::ranges::sort(due);
  due.resize(std::min(due.size(), kMaxControllerCount));
  // A predictable nonce would let a relay fetch the answer before a close.
  const std::uint64_t nonce = context_.generate_u64();
  Segment query = encode_header(SegmentType::kCloseQuery, context_.identity.certificate, nonce);
  for (const auto& [query_at, controller] : due) Writer(query).write_node_id(controller);
  context_.network.require_route(standby_id);
  if (!context_.network.send_to_pump(standby_id, query)) return;
  std::erase_if(standby.send_times,
                [now](const auto& entry) { return entry.second < now - kStandbyTimeout; });
  standby.send_times[nonce] = now;
  for (const auto& [query_at, controller] : due) {
    standby.query_times[controller] =
        now + std::max(kMinRetryInterval, (now - inquiries_.at(controller).started_at) / 2);
  }
}

Instant StandbyInquirer::get_deadline() const {
  Instant deadline = kNever;
  for (const auto& [id, standby] : standbys_) {
    if (!standby.query_times.empty()) deadline = std::min(deadline, standby.run_at);
  }
  return deadline;
}

}  // namespace fieldmesh
