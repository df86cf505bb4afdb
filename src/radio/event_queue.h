#pragma once

#include <queue>
#include <vector>

#include "radio/link_table.h"
#include "radio/local_clock.h"

namespace fieldmesh::radio {

/// Simultaneous events run in this order, so a frame that ends does not overlap one that starts,
/// and a timeout sees both.
enum class EventKind : std::uint8_t {
  kFrameEnd,
  kFrameStart,
  kVisitTimeout,
  kAppointment,
  kRequest
};
inline constexpr std::size_t kEventKindCount = 5;

struct Event {
  MediumTime time;
  EventKind kind;
  NodeIndex node;

  auto operator<=>(const Event&) const = default;
};

class EventQueue {
 public:
  void push_event(const Event& event) { events_.push(event); }
  /// Returns kMaxTime if the queue is empty.
  MediumTime get_next_time() const { return events_.empty() ? kMaxTime : events_.top().time; }
  Event pop_event() {
    const Event event = events_.top();
    events_.pop();
    return event;
  }

 private:
  std::priority_queue<Event, std::vector<Event>, std::greater<>> events_;
};

}  // namespace fieldmesh::radio
