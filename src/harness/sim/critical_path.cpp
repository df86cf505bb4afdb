#include "harness/sim/critical_path.h"

#include <algorithm>

namespace fieldmesh::harness {
namespace {

using Type = TraceEvent::Type;

/// A cursor that moves back in time, and accounts for each interval that it passes.
class PathWalker {
 public:
  PathWalker(const Field& field, std::span<const NodeTrace> traces, NodeIndex node,
             ScenarioTime time)
      : field_(field), traces_(traces), path_{time, {{node}}} {}

  CriticalPath take_path() { return std::move(path_); }

  /// Moves to `event` of the present node, unless it is null. Returns it.
  const TraceEvent* move_to_event(const TraceEvent* event, Activity idle_activity,
                                  Precedence precedence = Precedence::kRadio) {
    if (event != nullptr) move_to_time(event->time, idle_activity, precedence);
    return event;
  }
  template <typename... Predicate>
  const TraceEvent* find_event(Type type, Predicate... is_match) const {
    return traces_[path_.stops.back().node].find_event(type, path_.start_time, is_match...);
  }

  /// Follows the nodes that relayed the subject of `event`, each from its own event of that type.
  void follow_flood(const TraceEvent* event) {
    while (event != nullptr && cross_link(*event))
      event = move_to_event(find_event(event->type), Activity::kHoldTimer);
  }

  /// Follows the packet that has just arrived back to its origin. Returns false if its trace ends.
  bool follow_packet() {
    const TraceEvent* event = find_event(Type::kPacketReceived);
    while (event != nullptr) {
      event = follow_packet_link(*event);
      if (event == nullptr || event->subject == get_node_id()) break;
      event = find_packet_event(Type::kPacketReceived, *event);
    }
    return event != nullptr;
  }

  /// Follows the entry of `controller` from batch to batch, or else the segment that confirmed.
  void follow_confirmation(NodeId controller) {
    const auto has_entry = [controller](const TraceEvent& event) {
      return std::ranges::count(event.confirming_ids, controller) > 0;
    };
    const TraceEvent* event = find_event(Type::kPacketReceived);
    const bool is_batch = event != nullptr && has_entry(*event);
    if (!is_batch && !follow_packet()) return;
    while (get_node_id() != controller) {
      // A relay moves entries between its queued packets, so the packet's origin says nothing.
      if (!move_to_event(event, Activity::kHoldTimer, Precedence::kCpu) || !cross_link(*event) ||
          !move_to_event(find_event(Type::kPacketQueued, has_entry), Activity::kNextHop))
        return;
      event = find_event(Type::kPacketReceived, has_entry);
    }
    move_to_event(find_event(Type::kKeyAdopted),
                  is_batch ? Activity::kHoldTimer : Activity::kRepeat);
  }

  /// Follows the last summary from pump to pump, and on to the last confirmation that it reports.
  void follow_summary() {
    const TraceEvent* event = move_to_event(find_last_completion(), Activity::kOtherNodes);
    while (event != nullptr && event->subject != get_node_id()) {
      if (!follow_packet()) return;
      event = move_to_event(find_first_completion(event->subject), Activity::kHoldTimer);
    }
    move_to_event(find_event(Type::kStateConfirmed), Activity::kHoldTimer);
  }

 private:
  NodeId get_node_id() const { return field_.get_id(path_.stops.back().node); }

  void move_to_time(ScenarioTime time, Activity idle_activity, Precedence precedence) {
    CriticalPath::Stop& stop = path_.stops.back();
    traces_[stop.node].add_times(time, path_.start_time, precedence, idle_activity, stop.times);
    path_.start_time = std::min(time, path_.start_time);
  }

  /// Moves to the start of the frame that caused `event`, at its sender. Returns false without one.
  bool cross_link(const TraceEvent& event) {
    const auto sender = field_.find_index(event.cause.sender);
    if (!sender) return false;
    move_to_time(event.cause.frame_end, Activity::kHoldTimer, Precedence::kCpu);
    path_.stops.push_back({*sender});
    path_.stops.back().times[to_underlying(Activity::kSending)] =
        path_.start_time - event.cause.frame_start;
    path_.start_time = event.cause.frame_start;
    return true;
  }

  const TraceEvent* find_packet_event(Type type, const TraceEvent& packet) const {
    return find_event(type, [&packet](const TraceEvent& event) {
      return event.subject == packet.subject && event.serial == packet.serial;
    });
  }

  /// Moves over `reception` to the event in which its sender queued the packet, and returns that.
  const TraceEvent* follow_packet_link(const TraceEvent& reception) {
    move_to_event(&reception, Activity::kHoldTimer, Precedence::kCpu);
    if (!cross_link(reception)) return nullptr;
    return move_to_event(find_packet_event(Type::kPacketQueued, reception), Activity::kNextHop);
  }

  const TraceEvent* find_first_completion(NodeId pump) const {
    const std::vector<TraceEvent>& events = traces_[path_.stops.back().node].get_events();
    const auto first = std::ranges::find_if(events, [&](const TraceEvent& event) {
      return event.type == Type::kRotationCompleted && event.subject == pump;
    });
    return first != events.end() && first->time <= path_.start_time ? &*first : nullptr;
  }

  const TraceEvent* find_last_completion() const {
    return find_event(Type::kRotationCompleted, [this](const TraceEvent& event) {
      return find_first_completion(event.subject) == &event;
    });
  }

  const Field& field_;
  std::span<const NodeTrace> traces_;
  CriticalPath path_;
};

}  // namespace

CriticalPath PathFinder::find_event_path(NodeIndex node, const TraceEvent& event) const {
  PathWalker walker(field_, traces_, node, event.time);
  if (event.type == Type::kStateConfirmed) {
    walker.follow_confirmation(event.subject);
  } else if (event.type == Type::kOrderStored) {
    walker.follow_flood(walker.move_to_event(walker.find_event(Type::kOrderHeard), Activity::kOrder,
                                             Precedence::kCpu));
  } else {
    walker.follow_flood(&event);
  }
  return walker.take_path();
}

CriticalPath PathFinder::find_answer_path(NodeIndex pump, ScenarioTime answer_time) const {
  PathWalker walker(field_, traces_, pump, answer_time);
  walker.follow_summary();
  return walker.take_path();
}

}  // namespace fieldmesh::harness
