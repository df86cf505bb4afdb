// The packets that a node holds, and the rules for taking more: backpressure and discarding.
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
  /// When the missing confirmation is asked for.
  Instant query_at{};
  /// The frame that last carried it; nullopt once that link has ended.
  std::optional<std::uint32_t> frame_counter;
  NeighborIndex next_hop = 0;
  State state = State::kReady;
  std::uint8_t query_count = 0;
  bool has_searched = false;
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
  bool has_own_capacity() const;
  /// True if packets arrive faster than they leave.
  bool has_backlog() const;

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
    const std::size_t previous_size = size();
    packets_.erase_if(predicate);
    if (size() < previous_size) progress_at_ = environment_.get_time();
    update_backpressure();
  }

 private:
  std::size_t count_packets(bool (*predicate)(const QueuedPacket&)) const;
  /// True if an upward packet, for `pump_id` if given, has waited for longer than `delay`.
  bool has_upward_delay(Duration delay, std::optional<NodeId> pump_id = std::nullopt) const;
  bool is_congested() const;
  FlowMask get_held_flows() const;
  FlowMask find_excess_flows() const;
  /// Returns false if every queued packet is worth as much as `new_packet`.
  bool evict_packet(const Packet& new_packet, QueuedPacket::State new_state);
  void update_backpressure();

  SpanVector<QueuedPacket> packets_;
  Environment& environment_;
  DutyCycle& duty_cycle_;
  /// When a packet last left the queue.
  Instant progress_at_{};
  Instant congested_until_{};
};

}  // namespace fieldmesh
