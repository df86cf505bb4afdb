// Decides which layer sends next, how hard its frames contend, and how long a link waits after a
// failure. It alone measures the occupancy of the control channel and the density of neighbours.
// See docs/links.md#scheduling.
#pragma once

#include "core/environment.h"
#include "core/link/channel_meter.h"
#include "core/link/density_meter.h"
#include "core/link/neighbor_table.h"

namespace fieldmesh {

/// In order of priority.
enum class TrafficClass : std::uint8_t {
  kKey,      // Orders, keys, and every frame on a link that waits for them.
  kControl,  // Handshakes, statuses and routing.
  /// Control requests that can wait. They are spaced so that a whole neighbourhood's fit the
  /// channel, which also keeps them from starving data.
  kBackground,
  kData,
};

/// What a node may send. Each level includes those before it.
enum class Readiness : std::uint8_t {
  kBooted,
  kReconciled,  // The neighbours have had time to report a newer state.
};

/// A layer that has frames to send. Frames are built when the radio is free and never queued, so
/// none waits under a key that has since been superseded.
class FrameSource {
 public:
  virtual Instant get_transmit_deadline() const = 0;
  /// Called at or after the deadline while the radio is idle. Starts at most one transmission.
  virtual void transmit_next(Instant now) = 0;
  /// These two methods serve the source's frames of TrafficClass::kBackground.
  virtual bool has_background_frame() const { return false; }
  virtual void transmit_background_frame(Instant /*now*/) {}
  /// `neighbor` is null for a broadcast, and if the destination has been removed.
  virtual void handle_transmit_result(Neighbor* neighbor, const TransmitResult& result) = 0;

 protected:
  ~FrameSource() = default;
};

class TransmitScheduler {
 public:
  explicit TransmitScheduler(Environment& environment) : environment_(environment) {}

  // ---- Which source sends ----

  /// Sources are added in order of class. Those of kKey have priority in that order, and those of
  /// another class take turns.
  void add_source(FrameSource& source, TrafficClass traffic_class,
                  Readiness required = Readiness::kBooted);
  /// Gives the radio, if it is idle, to a source that is due. Returns when to call again.
  Instant start_next_transmission(Readiness readiness);
  /// Makes `source` the receiver of the next result, for a transmission that it starts unasked.
  void select_source(FrameSource& source) { active_source_ = &source; }
  FrameSource& get_active_source() const { return *active_source_; }
  bool is_idle() const { return !is_transmitting_; }
  void record_start() { is_transmitting_ = true; }
  void record_result(const TransmitResult& result);

  // ---- Contention and backoff ----

  /// Sets the backoff windows and the attempt count of a unicast to `neighbor`.
  void set_contention(const Neighbor& neighbor, TrafficClass traffic_class,
                      TransmitRequest& request) const;
  /// Limits the doubling of any request's backoff window, once that window is final.
  void limit_backoff(TransmitRequest& request, bool is_mesh_awake) const;
  /// For the link's backoff after `status`. `wake_interval` is zero if the neighbour listens.
  Duration draw_backoff_unit(TrafficClass traffic_class, TransmitStatus status,
                             Duration wake_interval) const;

  // ---- Spacing ----

  /// `reported_density` is the get_reported_density() of the beacon's `source`.
  void record_beacon(NodeId source, std::uint8_t reported_density, bool is_authentic,
                     const ReceivedFrame& received);
  std::uint8_t get_reported_density() const;
  /// What the node adds to its beacon interval. The strobes of 100 nodes at the normal rate would
  /// leave no room for others.
  Duration get_beacon_delay() const;
  /// Decides whether this node is among the few of a dense layout that answer a broadcast: about
  /// `weight` times 4. Elsewhere every node does.
  [[nodiscard]] bool draw_response(std::uint8_t sender_density, unsigned weight) const;
  /// How long queues hold a frame back on a congested channel; zero on a quiet one.
  Duration get_queueing_delay() const { return channel_.get_delay(); }
  /// True if hardly any recent access has found the control channel busy.
  bool is_channel_clear() const { return channel_.is_clear(); }
  /// True if most failures are collisions, so that a repair would only cause more of them.
  bool is_congested() const { return channel_.is_congested(); }
  /// True if the congestion has lasted, so that the neighbours measure it too.
  bool is_saturated() const { return channel_.is_saturated(); }
  /// True if far more nodes are in range than the neighbour table holds.
  bool is_dense() const { return density_.is_dense(); }
  /// True if the beacons or prompt retries of the nodes in range would fill the channel.
  bool is_very_dense() const { return density_.get_level() >= DensityMeter::kVeryDenseLevel; }

 private:
  static constexpr std::size_t kMaxSourceCount = 16;

  struct Entry {
    FrameSource* source = nullptr;
    Readiness required{};
  };

  /// Returns the next source of the class that is due, or else null after lowering `earliest`.
  FrameSource* choose_source(TrafficClass traffic_class, Readiness readiness, Instant now,
                             Instant& earliest);
  Duration draw_background_interval() const;

  Environment& environment_;
  bool is_transmitting_ = false;
  FrameSource* active_source_ = nullptr;
  Instant background_at_{};
  /// For each class, the index after that of the source which sent last.
  std::array<std::uint8_t, 4> next_indexes_{};
  /// For each class, a bit for each of its entries.
  std::array<std::uint32_t, 4> class_masks_{};
  ChannelMeter channel_;
  DensityMeter density_;
  StaticVector<Entry, kMaxSourceCount> entries_;
};

}  // namespace fieldmesh
