// A pump's end of the route checks: it answers them, remembers the packets that they may ask about,
// and collects the neighbours that other nodes report.
#pragma once

#include "core/base/span_vector.h"
#include "core/epoch/revocation_log.h"
#include "core/link/links.h"
#include "core/routing/route_check.h"
#include "core/routing/route_table.h"
#include "core/routing/suspect_report.h"

namespace fieldmesh {

struct DeliveredPacket {
  PacketDigest digest{};
  Instant delivered_at{};
};

/// Both are empty on a controller.
struct RouteCheckTables {
  std::span<DeliveredPacket> packets;
  std::span<SuspectReport> reports;
};

class RouteCheckResponder {
 public:
  RouteCheckResponder(Environment& environment, const Links& links,
                      const RevocationLog& revocations, const RouteTable& routes,
                      RouteCheckTables tables)
      : environment_(environment),
        links_(links),
        revocations_(revocations),
        routes_(routes),
        packets_(tables.packets),
        reports_(tables.reports) {}

  /// `packet` has arrived with Packet::is_unanswered.
  void record_packet(const Packet& packet);
  /// Returns the reply's body, or nullopt if `packet` is no valid request.
  std::optional<RouteCheckBody> answer_request(const Packet& packet);
  /// Removes the expired reports, and those by or about a revoked node.
  void expire_reports();
  std::span<const SuspectReport> get_reports() const { return {reports_.begin(), reports_.end()}; }

 private:
  SampleStatus get_sample_status(const PacketDigest& sample) const;
  void record_report(NodeId reporter_id, NodeId suspect_id);

  Environment& environment_;
  const Links& links_;
  const RevocationLog& revocations_;
  const RouteTable& routes_;
  /// A ring.
  std::span<DeliveredPacket> packets_;
  std::size_t next_index_ = 0;
  /// Oldest first.
  SpanVector<SuspectReport> reports_;
};

}  // namespace fieldmesh
