// Medium access: chooses the radio parameters of each transmission. Only short calls and
// announcements contend on the control channel; frames travel on one of the 15 others.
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

enum class Audience : std::uint8_t {
  kAwake,       // Announced briefly, so that concurrent broadcasts use different channels.
  kAll,         // In low power, the frame is announced for a whole sample interval.
  kAllInPhase,  // The same, timed so that the frame's arrival reveals the sender's sample phase.
  kCongested,   // As kAllInPhase, and announced even if receivers are always on.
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
  Transmitter(Environment& environment, Radio& radio, NeighborTable& neighbors);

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

  /// Refuses the flows in `refused`, and accepts the others in `scope`.
  void set_refused_flows(FlowMask scope, FlowMask refused);
  /// A busy relay samples more often, which its neighbours derive from the load in its beacon.
  void set_advertised_load(std::uint8_t load);
  /// True if both ends already sample at the highest rate, and so need solar panels.
  bool is_trunk_link(const Neighbor& neighbor) const;
  void keep_awake(Duration duration);
  /// Counts an authenticated unicast frame. A full burst means a backlog, so both ends assume that
  /// the receiver stays on for one more sample interval.
  void record_reception(Instant received_at);

  /// Returns the microseconds from a frame that is aimed at `peer_sampled_at` to an own sample.
  std::uint16_t encode_own_phase(std::optional<Instant> peer_sampled_at) const;
  std::optional<Instant> decode_phase(std::uint16_t offset_us, Instant received_at) const;
  /// Both ends of a catch-up stay awake, so that no frame waits for a sample. The sender of each
  /// frame calls the first method, and its receiver the second.
  void stay_awake_for_exchange() { keep_awake(3 * environment_.get_reply_timeout()); }
  void record_exchange(Neighbor& sender) const {
    sender.awake_until = environment_.get_time() + 2 * environment_.get_reply_timeout();
  }
  /// Returns when a unicast that is requested now would start.
  Instant get_call_time(const Neighbor& neighbor) const;
  /// `received_at` is that of an authentic broadcast to Audience::kAllInPhase.
  static void record_phase(Neighbor& neighbor, Instant received_at);

 private:
  /// Calls around the neighbour's next sample if its phase is known.
  void aim_at_sample(std::optional<Instant> sampled_at, Duration interval, unsigned failure_count,
                     TransmitRequest& request) const;
  TransmitRequest build_request(const Neighbor& neighbor, std::span<const FrameBuffer> frames);
  TransmitRequest build_unicast_request(const Neighbor& neighbor, const Burst& frames, Flow flow,
                                        Direction direction);
  void extend_calls(TransmitRequest& request) const;
  int get_sample_multiplier(std::uint8_t load) const;
  /// On a congested channel, favours the frames that take load off it.
  void prioritize_request(const Neighbor& neighbor, Direction direction,
                          TransmitRequest& request) const;
  Duration get_sample_interval(std::uint8_t load) const;
  PeriodicSchedule get_base_schedule() const;
  void record_answer(Neighbor& neighbor, Instant answered_at) const;
  std::uint8_t draw_data_channel();
  Backoff draw_backoff(const Neighbor& neighbor, TransmitStatus status, Instant now);
  void update_link(Neighbor& neighbor, const TransmitResult& result, Instant now);
  void start_transmit(TransmitRequest& request);

  Environment& environment_;
  Radio& radio_;
  NeighborTable& neighbors_;
  std::optional<NodeId> destination_;  // Of the outstanding request.
  Flow flow_{};
  FrameType frame_type_{};
  ListenSettings listen_settings_;
  bool is_callee_assumed_awake_ = false;
  std::uint8_t advertised_load_ = 0;
  std::size_t burst_frame_count_ = 0;
  Instant burst_started_at_{};
};

}  // namespace fieldmesh
