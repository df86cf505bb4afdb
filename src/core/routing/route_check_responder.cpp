#include "core/routing/route_check_responder.h"

namespace fieldmesh {
namespace {

/// A packet counts as missing only if the record covers this long.
constexpr Duration kMinRecordAge = 30s;
/// Reporters repeat themselves at least every 5 minutes.
constexpr Duration kReportLifetime = 15min;
/// Keeps one insider from evicting the reports of other nodes.
constexpr std::ptrdiff_t kMaxReportsPerNode = 4;

}  // namespace

void RouteCheckResponder::record_packet(const Packet& packet) {
  if (packets_.empty()) return;
  packets_[next_index_] = {compute_packet_digest(environment_.crypto, packet),
                           environment_.get_time()};
  next_index_ = (next_index_ + 1) % packets_.size();
}

std::optional<RouteCheckBody> RouteCheckResponder::answer_request(const Packet& packet) {
  const auto request = parse_route_check_request(packet.body);
  if (packets_.empty() || !request || request->certificate.id != packet.origin) return std::nullopt;
  Crypto& crypto = environment_.crypto;
  const Identity& identity = environment_.identity;
  const auto key = derive_route_check_key(crypto, identity, request->certificate);
  if (!key) return std::nullopt;
  if (request->suspect != kNoNode) {
    if (!verify_route_check_tag(crypto, *key, packet.body) ||
        !verify_certificate(crypto, identity.root_key, request->certificate)) {
      return std::nullopt;
    }
    record_report(packet.origin, request->suspect);
  }
  return encode_route_check(
      crypto, *key,
      RouteCheckReply{.nonce = request->nonce,
                      .sample = request->sample,
                      .suspect = request->suspect,
                      .status = get_sample_status(request->sample),
                      .hop_count = packet.hop_count,
                      .sequence = routes_.get_routes()[0].distance.get_sequence(),
                      .certificate = identity.certificate});
}

SampleStatus RouteCheckResponder::get_sample_status(const PacketDigest& sample) const {
  // The oldest entry of a ring that is not full yet has the time of the boot.
  if (links_.scheduler.is_congested() ||
      environment_.get_time() - packets_[next_index_].delivered_at < kMinRecordAge) {
    return SampleStatus::kUnknown;
  }
  const bool is_delivered =
      sample == PacketDigest{} ||
      std::ranges::find(packets_, sample, &DeliveredPacket::digest) != packets_.end();
  return is_delivered ? SampleStatus::kDelivered : SampleStatus::kMissing;
}

void RouteCheckResponder::record_report(NodeId reporter_id, NodeId suspect_id) {
  reports_.erase_if([&](const SuspectReport& report) {
    return report.reporter_id == reporter_id && report.suspect_id == suspect_id;
  });
  const SuspectReport* evicted = reports_.full() ? reports_.begin() : nullptr;
  if (std::ranges::count(reports_, reporter_id, &SuspectReport::reporter_id) == kMaxReportsPerNode)
    evicted = std::ranges::find(reports_, reporter_id, &SuspectReport::reporter_id);
  reports_.erase_if([evicted](const SuspectReport& report) { return &report == evicted; });
  reports_.push_back({reporter_id, suspect_id, environment_.get_time()});
}

void RouteCheckResponder::expire_reports() {
  reports_.erase_if([this](const SuspectReport& report) {
    return environment_.get_time() - report.reported_at > kReportLifetime ||
           revocations_.is_revoked(report.reporter_id) ||
           revocations_.is_revoked(report.suspect_id);
  });
}

}  // namespace fieldmesh
