// Medium access: chooses the radio parameters of each transmission. Only short calls and
// announcements contend on the control channel; frames travel on one of the 15 others.
#pragma once

#include <utility>

#include "core/environment.h"
#include "core/link/clock_sample.h"
#include "core/link/neighbor_table.h"
#include "core/link/schedule_clock.h"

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

enum class Audience : std::uint8_t {
  kAwake,       // Announced briefly, so that concurrent broadcasts use different channels.
  kAll,         // In low power, the frame is announced for a whole sample interval.
  kAllInPhase,  // The same, timed so that the frame's arrival reveals the sender's sample phase.
};

struct BeaconPlan {
  Instant start{};
  Duration announcement{};
  ClockSample clock{};
};

class Transmitter {
 public:
  Transmitter(Environment& environment, Radio& radio, NeighborTable& neighbors);

  bool is_idle() const { return !destination_; }
  void send_unicast(const Neighbor& neighbor, const Burst& frames, TrafficClass traffic_class);
  void send_unicast(const Neighbor& neighbor, const FrameBuffer& frame);
  /// Aims at `sampled_at`, even for a pump, so that the frame's arrival is a reference for phases.
  void send_handshake(const Neighbor& neighbor, const FrameBuffer& frame,
                      std::optional<Instant> sampled_at);
  void send_broadcast(const FrameBuffer& frame, Audience audience);
  void cancel_transmit();
  /// Updates the link's estimate and state, and returns its neighbour, if any.
  Neighbor* complete_transmit(const TransmitResult& result);

  void set_accepts_bulk(bool accepts_bulk);
  void keep_awake(Duration duration);
  /// Counts an authenticated unicast frame. A full burst means a backlog, so both ends assume that
  /// the receiver stays on for one more sample interval.
  void record_reception(Instant received_at);

  /// Returns the microseconds from a frame that is aimed at `peer_sampled_at` to an own sample.
  std::uint16_t encode_own_phase(std::optional<Instant> peer_sampled_at) const;
  std::optional<Instant> decode_phase(std::uint16_t offset_us, Instant received_at) const;
  /// `received_at` is that of an authentic broadcast to Audience::kAllInPhase.
  static void record_phase(Neighbor& neighbor, Instant received_at);

  // The synchronized schedule.
  /// Opens the hybrid's common window, because the radio holds only one periodic schedule.
  Instant run_timers(Instant now);
  const ScheduleClock& get_schedule() const { return schedule_; }
  /// Returns the earliest instant at which a call can start in a window of `origin`.
  Instant get_window_time(Instant origin, std::uint8_t load = 0) const;
  /// A frame that is built before this instant would only occupy the radio until the next window.
  Instant get_preparation_time(const Neighbor& neighbor) const;
  Instant get_beacon_preparation_time() const;
  BeaconPlan plan_beacon(std::uint8_t load);
  void send_beacon(const FrameBuffer& frame, const BeaconPlan& plan);
  void send_wake_frame(const FrameBuffer& frame);
  /// Records that the neighbours overheard an exchange of this node that began at `call_at`.
  void extend_window(Instant call_at);
  /// Returns the origin of a beacon's clock, unless its sender listens when this node does.
  std::optional<Instant> get_foreign_origin(Duration reading, Instant received_at) const;
  /// Applies an authentic beacon. Returns true if this node has left its previous windows.
  bool synchronize_schedule(Neighbor& sender, const ClockSample& clock, Instant received_at);

 private:
  Instant get_window_time(const Neighbor& neighbor, std::optional<Instant> origin) const;
  bool is_assumed_awake(const Neighbor& neighbor) const;
  void aim_at_window(Instant window_time, TransmitRequest& request) const;
  void send_scheduled(const Neighbor& neighbor, TransmitRequest& request);
  void send_scheduled_handshake(const Neighbor& neighbor, std::optional<Instant> origin,
                                TransmitRequest& request);
  PeriodicSchedule get_samples(NodeId id, Instant origin, std::uint8_t load) const;
  void apply_schedule();
  void aim_at_derived_sample(const Neighbor& neighbor, std::optional<Instant> origin,
                             TransmitRequest& request) const;
  bool should_announce_beacon();
  /// Calls around the neighbour's next sample if its phase is known.
  void aim_at_sample(std::optional<Instant> sampled_at, unsigned failure_count,
                     TransmitRequest& request) const;
  TransmitRequest build_request(const Neighbor& neighbor, std::span<const FrameBuffer> frames);
  std::uint8_t draw_data_channel();
  void update_congestion(const Neighbor& neighbor, const TransmitResult& result);
  void start_transmit(const TransmitRequest& request);

  Environment& environment_;
  Radio& radio_;
  NeighborTable& neighbors_;
  ScheduleClock schedule_{environment_};
  Instant window_extended_until_{};
  /// The last three, because a neighbour may have missed two beacons.
  std::array<std::uint8_t, 3> advertised_loads_{};
  bool needs_announcement_ = false;
  std::optional<NodeId> destination_;  // Of the outstanding request.
  ListenSettings listen_settings_;
  NodeId last_failed_id_{};
  bool is_callee_assumed_awake_ = false;
  std::size_t burst_frame_count_ = 0;
  Instant burst_started_at_{};
};

}  // namespace fieldmesh
