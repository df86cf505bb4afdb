#include "radio/event_queue.h"

#include <bit>

namespace fieldmesh::radio {
namespace {

constexpr unsigned kNodeBitCount = 29;

}  // namespace

void EventQueue::push_event(Event event) {
  if (event.time - last_time_ >= Duration{kSlotCount}) {
    next_distant_time_ = std::min(next_distant_time_, event.time);
    return distant_events_.push(event);
  }

  const std::size_t slot = get_slot(event.time);
  const std::uint32_t key =
      static_cast<std::uint32_t>(event.kind) << kNodeBitCount | event.original_index;
  const std::uint32_t entry = allocate_entry();
  std::uint32_t* link = &first_entries_[slot];
  while (*link != kNoEntry && entries_[*link].key < key) link = &entries_[*link].next;
  entries_[entry] = {key, event.node, std::exchange(*link, entry)};
  occupied_slots_[slot / kWordBits] |= get_bit(slot % kWordBits);
  occupied_words_ |= get_bit(slot / kWordBits);
  next_wheel_time_ = std::min(next_wheel_time_, event.time);
}

void EventQueue::turn_wheel(MediumTime time) {
  last_time_ = time;
  while (next_distant_time_ - time < Duration{kSlotCount}) {
    push_event(distant_events_.top());
    distant_events_.pop();
    next_distant_time_ = distant_events_.empty() ? kMaxTime : distant_events_.top().time;
  }
}

Event EventQueue::pop_event() {
  turn_wheel(get_next_time());
  const std::size_t slot = get_slot(next_wheel_time_);
  const std::uint32_t entry = first_entries_[slot];
  const Event event = get_wheel_event(entries_[entry]);
  first_entries_[slot] = entries_[entry].next;
  entries_[entry].next = std::exchange(first_free_entry_, entry);
  if (first_entries_[slot] == kNoEntry) {
    occupied_slots_[slot / kWordBits] &= ~get_bit(slot % kWordBits);
    if (occupied_slots_[slot / kWordBits] == 0) occupied_words_ &= ~get_bit(slot / kWordBits);
    next_wheel_time_ = occupied_words_ == 0
                           ? kMaxTime
                           : event.time + Duration{(find_occupied_slot(slot) - slot) % kSlotCount};
  }
  return event;
}

std::array<EventHint, 3> EventQueue::predict_events() const {
  std::array<EventHint, 3> events{};
  if (occupied_words_ == 0) return events;
  std::size_t slot = get_slot(next_wheel_time_);
  std::uint32_t entry = first_entries_[slot];
  for (EventHint& event : events) {
    if (entry == kNoEntry) {
      slot = find_occupied_slot((slot + 1) % kSlotCount);
      entry = first_entries_[slot];
    }
    event = {static_cast<EventKind>(entries_[entry].key >> kNodeBitCount), entries_[entry].node};
    entry = entries_[entry].next;
  }
  return events;
}

std::uint32_t EventQueue::allocate_entry() {
  if (first_free_entry_ != kNoEntry) {
    return std::exchange(first_free_entry_, entries_[first_free_entry_].next);
  }
  entries_.emplace_back();
  return static_cast<std::uint32_t>(entries_.size() - 1);
}

Event EventQueue::get_wheel_event(const Entry& entry) const {
  return {next_wheel_time_, static_cast<EventKind>(entry.key >> kNodeBitCount),
          entry.key % (1U << kNodeBitCount), entry.node};
}

/// Searches circularly from `first_slot`. At least one slot is occupied.
std::size_t EventQueue::find_occupied_slot(std::size_t first_slot) const {
  const Word later_slots = occupied_slots_[first_slot / kWordBits] >> first_slot % kWordBits;
  if (later_slots != 0) return first_slot + std::countr_zero(later_slots);
  const auto next_word = static_cast<int>(first_slot / kWordBits + 1);
  const std::size_t word =
      (next_word + std::countr_zero(std::rotr(occupied_words_, next_word))) % kWordBits;
  return word * kWordBits + std::countr_zero(occupied_slots_[word]);
}

}  // namespace fieldmesh::radio
