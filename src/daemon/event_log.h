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

}  // namespace fieldmesh::daemon
