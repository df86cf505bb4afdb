// Relays packets hop by hop. See docs/forwarding.md.
#pragma once

#include "core/link/confirmer.h"
#include "core/routing/duplicate_filter.h"
#include "core/routing/next_hops.h"
#include "core/routing/packet_queue.h"
#include "core/routing/path_search.h"
#include "core/routing/retry_marker.h"
#include "core/routing/router.h"

namespace fieldmesh {

/// Route checks that a node relays. They take at most a quarter of a pump's capacity.
inline constexpr RateLimit kRelayedCheckRate{48, 200ms};

class PacketInspector {
 public:
  /// Sees each packet for this node. Returns true if it is not for the NetworkClient.
  virtual bool inspect_arrival(const Packet& packet) = 0;
  /// Sees each upward packet as it leaves, and may change its kind and Packet::is_unanswered.
  virtual void inspect_departure(Packet& packet, const Neighbor& next_hop) = 0;

 protected:
  ~PacketInspector() = default;
};

class Forwarder final : public FrameSource {
 public:
  Forwarder(Environment& environment, Links& links, Confirmer& confirmer,
            const RevocationLog& revocations, Router& router, ReversePaths& reverse_paths,
            PathSearch& path_search, const NextHops& next_hops, NetworkClient& client,
            PacketInspector& inspector, std::span<QueuedPacket> storage);

  const PacketQueue& get_queue() const { return queue_; }
  /// Queues a packet of this node. Requires PacketQueue::has_own_capacity(). A pump's expedited
  /// packet takes the reverse path, unless `is_for_pump`.
  void send_packet(PacketKind kind, NodeId destination, ByteView body, bool is_for_pump = false);
  /// Returns such a packet for the caller to send.
  Packet create_packet(PacketKind kind, NodeId destination, ByteView body);
  /// As Network::report_timeout().
  void report_timeout(NodeId peer, unsigned timeout_count);
  void handle_state_change();

  void handle_packet(const AuthenticatedFrame& frame);
  /// Sends the packets again whose link acknowledgement was forged.
  void handle_confirmation(const Neighbor& sender, const ReplayWindow& window);
  /// A waiting packet may have a next hop now.
  void handle_route_change();
  /// Packets that a lost link or an ended session left unconfirmed are sent again.
  void handle_link_change(const LinkEvent& event);

  Instant get_transmit_deadline() const override { return transmit_at_; }
  void transmit_next(Instant now) override;
  void handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) override;

 private:
  /// Returns true if a backlog should keep the next hop awake. One that a loss burst has left
  /// drains in a few samples, unless the node or its channel has no capacity to spare.
  bool track_backlog(Instant now);
  NextHop choose_next_hop(const Packet& packet, Instant now) const;
  bool is_revoked(const Packet& packet) const;
  /// True if `packet` helps to complete the latest rotation between two pumps, or wakes its path.
  bool is_result_packet(const Packet& packet, Instant now) const;
  /// If it is one, this node and `neighbor`, which have exchanged it, stay awake.
  void wake_path(const Packet& packet, Neighbor& neighbor);
  /// `packet` has come back from the detour through `sender`.
  void handle_returned_packet(Packet& packet, Neighbor& sender);
  /// Passes `packet` to its detour target, or returns it.
  void complete_detour(Packet& packet, const Neighbor& sender);
  void relay_packet(Packet& packet, const Neighbor& sender, const Neighbor& previous_hop);
  /// Answers the request of a route check that would add to a congestion. Returns false for any
  /// other packet.
  bool refuse_route_check(const Packet& packet);
  void deliver_packet(const Packet& packet);
  void enqueue_packet(const Packet& packet);
  /// True if the burst that the radio holds has room for `packet`, and the same next hop.
  /// Returns false unless `packet` has replaced a waiting one that it makes redundant.
  bool replace_superseded_packet(const Packet& packet);
  bool can_join_burst(const Packet& packet) const;
  /// Ends the links whose last query is unanswered. Forged acknowledgements can hide their failure.
  void end_unconfirmed_links(Instant now);
  /// Lets the client move the content of waiting expedited packets into earlier ones.
  void combine_packets();
  /// Starts a search for the oldest stuck downward packet that has had none.
  void search_stuck_packet(Instant now);
  /// True if the failures of `link`, which a downward packet waits for, justify a search.
  bool has_link_failed(const QueuedPacket& queued, const LinkQuality& link, Instant now) const;
  /// Updates the packet's state and the transmit deadline. Returns false if it has expired.
  bool schedule_packet(QueuedPacket& queued, Instant now);
  /// Asks for an overdue confirmation. Returns false if none can be expected any more.
  bool await_confirmation(QueuedPacket& queued, Instant now);
  /// When the missing confirmation of `queued` is asked for.
  Instant get_query_time(const QueuedPacket& queued) const;
  /// Packets of a higher priority are sent first, and those of equal priority in order of arrival.
  int get_priority(const Packet& packet) const;
  void transmit_burst(QueuedPacket& first, Neighbor& neighbor, Instant now);

  Instant transmit_at_ = kNever;
  PacketQueue queue_;
  Environment& environment_;
  Links& links_;
  Confirmer& confirmer_;
  const RevocationLog& revocations_;
  Router& router_;
  ReversePaths& reverse_paths_;
  PathSearch& path_search_;
  const NextHops& next_hops_;
  NetworkClient& client_;
  PacketInspector& inspector_;
  std::uint8_t next_serial_;
  RetryMarker retry_marker_{environment_};
  RateLimiter<kRelayedCheckRate> check_budget_;
  /// How many more result packets go ahead of all others.
  std::uint16_t result_budget_ = 0;
  int last_turn_ = 0;
  Instant backlog_started_at_{};
  Instant backlog_seen_at_{};
  Instant results_end_at_{};
  DuplicateFilter duplicates_;
};

}  // namespace fieldmesh
