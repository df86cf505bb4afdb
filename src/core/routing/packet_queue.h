// The packets that a node holds, and the hop-by-hop half of the congestion control.
//
// Backpressure: the radio refuses a flow that has its share of the queue. The share holds a whole
// loss burst at the full load, or each burst on a chain of links would stop all of them.
// Congestion: a flow whose packets wait for long takes no discardable ones.
//
// See docs/forwarding.md#congestion.
#pragma once

#include "core/base/span_vector.h"
#include "core/link/duty_cycle.h"
#include "core/routing/packet.h"

namespace fieldmesh {

struct QueuedPacket {
  enum class State : std::uint8_t {
    kReady,
    kUnroutable,   // Holds back no other packet, and is the first to be evicted.
    kEarly,        // As kUnroutable: it is for this node, and has overtaken an earlier one.
    kInFlight,     // The radio is sending it.
    kUnconfirmed,  // Acknowledged, but kept for a confirmation from `next_hop`.
  };

  Instant queued_at{};
  /// If kUnconfirmed, the time of the acknowledgement or the last query. Otherwise when the packet
  /// last had a route.
  Instant waits_since = queued_at;
  /// The frame that last carried it, if `is_link_alive`.
  std::uint32_t frame_counter = 0;
  NeighborIndex next_hop = 0;
  State state = State::kReady;
  std::uint8_t query_count = 0;
  bool has_searched : 1 = false;
  /// It was the first of a burst that a neighbour refused.
  bool was_refused : 1 = false;
  /// The link that last carried it has not ended since.
  bool is_link_alive : 1 = false;
  Packet packet;
};

class PacketQueue {
 public:
  PacketQueue(Environment& environment, DutyCycle& duty_cycle, std::span<QueuedPacket> storage)
      : packets_(storage), environment_(environment), duty_cycle_(duty_cycle) {}

  QueuedPacket* begin() const { return packets_.begin(); }
  QueuedPacket* end() const { return packets_.end(); }
  std::size_t size() const { return packets_.size(); }
  bool empty() const { return packets_.empty(); }

  /// True if the node may add one of its own packets.
  bool has_own_capacity(bool is_expedited = false) const;
  /// True if packets arrive faster than they leave.
  bool has_backlog() const;
  /// True if the packets of some flow have waited for long.
  bool is_congested() const { return congested_flows_ != 0; }

  /// Drops and counts the packet if there is no room for it.
  void push_packet(const Packet& packet, QueuedPacket::State state = QueuedPacket::State::kReady);
  /// Removes and returns the oldest packet that satisfies `predicate`.
  template <typename Predicate>
  std::optional<Packet> pop_first(Predicate predicate) {
    std::optional<Packet> first;
    erase_if([&](const QueuedPacket& queued) {
      if (first || !predicate(queued)) return false;
      first = queued.packet;
      return true;
    });
    return first;
  }
  /// Calls `predicate` once for each packet, in order. It may change the packet's state.
  template <typename Predicate>
  void erase_if(Predicate predicate) {
    packets_.erase_if(predicate);
    update_backpressure();
  }

 private:
  /// Drops the oldest packet of the least value. Returns false if none may be dropped.
  bool evict_packet();
  void update_backpressure();

  SpanVector<QueuedPacket> packets_;
  Environment& environment_;
  DutyCycle& duty_cycle_;
  Instant backlog_until_{};
  // As of the last change to the queue, which includes each attempt to transmit.
  std::size_t custody_count_ = 0;
  FlowMask congested_flows_ = 0;
  FlowMask full_flows_ = 0;
};

}  // namespace fieldmesh
