// Carries a downward packet around a lost relay when the way around is too long for a search.
//
// Each node that loses its upward relay, an orphan, tells the pump over its new route. It still
// holds the rest of the reverse paths that crossed that relay. The node at which a downward packet
// is stuck also tells the pump, which then tunnels a copy to each orphan of the same relay.
#pragma once

#include "core/environment.h"
#include "core/routing/packet.h"

namespace fieldmesh {

/// The pump's side. On a controller, both tables are empty.
class PathRepair {
 public:
  struct Orphan {
    NodeId id{};
    NodeId relay_id{};
    Instant expires_at{};
  };

  struct SentPacket {
    /// 0 once the destination has sent a packet, and so has left a new path.
    Instant expires_at{};
    /// kNever until the packet is reported as stuck before `relay_id`.
    Instant tunnel_at = kNever;
    NodeId relay_id{};
    /// The number of the first orphan notice that has not been considered for this packet.
    std::size_t next_orphan_number = 0;
    std::size_t copy_count = 0;
    Packet packet;
  };

  PathRepair(Environment& environment, std::span<Orphan> orphans, std::span<SentPacket> packets)
      : environment_(environment), orphans_(orphans), packets_(packets) {}

  /// Stores a downward packet of this pump, replacing the oldest.
  void record_packet(const Packet& packet);
  void discard_packets(NodeId destination);
  /// Removes the orphans whose id satisfies `predicate`.
  template <typename Predicate>
  void remove_orphans_if(Predicate predicate) {
    for (Orphan& orphan : orphans_) {
      if (orphan.id != kNoNode && predicate(orphan.id)) orphan = {};
    }
  }
  void handle_notice(NodeId origin, const PathNotice& notice);

  /// When take_next_copy() is due.
  Instant get_deadline() const { return deadline_; }
  /// Returns a stuck packet whose waypoint is an orphan that has had no copy of it.
  std::optional<Packet> take_next_copy(Instant now);

 private:
  /// Advances `sent.next_orphan_number`. Returns kNoNode if no orphan is left.
  NodeId find_next_orphan(SentPacket& sent, Instant now) const;

  Instant deadline_ = kNever;
  Environment& environment_;
  /// Two ring buffers, and the number of elements that each has ever taken.
  std::span<Orphan> orphans_;
  std::span<SentPacket> packets_;
  std::size_t orphan_count_ = 0;
  std::size_t packet_count_ = 0;
};

}  // namespace fieldmesh
