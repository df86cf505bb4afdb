// Medium access: chooses the radio parameters of each transmission. Only short calls and
// announcements contend on the control channel; frames travel on one of the 15 others.
#pragma once

#include "core/link/duty_cycle.h"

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

enum class CallSeries : std::uint8_t {
  kShort,
  kLong,  // For a weak link into a congested neighbourhood, where 1 call in 30 may be answered.
};

enum class Direction : std::uint8_t {
  kNotDownward,
  kDownward,  // Traffic from a pump.
};

class Transmitter {
 public:
  Transmitter(Environment& environment, Radio& radio, DutyCycle& duty_cycle,
              NeighborTable& neighbors)
      : environment_(environment), radio_(radio), duty_cycle_(duty_cycle), neighbors_(neighbors) {}

  bool is_idle() const { return !destination_; }
  void send_unicast(const Neighbor& neighbor, const Burst& frames, Flow flow = kControlFlow,
                    Direction direction = Direction::kNotDownward);
  void send_unicast(const Neighbor& neighbor, const FrameBuffer& frame);
  /// As send_unicast(), with CallSeries::kLong on a weak link.
  void send_probe(const Neighbor& neighbor, const Burst& frames);
  /// Aims at `sampled_at`, even for a pump, so that the frame's arrival is a reference for phases.
  void send_handshake(const Neighbor& neighbor, const FrameBuffer& frame,
                      std::optional<Instant> sampled_at, CallSeries series = CallSeries::kShort);
  void send_broadcast(const Burst& frames, Audience audience);
  void send_broadcast(const FrameBuffer& frame, Audience audience);
  void cancel_transmit();
  /// Updates the link's estimate and state, and returns its neighbour, if any.
  Neighbor* complete_transmit(const TransmitResult& result);

 private:
  TransmitRequest build_request(const Neighbor& neighbor, std::span<const FrameBuffer> frames);
  TransmitRequest build_unicast_request(const Neighbor& neighbor, const Burst& frames, Flow flow,
                                        Direction direction);
  void extend_calls(TransmitRequest& request) const;
  /// On a congested channel, favours the frames that take load off it.
  void prioritize_request(const Neighbor& neighbor, Direction direction,
                          TransmitRequest& request) const;
  std::uint8_t draw_data_channel();
  Backoff draw_backoff(const Neighbor& neighbor, TransmitStatus status, Instant now);
  void update_link(Neighbor& neighbor, const TransmitResult& result, Instant now);
  void start_transmit(TransmitRequest& request);

  Environment& environment_;
  Radio& radio_;
  DutyCycle& duty_cycle_;
  NeighborTable& neighbors_;
  std::optional<NodeId> destination_;  // Of the outstanding request.
  Flow flow_{};
  FrameType frame_type_{};
};

}  // namespace fieldmesh
