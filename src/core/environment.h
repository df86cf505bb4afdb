// What every mesh layer shares: the platform, the node's identity, jitter and drop counters.
#pragma once

#include <random>

#include "core/identity/identity.h"
#include "core/mesh_settings.h"
#include "core/observer.h"
#include "core/platform/platform.h"
#include "core/wire/codec.h"

namespace fieldmesh {

class Environment {
 public:
  Environment(const Platform& platform, const Identity& node_identity,
              const MeshSettings& mesh_settings, Observer& node_observer)
      : crypto(platform.crypto),
        entropy(platform.entropy),
        observer(node_observer),
        identity(node_identity),
        own_id(node_identity.get_id()),
        settings(mesh_settings),
        clock_(platform.clock),
        generator_(Reader(entropy.generate_array<Bytes<4>>()).read_u32()) {}

  Instant get_time() const { return clock_.get_time(); }

  /// Uniform in [0, count). Not for secrets.
  std::uint32_t draw_index(std::size_t count) {
    return static_cast<std::uint32_t>(generator_() % count);
  }
  /// Uniform in [minimum, maximum].
  Duration draw_delay(Duration minimum, Duration maximum) {
    return minimum +
           Duration{draw_index(static_cast<std::size_t>((maximum - minimum).count() + 1))};
  }

  bool is_low_power() const { return settings.power_mode == PowerMode::kLow; }
  /// What timers allow for reaching a sleeping neighbour: one long sample, or two energy samples.
  Duration get_wake_time() const {
    return is_low_power()
               ? std::min(kWakeTimeStrobePeriods * settings.profile.get_max_strobe_period(),
                          kMaxSampleInterval)
               : Duration{};
  }
  /// How often a controller's receiver wakes; zero if receivers are always on.
  Duration get_sample_interval() const {
    return get_wake_time() / (settings.profile.has_energy_samples() ? 2 : 1);
  }
  /// How often a radio visits kAlternateControlChannel without interference.
  Duration get_visit_interval() const {
    return is_low_power() ? kMaxVisitInterval - kMaxVisitInterval % get_sample_interval()
                          : kMaxVisitInterval;
  }
  /// The time that one frame needs to cross a contended link to a listening neighbour.
  Duration get_contention_time() const {
    return (4 + contender_count_ / 2) * settings.profile.get_airtime(kMaxAirFrameBytes);
  }
  /// From the TransmitScheduler.
  void set_contender_count(int count) { contender_count_ = count; }
  /// The contention time to any neighbour. Short timers are multiples of it.
  Duration get_hop_time() const { return get_contention_time() + get_wake_time(); }
  /// Allows for a neighbour whose CPU is busy with two public-key operations.
  Duration get_reply_timeout() const { return 100ms + 4 * get_hop_time(); }

  void count_drop(DropReason reason) { ++drop_counts_[to_underlying(reason)]; }
  const DropCounts& get_drop_counts() const { return drop_counts_; }

  Crypto& crypto;
  Entropy& entropy;
  Observer& observer;
  const Identity& identity;
  const NodeId own_id;
  const MeshSettings settings;

 private:
  Clock& clock_;
  std::minstd_rand generator_;
  int contender_count_ = 0;
  DropCounts drop_counts_{};
};

}  // namespace fieldmesh
