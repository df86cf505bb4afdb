// Builds the request of each transmission. Only short strobes contend on the control channels;
// frames travel on one of the 14 others.
#pragma once

#include "core/link/channel_selector.h"
#include "core/link/duty_cycle.h"

namespace fieldmesh {

enum class StrobeLength : std::uint8_t {
  kShort,
  kLong,  // For a weak link into a congested neighbourhood, where 1 strobe in 30 may be answered.
  /// As kLong, for a neighbour that is behind. See ChannelSelector::try_search_weak_link().
  kSearch,
};

/// For the repeated frames that bring a key over a weak link. Searches alone would congest their
/// channel, so they take every second attempt.
inline StrobeLength choose_key_strobe_length(const Neighbor& neighbor) {
  return neighbor.quality.get_failure_count() % 2 == 1 ? StrobeLength::kSearch
                                                       : StrobeLength::kLong;
}

enum class Direction : std::uint8_t {
  kNotDownward,
  kDownward,  // Traffic from a pump.
};

class Transmitter {
 public:
  Transmitter(Environment& environment, Radio& radio, TransmitScheduler& scheduler,
              DutyCycle& duty_cycle, NeighborTable& neighbors)
      : environment_(environment),
        radio_(radio),
        scheduler_(scheduler),
        duty_cycle_(duty_cycle),
        neighbors_(neighbors) {}

  bool is_idle() const { return scheduler_.is_idle(); }
  InterferenceLevel get_interference_level() const { return channels_.get_interference_level(); }
  /// The frame type of the last request.
  FrameType get_frame_type() const { return frame_type_; }
  void send_unicast(const Neighbor& neighbor, const Burst& frames, Flow flow = kControlFlow,
                    Direction direction = Direction::kNotDownward);
  void send_unicast(const Neighbor& neighbor, const FrameBuffer& frame);
  void send_probe(const Neighbor& neighbor, const Burst& frames, StrobeLength length);
  /// Aims at `sampled_at`, even for a pump, so that the frame's arrival is a reference for phases.
  void send_handshake(const Neighbor& neighbor, const Burst& frames,
                      std::optional<Instant> sampled_at,
                      StrobeLength length = StrobeLength::kShort);
  /// Strobes for a node whose phase is unknown, and which may have another protocol version.
  void send_without_session(NodeId destination, const Burst& frames);
  void send_broadcast(const Burst& frames, BroadcastMode mode);
  void send_broadcast(const FrameBuffer& frame, BroadcastMode mode);
  /// Repeats `frame`, a kWake, until every neighbour has sampled.
  void send_wake_strobe(FrameBuffer frame, Duration duration);
  /// Causes a beacon that reaches every radio in range on kAlternateControlChannel, if
  /// ChannelSelector::try_request_beacon_search() allows it.
  void request_beacon_search();
  void handle_state_change() { channels_.handle_state_change(); }
  void cancel_transmit();
  /// Cancels all but the frames that stay valid in any later state: wake strobes and orders.
  void withdraw_keyed_frames();
  /// Updates the link's estimate and backoff, and returns its neighbour, if any.
  Neighbor* complete_transmit(const TransmitResult& result);

 private:
  TransmitRequest build_request(const Neighbor& neighbor, std::span<const FrameBuffer> frames);
  TransmitRequest build_unicast_request(const Neighbor& neighbor, const Burst& frames, Flow flow,
                                        Direction direction);
  void extend_strobe(TransmitRequest& request) const;
  void start_unicast(const Neighbor& neighbor, TransmitRequest& request, StrobeLength length);
  void start_transmit(TransmitRequest& request);

  Environment& environment_;
  Radio& radio_;
  TransmitScheduler& scheduler_;
  DutyCycle& duty_cycle_;
  NeighborTable& neighbors_;
  ChannelSelector channels_{environment_, scheduler_};
  /// The last unicast without a session was not answered on kControlChannel.
  bool needs_visit_search_ = false;
  NodeId destination_{};  // Of the outstanding request.
  Flow flow_{};
  FrameType frame_type_{};
};

}  // namespace fieldmesh
