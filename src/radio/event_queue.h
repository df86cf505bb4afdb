#pragma once

#include <array>
#include <queue>
#include <vector>

#include "core/platform/phy.h"
#include "radio/link_table.h"
#include "radio/local_clock.h"

namespace fieldmesh::radio {

/// Simultaneous events run in this order, so a frame that ends does not overlap one that starts,
/// and a timeout sees both.
enum class EventKind : std::uint8_t { kFrameEnd, kFrameStart, kInterference, kFirstTimer };
inline constexpr std::size_t kEventKindCount =
    to_underlying(EventKind::kFirstTimer) + kPhyTimerCount;

constexpr EventKind to_event_kind(PhyTimer timer) {
  return static_cast<EventKind>(to_underlying(EventKind::kFirstTimer) + to_underlying(timer));
}
constexpr PhyTimer to_phy_timer(EventKind kind) {
  return static_cast<PhyTimer>(to_underlying(kind) - to_underlying(EventKind::kFirstTimer));
}

struct Event {
  MediumTime time;
  EventKind kind;
  /// Breaks ties in the same way however a field is divided; see LinkTable::get_original_index().
  NodeIndex original_index;
  NodeIndex node;

  auto operator<=>(const Event&) const = default;
};

struct EventHint {
  EventKind kind;
  NodeIndex node;
};

/// A timing wheel with one slot per microsecond, and a heap for the few events beyond its span.
/// Those move to the wheel as it turns, so that predict_events() sees them.
class EventQueue {
 public:
  /// event.time is not before the time of the last popped event.
  void push_event(Event event);
  /// Returns kMaxTime if the queue is empty.
  MediumTime get_next_time() const { return std::min(next_wheel_time_, next_distant_time_); }
  Event pop_event();
  /// For prefetching: the earliest events in the wheel, padded with events of node 0.
  std::array<EventHint, 3> predict_events() const;

 private:
  /// A larger wheel would leave the cache during one turn.
  using Word = std::uint32_t;
  static constexpr std::size_t kWordBits = 32;
  static constexpr std::size_t kSlotCount = kWordBits * kWordBits;

  static constexpr std::uint32_t kNoEntry = 0;

  /// A slot is a list of entries in ascending order of key, which packs the kind and the original
  /// index.
  struct Entry {
    std::uint32_t key = 0;
    NodeIndex node = 0;
    std::uint32_t next = kNoEntry;
  };

  static std::size_t get_slot(MediumTime time) { return time.count() % kSlotCount; }
  static Word get_bit(std::size_t index) { return Word{1} << index; }
  void turn_wheel(MediumTime time);
  std::uint32_t allocate_entry();
  Event get_wheel_event(const Entry& entry) const;
  std::size_t find_occupied_slot(std::size_t first_slot) const;

  MediumTime last_time_{};
  MediumTime next_wheel_time_ = kMaxTime;
  MediumTime next_distant_time_ = kMaxTime;
  std::priority_queue<Event, std::vector<Event>, std::greater<>> distant_events_;
  Word occupied_words_ = 0;
  std::array<Word, kWordBits> occupied_slots_{};
  /// The most recently freed entry is reused first, so the wheel stays in the cache.
  std::uint32_t first_free_entry_ = kNoEntry;
  std::vector<Entry> entries_{Entry{}};
  std::array<std::uint32_t, kSlotCount> first_entries_{};
};

}  // namespace fieldmesh::radio
