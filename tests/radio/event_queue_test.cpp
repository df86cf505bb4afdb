#include "radio/event_queue.h"

#include <gtest/gtest.h>

#include <set>

namespace fieldmesh::radio {
namespace {

TEST(EventQueueTest, OrdersSimultaneousEventsByOriginalIndex) {
  constexpr NodeIndex kEventCount = 100;
  EventQueue queue;
  for (NodeIndex index = 0; index < kEventCount; ++index) {
    queue.push_event({5us, to_event_kind(PhyTimer::kRequest), index * 37 % kEventCount, index});
  }
  for (NodeIndex index = 0; index < kEventCount; ++index) {
    ASSERT_EQ(queue.pop_event().original_index, index);
  }
  EXPECT_EQ(queue.get_next_time(), kMaxTime);
}

TEST(EventQueueTest, PopsInTheOrderOfASortedSet) {
  Random random(1);
  EventQueue queue;
  std::multiset<Event> expected;
  MediumTime now{};
  for (int step = 0; step < 300'000; ++step) {
    ASSERT_EQ(queue.get_next_time(), expected.empty() ? kMaxTime : expected.begin()->time);
    if (expected.empty() || random.draw_below(100) < 49) {
      const Duration delay{random.draw_below(1U << random.draw_below(15))};
      const NodeIndex node = random.draw_below(3);
      const Event event{now + delay, static_cast<EventKind>(random.draw_below(kEventKindCount)),
                        node, node};
      queue.push_event(event);
      expected.insert(event);
    } else {
      now = expected.begin()->time;
      ASSERT_EQ(queue.pop_event(), expected.extract(expected.begin()).value());
    }
  }
}

}  // namespace
}  // namespace fieldmesh::radio
