#include "core/link/neighbor_table.h"

#include <utility>

namespace fieldmesh {
namespace {

constexpr unsigned kMaxWorkingFailureCount = 3;

}  // namespace

Neighbor* NeighborTable::find_neighbor(NodeId id) {
  const auto* position = std::find(ids_.begin(), ids_.end(), id);
  return id == kNoNode || position == ids_.end() ? nullptr : &neighbors_[position - ids_.begin()];
}

Neighbor* NeighborTable::find_session(NodeId id) {
  Neighbor* neighbor = find_neighbor(id);
  return neighbor != nullptr && neighbor->has_session() ? neighbor : nullptr;
}

Neighbor* NeighborTable::find_alive(std::optional<ShortId> id) {
  if (!id) return nullptr;
  for (const NeighborIndex index : sessions_) {
    if (get_short_id(ids_[index]) == id && neighbors_[index].is_alive()) return &neighbors_[index];
  }
  return nullptr;
}

NeighborFilter NeighborTable::build_filter(NeighborSet members) const {
  NeighborFilter filter;
  for (const NeighborIndex index : members) {
    const Neighbor& neighbor = neighbors_[index];
    if (neighbor.is_alive()) filter.insert(neighbor.id);
  }
  return filter;
}

NeighborSet NeighborTable::find_matching(const NeighborFilter& filter) const {
  NeighborSet matching;
  for (const NeighborIndex index : sessions_) {
    if (filter.contains(ids_[index]) && neighbors_[index].is_alive()) matching.insert(index);
  }
  return matching;
}

NeighborSet NeighborTable::find_common(const Neighbor& neighbor) const {
  NeighborSet common = find_matching(neighbor.live_neighbors);
  if (neighbor.live_neighbors.estimate_size() > 0) return common;
  for (const NeighborIndex index : sessions_) {
    if (neighbors_[index].is_alive() && neighbors_[index].live_neighbors.contains(neighbor.id))
      common.insert(index);
  }
  return common;
}

std::size_t NeighborTable::count_working() const {
  std::size_t count = 0;
  for (const NeighborIndex index : sessions_) {
    const Neighbor& neighbor = neighbors_[index];
    if (neighbor.is_alive() && neighbor.quality.get_failure_count() <= kMaxWorkingFailureCount)
      ++count;
  }
  return count;
}

Neighbor& NeighborTable::find_replaceable() {
  return *std::ranges::min_element(neighbors_, {}, [](const Neighbor& neighbor) {
    return std::pair(neighbor.has_session(), neighbor.used_at);
  });
}

Neighbor& NeighborTable::add_neighbor(NodeId id, Instant now) {
  Neighbor& neighbor = find_replaceable();
  const auto index = static_cast<NeighborIndex>(&neighbor - neighbors_.data());
  ids_[index] = id;
  return neighbor = Neighbor{.id = id, .index = index, .used_at = now};
}

void NeighborTable::remove_neighbor(Neighbor& neighbor) {
  set_state(neighbor, LinkState::kUnauthenticated);
  ids_[neighbor.index] = kNoNode;
  // Unused indexes are taken first, because the reuse of this one removes its reverse paths.
  neighbor = Neighbor{.index = neighbor.index, .used_at = neighbor.used_at};
}

bool NeighborTable::can_evict(Instant now, Duration min_idle_time) const {
  const Neighbor& candidate = neighbors_[find_eviction_candidate(sessions_)];
  return !candidate.is_alive() || now - std::max(candidate.used_at, evicted_at_) >= min_idle_time;
}

void NeighborTable::start_session(Neighbor& neighbor, const LinkSession& session,
                                  std::int8_t snr_db, Instant now) {
  // A new session may mean that the neighbour restarted, which voids its adverts.
  set_state(neighbor, LinkState::kUnauthenticated);
  if (sessions_.size() >= kMaxSessionCount) {
    evicted_at_ = now;
    evict_session(neighbor.id);
  }
  neighbor.session = session;
  neighbor.quality = {};
  neighbor.quality.set_signal(snr_db);
  neighbor.live_neighbors = {};
  neighbor.answered_phase = neighbor.sampled_at;
  neighbor.heard_at = now;
  neighbor.used_at = now;
  set_state(neighbor, LinkState::kMismatched);
}

void NeighborTable::set_state(Neighbor& neighbor, LinkState state) {
  const LinkState previous_state = std::exchange(neighbor.state, state);
  if (state == previous_state) return;
  expired_.erase(neighbor.index);
  if (neighbor.has_session()) {
    sessions_.insert(neighbor.index);
  } else {
    sessions_.erase(neighbor.index);
    neighbor.session = {};
  }
  queue_event({LinkEvent::Type::kStateChange, neighbor.index, previous_state, state, neighbor.id});
}

void NeighborTable::expire_session(Neighbor& neighbor) {
  set_state(neighbor, LinkState::kSilent);
  expired_.insert(neighbor.index);
}

std::optional<LinkEvent> NeighborTable::pop_event() {
  if (events_.empty()) return std::nullopt;
  const LinkEvent event = events_[0];
  events_.erase(events_.begin());
  return event;
}

void NeighborTable::evict_session(NodeId new_id) {
  // The evicted node finds out from the next beacon's filter, so it must not be a false positive.
  NeighborSet candidates = sessions_;
  NeighborIndex evicted = find_eviction_candidate(candidates);
  while (candidates.size() > 1) {
    NeighborSet remaining = sessions_;
    remaining.erase(evicted);
    NeighborFilter filter = build_filter(remaining);
    filter.insert(new_id);
    if (!filter.contains(ids_[evicted])) break;
    candidates.erase(evicted);
    evicted = find_eviction_candidate(candidates);
  }
  set_state(neighbors_[evicted], LinkState::kUnauthenticated);
  queue_event(neighbors_[evicted], LinkEvent::Type::kEviction);
}

NeighborIndex NeighborTable::find_eviction_candidate(NeighborSet candidates) const {
  const auto get_value = [this](NeighborIndex index) {
    return std::pair(neighbors_[index].is_alive(), neighbors_[index].used_at);
  };
  return candidates.find_minimum(get_value).value_or(0);
}

}  // namespace fieldmesh
