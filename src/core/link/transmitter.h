// Medium access: chooses the radio parameters of each transmission.
#pragma once

#include "core/environment.h"
#include "core/link/neighbor_table.h"

namespace fieldmesh {

using Burst = StaticVector<FrameBuffer, kMaxBurstFrameCount>;

/// A layer that has frames to send. Frames are built when the radio is free and never queued, so
/// none waits under a key that has since been superseded.
class FrameSource {
 public:
  virtual Instant get_transmit_deadline() const = 0;
  /// Called at or after the deadline while the Transmitter is idle. Starts at most one
  /// transmission.
  virtual void transmit_next(Instant now) = 0;
  /// `neighbor` is null for a broadcast, and if the destination has been removed.
  virtual void handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) = 0;

 protected:
  ~FrameSource() = default;
};

enum class TrafficClass : std::uint8_t {
  kControl,
  kBulk,  // Packets towards a pump, which a congested receiver refuses.
};

class Transmitter {
 public:
  Transmitter(Environment& environment, Radio& radio, NeighborTable& neighbors);

  bool is_idle() const { return !destination_; }
  void send_unicast(const Neighbor& neighbor, const Burst& frames, TrafficClass traffic_class);
  void send_unicast(const Neighbor& neighbor, const FrameBuffer& frame);
  void send_broadcast(const FrameBuffer& frame);
  void cancel_transmit();
  /// Updates the link's estimate and state, and returns its neighbour, if any.
  Neighbor* complete_transmit(const TransmitResult& result);

  void set_accepts_bulk(bool accepts_bulk);

 private:
  void start_transmit(const TransmitRequest& request);

  Environment& environment_;
  Radio& radio_;
  NeighborTable& neighbors_;
  std::optional<NodeId> destination_;  // Of the outstanding request.
  ListenSettings listen_settings_;
};

}  // namespace fieldmesh
