#pragma once

#include <deque>

#include "client/protocol.h"

namespace fieldmesh::daemon {

/// The events of this boot, in bounded memory. Beyond `capacity`, old events are compacted to the
/// last one of each kind, with all revocations merged.
class EventLog {
 public:
  static constexpr std::size_t kDefaultCapacity = 4096;

  explicit EventLog(client::BootId boot, std::size_t capacity = kDefaultCapacity)
      : boot_(boot), capacity_(capacity) {}

  void append_event(client::EventDetail detail, client::Timestamp time);

  /// Returns the event that follows `after`. If that one is not retained, returns a GapEvent, dated
  /// `now`, whose position precedes the next retained event.
  std::optional<client::Event> find_next_event(const client::EventPosition& after,
                                               client::Timestamp now) const;
  /// Returns 0 if no event has been compacted.
  std::uint64_t get_last_compacted_sequence() const {
    return compacted_.empty() ? 0 : compacted_.back().position.sequence;
  }
  /// Returns the ids of every RevocationEvent.
  std::vector<NodeId> list_revoked_ids() const;

 private:
  void compact_event(client::Event event);
  const client::Event& get_retained_event(std::uint64_t min_sequence) const;

  client::BootId boot_;
  std::size_t capacity_;
  std::uint64_t last_sequence_ = 0;
  std::vector<client::Event> compacted_;  // By ascending sequence.
  std::deque<client::Event> recent_;      // With consecutive sequences.
};

/// One subscriber's view of an EventLog. A gap has the sequence 0, and all retained events follow
/// it.
class EventReader {
 public:
  EventReader(const EventLog& log, client::EventPosition after) : log_(log), position_(after) {}

  /// Returns nullopt at the end of the log. `now` is the time of a GapEvent.
  std::optional<client::Event> read_event(client::Timestamp now);

 private:
  const EventLog& log_;
  client::EventPosition position_;
  /// The last gap covers every event that is missing before this sequence.
  std::uint64_t gap_end_sequence_ = 0;
};

}  // namespace fieldmesh::daemon
