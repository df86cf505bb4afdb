#include "daemon/event_log.h"

namespace fieldmesh::daemon {

using client::Event;
using client::GapEvent;
using client::RevocationEvent;

void EventLog::append_event(client::EventDetail detail, client::Timestamp time) {
  recent_.push_back({{boot_, ++last_sequence_}, time, std::move(detail)});
  if (recent_.size() <= capacity_) return;
  compact_event(std::move(recent_.front()));
  recent_.pop_front();
}

void EventLog::compact_event(Event event) {
  const auto previous = std::find_if(
      compacted_.rbegin(), compacted_.rend(),
      [&](const Event& other) { return other.detail.index() == event.detail.index(); });
  if (previous != compacted_.rend()) {
    if (auto* revocation = std::get_if<RevocationEvent>(&event.detail)) {
      const auto& earlier_ids = std::get<RevocationEvent>(previous->detail).revoked;
      if (earlier_ids.size() + revocation->revoked.size() > client::kMaxRevokedIdsPerLine) {
        compacted_.push_back(std::move(event));
        return;
      }
      revocation->revoked.insert(revocation->revoked.begin(), earlier_ids.begin(),
                                 earlier_ids.end());
    }
    compacted_.erase(std::prev(previous.base()));
  }
  compacted_.push_back(std::move(event));
}

std::optional<Event> EventLog::find_next_event(const client::EventPosition& after,
                                               client::Timestamp now) const {
  if (after.boot.value_or(boot_) != boot_ || after.sequence > last_sequence_) {
    return Event{{boot_, 0}, now, GapEvent{}};
  }
  if (after.sequence == last_sequence_) return std::nullopt;
  const Event& event = get_retained_event(after.sequence + 1);
  if (event.position.sequence == after.sequence + 1) return event;
  return Event{{boot_, event.position.sequence - 1}, now, GapEvent{}};
}

std::vector<NodeId> EventLog::list_revoked_ids() const {
  std::vector<NodeId> ids;
  const auto append_ids = [&ids](const Event& event) {
    if (const auto* revocation = std::get_if<RevocationEvent>(&event.detail)) {
      ids.insert(ids.end(), revocation->revoked.begin(), revocation->revoked.end());
    }
  };
  std::for_each(compacted_.begin(), compacted_.end(), append_ids);
  std::for_each(recent_.begin(), recent_.end(), append_ids);
  return ids;
}

const Event& EventLog::get_retained_event(std::uint64_t min_sequence) const {
  for (const Event& event : compacted_) {
    if (event.position.sequence >= min_sequence) return event;
  }
  return recent_[min_sequence - recent_.front().position.sequence];
}

std::optional<Event> EventReader::read_event(client::Timestamp now) {
  std::optional<Event> event = log_.find_next_event(position_, now);
  if (event && std::holds_alternative<GapEvent>(event->detail)) {
    if (event->position.sequence < gap_end_sequence_) {
      event = log_.find_next_event(event->position, now);
    } else {
      event->position.sequence = 0;
      gap_end_sequence_ = log_.get_last_compacted_sequence();
    }
  }
  if (event) position_ = event->position;
  return event;
}

}  // namespace fieldmesh::daemon
