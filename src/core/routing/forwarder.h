// The packet queue: relays packets hop by hop, with retries and backpressure.
#pragma once

#include "core/base/span_vector.h"
#include "core/routing/next_hops.h"
#include "core/routing/path_updater.h"
#include "core/routing/router.h"
#include "core/routing/upward_pacer.h"

namespace fieldmesh {

struct QueuedPacket {
  Instant queued_at{};
  /// When the packet is dropped for lack of a next hop; kNever while it has one.
  Instant no_route_expiry = kNever;
  bool is_in_flight = false;
  Packet packet;
};

class Forwarder final : public FrameSource {
 public:
  Forwarder(Environment& environment, Links& links, const RevocationLog& revocations,
            Router& router, PathUpdater& path_updater, const NextHops& next_hops,
            NetworkClient& client, std::span<QueuedPacket> storage);

  std::size_t get_queued_count() const { return queue_.size(); }
  bool has_capacity() const;
  /// As in Network.
  bool is_congested() const;
  /// Queues a packet of this node. Requires has_capacity().
  void send_packet(PacketKind kind, NodeId destination, ByteView body);

  void handle_packet(const AuthenticatedFrame& frame);
  /// A waiting packet may have a next hop now.
  void handle_route_change();
  void drop_revoked_packets();

  Instant get_transmit_deadline() const override { return transmit_at_; }
  void transmit_next(Instant now) override;
  void handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) override;

 private:
  struct RecentPacket {
    std::uint32_t fingerprint = 0;
    std::uint32_t received_at_ms = 0;
    std::uint16_t hop_count = 0;
  };

  bool is_excess_probe(const Packet& packet) const;
  bool has_upward_delay(Duration delay) const;
  bool may_be_deadlocked(const QueuedPacket& queued, Instant now) const;
  bool is_revoked(const Packet& packet) const;
  bool is_duplicate(const Packet& packet, Instant now);
  void enqueue_packet(const Packet& packet);
  void transmit_burst(QueuedPacket& first, Neighbor& neighbor, Instant now);
  void pace_upward_packets(const TransmitResult& result);
  void update_backpressure();

  Instant transmit_at_ = kNever;
  Environment& environment_;
  Links& links_;
  const RevocationLog& revocations_;
  Router& router_;
  PathUpdater& path_updater_;
  const NextHops& next_hops_;
  NetworkClient& client_;
  UpwardPacer pacer_;
  SpanVector<QueuedPacket> queue_;
  std::array<RecentPacket, 16> recent_packets_{};
  std::size_t next_recent_index_ = 0;
};

}  // namespace fieldmesh
