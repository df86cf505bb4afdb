// What one node's CPU and radio do during a rotation, and the events that link it to other nodes.
#pragma once

#include <array>
#include <string_view>
#include <vector>

#include "core/platform/radio.h"
#include "harness/scenario_time.h"

namespace fieldmesh::harness {

/// docs/reports.md defines each. A trace records those up to kIdle, and its reader replaces kIdle
/// by one of the later ones.
enum class Activity : std::uint8_t {
  kComputing,
  kFlash,
  kSending,
  kChannelAccess,
  kNeighborSample,
  kNeighborReply,
  kIdle,
  kAsleep = kIdle,
  kOrder,
  kKey,
  kHoldTimer,
  kNextHop,
  kRepeat,
  kOtherNodes,
};
inline constexpr std::array<std::string_view, 13> kActivityNames{
    "computing",  "flash", "sending", "channel_access", "neighbor_sample", "neighbor_reply",
    "asleep",     "order", "key",     "hold_timer",     "next_hop",        "repeat",
    "other_nodes"};

/// Indexed by Activity.
using ActivityTimes = std::array<Duration, kActivityNames.size()>;

/// Which of the two a time counts for while both are busy.
enum class Precedence : std::uint8_t { kCpu, kRadio };

struct TraceEvent {
  enum class Type : std::uint8_t {
    kWoken,
    kOrderHeard,
    kOrderStored,
    kKeyAdopted,
    kPacketQueued,
    kPacketReceived,
    kStateConfirmed,
    kRotationCompleted,
  };

  /// The frame whose handler raised an event.
  struct Cause {
    /// kNoNode if a timer or a call raised it.
    NodeId sender = kNoNode;
    ScenarioTime frame_start{};
    ScenarioTime frame_end{};
  };

  Type type{};
  /// Of a packet.
  std::uint8_t serial = 0;
  /// A packet's origin, the confirming controller, or the pump that has completed the rotation.
  NodeId subject = kNoNode;
  ScenarioTime time{};
  Cause cause;
  /// The controllers in a batch of confirmations.
  std::vector<NodeId> confirming_ids;
};

class NodeTrace {
 public:
  static constexpr Duration kMaxDuration = 60s;

  /// States and keys below `min_epoch` belong to an earlier rotation.
  NodeTrace(ScenarioTime start_time, Epoch min_epoch)
      : start_time_(start_time), min_epoch_(min_epoch) {}

  // ---- Recording. The times of each method must not decrease. ----

  void record_cpu_work(ScenarioTime time, Duration cost, Activity activity);
  void record_request(ScenarioTime time, const TransmitRequest& request);
  void record_transmission(ScenarioTime time, Duration airtime);
  void record_request_end(ScenarioTime time);
  /// Applies to the events up to the next call.
  void set_cause(const TraceEvent::Cause& cause) { cause_ = cause; }
  void record_event(TraceEvent event);
  /// Ignores all but the first event of `type`.
  void record_first_event(TraceEvent::Type type, ScenarioTime time);
  bool is_current(Epoch epoch) const { return epoch >= min_epoch_; }

  // ---- Reading ----

  /// Adds the interval from `from` to `to` to `times`, with its idle time as `idle_activity`.
  void add_times(ScenarioTime from, ScenarioTime to, Precedence precedence, Activity idle_activity,
                 ActivityTimes& times) const;
  const std::vector<TraceEvent>& get_events() const { return events_; }
  /// Returns the latest event of `type` up to `time` that `is_match` accepts, or null.
  template <typename Predicate>
  const TraceEvent* find_event(TraceEvent::Type type, ScenarioTime time, Predicate is_match) const {
    for (auto event = events_.rbegin(); event != events_.rend(); ++event) {
      if (event->type == type && event->time <= time && is_match(*event)) return &*event;
    }
    return nullptr;
  }
  const TraceEvent* find_event(TraceEvent::Type type, ScenarioTime time = kMaxTime) const {
    return find_event(type, time, [](const TraceEvent&) { return true; });
  }

 private:
  /// Starts where the previous one ends. A node has thousands, so it takes 4 bytes.
  struct Span {
    std::uint32_t end_us : 28;
    std::uint32_t activity : 4;
  };
  using Track = std::vector<Span>;

  void extend_track(Track& track, ScenarioTime end_time, Activity activity) const;

  ScenarioTime start_time_;
  Epoch min_epoch_;
  Track cpu_track_;
  Track radio_track_;
  /// What the radio does from the end of its track on, and between the frames of its request.
  Activity radio_activity_ = Activity::kIdle;
  Activity gap_activity_ = Activity::kIdle;
  TraceEvent::Cause cause_;
  std::vector<TraceEvent> events_;
};

}  // namespace fieldmesh::harness
