// Sampled listening: the node's own sample schedule, the phases of its neighbours, and the timing
// of the wake-up strobes that reach them.
#pragma once

#include "core/link/transmit_scheduler.h"

namespace fieldmesh {

enum class BroadcastMode : std::uint8_t {
  kAwake,       // A short strobe, so that concurrent broadcasts use different channels.
  kUrgent,      // As kAwake, for a rotation's front, with less backoff outside a dense layout.
  kAll,         // In low power, the strobe lasts for a whole sample interval.
  kAllInPhase,  // As kAll, timed so that the frame's arrival reveals the sender's sample phase.
  kCongested,   // As kAllInPhase, with a strobe even if receivers are always on.
};

/// See ListenSettings::network_tag.
std::uint16_t get_network_tag(const RootPublicKey& root_key);

class DutyCycle {
 public:
  DutyCycle(Environment& environment, Radio& radio, const TransmitScheduler& scheduler);

  /// Set the start and the duration of the strobe in `request`.
  void aim_unicast(const Neighbor& neighbor, TransmitRequest& request);
  void aim_handshake(const Neighbor& neighbor, std::optional<Instant> sampled_at,
                     TransmitRequest& request);
  void aim_broadcast(BroadcastMode mode, TransmitRequest& request) const;
  void extend_strobe(TransmitRequest& request) const;
  /// Updates the neighbour's phase. Returns false if `result` says nothing about the link, because
  /// the neighbour was wrongly assumed to be awake.
  [[nodiscard]] bool record_result(Neighbor& neighbor, const TransmitResult& result);
  Duration get_sample_interval(std::uint8_t load) const;
  /// Follows a change of the congestion or the density.
  void update_sample_window();

  /// Refuses the flows in `refused`, and accepts the others in `scope`.
  void set_refused_flows(FlowMask scope, FlowMask refused);
  /// While set, only kControlFlow is accepted.
  void set_refuses_all_flows(bool refuses_all_flows);
  /// A busy relay samples more often, which its neighbours derive from the load that it reports.
  void set_load(LoadReport load);
  /// As set_load(), for the load in a beacon, which replaces all earlier reports.
  void set_advertised_load(LoadReport load);
  /// While set, the radio visits kAlternateControlChannel about 50 times a second.
  void set_visits_often(bool visits_often);
  void keep_awake(Duration duration);
  /// As keep_awake(), and the radio ignores wake strobes for `ignore_duration`.
  void join_wave(Duration duration, Duration ignore_duration);
  /// Until this instant, every neighbour with the new key is awake for a rotation's confirmations.
  void set_mesh_awake_until(Instant until) { mesh_awake_until_ = until; }
  Instant get_mesh_awake_until() const { return mesh_awake_until_; }
  bool is_mesh_awake(Instant now) const { return now < mesh_awake_until_; }
  /// The strobes of a beacon occupy the channel for longer than a front of a rotation takes to
  /// pass.
  void defer_beacons(Instant until) { beacons_deferred_until_ = until; }
  Instant get_earliest_beacon_time() const { return beacons_deferred_until_; }
  /// Counts an authenticated unicast frame. A full burst means a backlog, so both ends assume that
  /// the receiver stays on for the next burst.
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
  /// `sampled_at` is exact, as the start of an authentic broadcast to BroadcastMode::kAllInPhase
  /// is.
  void record_phase(Neighbor& neighbor, Instant sampled_at) const;

 private:
  void update_refused_flows();
  /// True if two samples differ by no more than the drift and what the retries search.
  bool is_same_phase(Instant first, Instant second) const;
  /// If a beacon has contradicted the phase of the last answer, one attempt in four uses the
  /// latter.
  std::optional<Instant> choose_phase(const Neighbor& neighbor) const;
  /// Strobes around the neighbour's next sample if its phase is known.
  void aim_at_sample(const DriftEstimator& drift, std::optional<Instant> sampled_at,
                     Duration interval, unsigned failure_count, TransmitRequest& request) const;
  int get_sample_multiplier(std::uint8_t load) const;
  bool draw_gapless() const;
  Duration choose_sample_window() const;
  /// Covers `phase` with preambles, for a receiver that takes energy samples.
  void aim_preamble(const DriftEstimator::Prediction& phase, Duration interval,
                    TransmitRequest& request) const;
  PeriodicSchedule get_base_schedule() const;
  void record_report(Neighbor& neighbor, const ReceiverReport& report) const;

  Environment& environment_;
  Radio& radio_;
  const TransmitScheduler& scheduler_;
  ListenSettings listen_settings_;
  bool is_receiver_assumed_awake_ = false;
  /// The highest loads reported since the latest beacon, and in the interval before it.
  std::uint8_t peak_load_ = 0;
  std::uint8_t previous_peak_load_ = 0;
  std::size_t burst_frame_count_ = 0;
  Instant burst_started_at_{};
  Instant beacons_deferred_until_{};
  FlowMask full_flows_ = 0;
  bool refuses_all_flows_ = false;
  Instant mesh_awake_until_{};
};

}  // namespace fieldmesh
