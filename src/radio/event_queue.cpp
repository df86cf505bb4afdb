#include "radio/event_queue.h"

#include <bit>

namespace fieldmesh::radio {
namespace {

constexpr std::uint64_t get_bit(std::size_t index) { return std::uint64_t{1} << index; }

}  // namespace

void EventQueue::push_event(Event event) {
  if (event.time - last_time_ >= Duration{kSlotCount}) return distant_events_.push(event);

  if (free_entry_ == kNoEntry) {
    free_entry_ = static_cast<std::uint32_t>(entries_.size());
    entries_.emplace_back();
  }
  const std::uint32_t entry = std::exchange(free_entry_, entries_[free_entry_].next);
  const std::size_t slot = get_slot(event.time);
  std::uint32_t* link = &slots_[slot];
  while (*link != kNoEntry && entries_[*link].event < event) link = &entries_[*link].next;
  entries_[entry] = {event, std::exchange(*link, entry)};
  occupied_slots_[slot / kWordBits] |= get_bit(slot % kWordBits);
  occupied_words_ |= get_bit(slot / kWordBits);
  next_wheel_time_ = std::min(next_wheel_time_, event.time);
}

Event EventQueue::pop_event() {
  const std::size_t slot = get_slot(next_wheel_time_);
  const std::uint32_t entry = slots_[slot];
  if (entry == kNoEntry ||
      (!distant_events_.empty() && distant_events_.top() < entries_[entry].event)) {
    const Event event = distant_events_.top();
    distant_events_.pop();
    last_time_ = event.time;
    return event;
  }

  last_time_ = next_wheel_time_;
  slots_[slot] = std::exchange(entries_[entry].next, std::exchange(free_entry_, entry));
  if (slots_[slot] == kNoEntry) {
    occupied_slots_[slot / kWordBits] &= ~get_bit(slot % kWordBits);
    if (occupied_slots_[slot / kWordBits] == 0) occupied_words_ &= ~get_bit(slot / kWordBits);
    next_wheel_time_ =
        occupied_words_ == 0 ? kMaxTime : entries_[slots_[find_occupied_slot(slot)]].event.time;
  }
  return entries_[entry].event;
}

/// Searches circularly from `first_slot`. At least one slot is occupied.
std::size_t EventQueue::find_occupied_slot(std::size_t first_slot) const {
  const std::uint64_t later_slots =
      occupied_slots_[first_slot / kWordBits] >> first_slot % kWordBits;
  if (later_slots != 0) return first_slot + std::countr_zero(later_slots);
  const auto next_word = static_cast<int>(first_slot / kWordBits + 1);
  const std::size_t word =
      (next_word + std::countr_zero(std::rotr(occupied_words_, next_word))) % kWordBits;
  return word * kWordBits + std::countr_zero(occupied_slots_[word]);
}

}  // namespace fieldmesh::radio
