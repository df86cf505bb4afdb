// The bounded table of neighbours, with their sessions and link states.
#pragma once

#include <optional>

#include "core/link/drift_estimator.h"
#include "core/link/link_quality.h"
#include "core/link/neighbor_filter.h"
#include "core/link/neighbor_set.h"
#include "core/link/replay_window.h"
#include "core/wire/frame.h"

namespace fieldmesh {

/// The pairwise key mixed with one epoch key.
struct TrafficKey {
  KeyId id{};
  SymmetricKey key;
};

/// The result of one handshake. Its keys include fresh nonces and are never stored, so counters
/// start at 0 and no rolled-back disk can repeat one.
struct LinkSession {
  /// The neighbour's Links::boot_id and its last beacon counter.
  std::uint32_t boot_id = 0;
  std::uint32_t beacon_counter = 0;
  SymmetricKey pairwise_key;  // Keys the PRF for wraps and traffic keys.
  SymmetricKey control_key;
  /// For the current state only. It outlives the replacement of its epoch key by a better one.
  std::optional<TrafficKey> traffic_key;
  /// The neighbour has sent under this epoch, so its frames under earlier ones are rejected.
  Epoch highest_epoch{};
  std::uint32_t send_counter = 0;
  ReplayWindow replay_window;
};

enum class LinkState : std::uint8_t {
  kUnauthenticated,  // No session.
  kSilent,           // A session, but no recent proof that the neighbour is alive.
  kMismatched,       // Alive, but not known to share our state and a key. Traffic waits.
  kReady,
};

struct Neighbor {
  NodeId id{};
  NeighborIndex index = 0;
  LinkState state = LinkState::kUnauthenticated;
  bool is_pump = false;
  /// From its last beacon or answer to a strobe.
  LoadReport load;
  /// The key id in the header of the last authenticated frame.
  KeyId shown_key_id = kNoKeyId;
  /// The last authenticated frame.
  Instant heard_at{};
  /// When the link last carried traffic or a selected route. The oldest is evicted first.
  Instant used_at{};
  LinkQuality quality;
  /// The middle of one of the neighbour's samples, exactly or as a handshake estimated it.
  std::optional<Instant> sampled_at;
  /// The phase at which it last answered a strobe. A holder of the epoch key can forge the beacons
  /// that also set `sampled_at`.
  std::optional<Instant> answered_phase;
  DriftEstimator drift;
  /// Its receiver is probably on until this instant.
  Instant awake_until{};
  /// From its last beacon.
  NeighborFilter live_neighbors;
  LinkSession session;

  bool has_session() const { return state != LinkState::kUnauthenticated; }
  bool is_alive() const { return state >= LinkState::kMismatched; }
  bool accepts_traffic(Instant now, Flow flow = kControlFlow) const {
    return state == LinkState::kReady && quality.get_retry_time(flow) <= now;
  }
};

/// A change that the layers above learn of after the step that caused it, so that none of them is
/// re-entered.
struct LinkEvent {
  enum class Type : std::uint8_t {
    kStateChange,
    kStall,         // The neighbour answers but does not adopt the key, as with a full disk.
    kEviction,      // The session has made room for another, which the neighbour does not know.
    kSolicitation,  // The node requires a link to any neighbour. Has no `index` or `id`.
  };

  Type type{};
  NeighborIndex index = 0;
  LinkState previous_state{};
  LinkState state{};
  /// The table entry no longer has it if the neighbour was revoked.
  NodeId id{};

  bool has_session() const { return state != LinkState::kUnauthenticated; }
  bool is_alive() const { return state >= LinkState::kMismatched; }
};

class NeighborTable {
 public:
  Neighbor& operator[](NeighborIndex index) { return neighbors_[index]; }
  const Neighbor& operator[](NeighborIndex index) const { return neighbors_[index]; }
  Neighbor* find_neighbor(NodeId id);
  Neighbor* find_session(NodeId id);
  /// Returns null if `id` is nullopt or matches no live neighbour.
  Neighbor* find_alive(std::optional<ShortId> id);
  NeighborSet get_sessions() const { return sessions_; }
  /// The sessions that have not expired. An expired one is kept for a link that may heal, but does
  /// not count against new links.
  NeighborSet get_current_sessions() const { return sessions_ - expired_; }
  std::size_t count_current_sessions() const { return get_current_sessions().size(); }
  /// Counts the neighbours that are alive and have answered one of the last few transmissions.
  std::size_t count_working() const;
  bool has_many_links() const { return count_working() >= kSufficientSessionCount * 3 / 4; }
  /// Returns the neighbours that are alive.
  NeighborFilter build_filter() const { return build_filter(sessions_); }
  /// Returns the neighbours that are alive and match `filter`.
  NeighborSet find_matching(const NeighborFilter& filter) const;
  /// Returns the live neighbours that `neighbor` lists. If none of its beacons has arrived, as on
  /// a weak link, it returns those that list `neighbor`.
  NeighborSet find_common(const Neighbor& neighbor) const;

  /// Returns the least recently used entry that has no session; there always is one.
  Neighbor& find_replaceable();
  /// Replaces that entry.
  Neighbor& add_neighbor(NodeId id, Instant now);
  void remove_neighbor(Neighbor& neighbor);

  /// True if start_session() would evict a neighbour that is silent, or unused for `min_idle_time`.
  bool can_evict(Instant now, Duration min_idle_time) const;
  /// Replaces the neighbour's session, if any. Beyond kMaxSessionCount it evicts another's.
  void start_session(Neighbor& neighbor, const LinkSession& session, std::int8_t snr_db,
                     Instant now);
  /// Outside this class, only the NeighborMonitor changes states and queues events.
  void set_state(Neighbor& neighbor, LinkState state);
  /// Makes the link silent, and its session expired until the state changes again.
  void expire_session(Neighbor& neighbor);
  void queue_event(const LinkEvent& event) { events_.push_back(event); }
  void queue_event(const Neighbor& neighbor, LinkEvent::Type type) {
    queue_event({type, neighbor.index, neighbor.state, neighbor.state, neighbor.id});
  }
  std::optional<LinkEvent> pop_event();

 private:
  NeighborFilter build_filter(NeighborSet members) const;
  NeighborIndex find_eviction_candidate(NeighborSet candidates) const;
  void evict_session(NodeId new_id);

  NeighborSet sessions_;
  NeighborSet expired_;
  Instant evicted_at_{};
  PerNeighbor<NodeId> ids_{};  // A dense copy of the ids, for the lookup that every frame needs.
  /// Drained after each frame, result and round of timers, none of which changes every link thrice.
  StaticVector<LinkEvent, 3 * kNeighborCapacity> events_;
  PerNeighbor<Neighbor> neighbors_{};
};

}  // namespace fieldmesh
