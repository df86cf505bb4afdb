// Keeps a pump from storing readings, or sending anything but closes, until other nodes have shown
// its revocation state (docs/lockout.md).
//
// No start can tell whether the disk was rolled back, and to a pump that lacks a revocation the
// thief is as convincing as an honest node. So the pump needs more witnesses than a thief is likely
// to hold. A witness has authenticated the pump's current state under a key of this boot.
#pragma once

#include <functional>
#include <list>
#include <map>
#include <set>

#include "core/base/rate_limiter.h"
#include "core/transport/segment.h"
#include "core/transport/transport_context.h"

namespace fieldmesh {

class SummaryExchange;
class Updater;

/// The farm's site list, which may outlive the pump's stores.
struct FarmRecords {
  std::set<NodeId> revoked_ids;
  /// The pump in the identity of each installed controller.
  std::map<NodeId, NodeId> provisioned_pumps;
  /// A spare may have been switched on once, and be in storage again.
  std::set<NodeId> spare_ids;
  std::set<NodeId> pump_ids;
};

struct QuarantineStatus {
  bool is_active = false;
  /// Zero unless `is_active`.
  std::size_t witness_count = 0;
  std::size_t required_witness_count = 0;
};

class Quarantine {
 public:
  /// This many controllers confirm the state, however many the pump has.
  static constexpr std::size_t kWitnessQuorum = 8;
  /// After a known restore, a majority suffices only this long after the start, so that the other
  /// controllers can still object.
  static constexpr Duration kMajorityDelay = 30s;
  /// A segment that has waited longer would give a wrong time of contact, so it counts as lost.
  static constexpr Duration kMaxHoldTime = 2s;

  /// Returns the controllers that the pump's store knows, with or without those moved away.
  using ControllerLister = std::function<std::set<NodeId>(bool includes_moved)>;

  struct HeldSegment {
    NodeId origin{};
    Segment segment;
    Instant received_at{};
  };

  /// The state counts as confirmed until start_quarantine().
  Quarantine(const TransportContext& context, ControllerLister list_controllers)
      : context_(context), list_controllers_(std::move(list_controllers)) {}

  /// Lets the other pumps of `summaries` be witnesses.
  void set_summary_exchange(SummaryExchange& summaries) { summaries_ = &summaries; }
  /// `updater` may be null. Each start tells it whether it may serve without witnesses.
  void set_updater(Updater* updater) { updater_ = updater; }
  /// Discards all witnesses. `is_restored` is true if the store is known to be a copy.
  /// `was_empty` is true if an earlier boot has started empty, and none has confirmed its state
  /// since. The store may then have the record of a thief that was sent a close.
  void start_quarantine(bool is_restored, FarmRecords records = {}, bool was_empty = false);
  /// Confirms the state, also on the operator's word.
  void end_quarantine();

  bool is_active() const { return is_active_; }
  bool has_started_empty() const { return has_started_empty_; }
  QuarantineStatus get_status() const;

  /// The store has no record of `id`, which claims an earlier session with this pump. If the pump
  /// has started empty, it has lost its disk.
  void handle_lost_disk(NodeId id);
  /// `id` has answered a handshake of this boot under the current state.
  void add_witness(NodeId id);
  /// Returns true if the caller must make `id` start a handshake.
  [[nodiscard]] bool try_reserve_challenge(NodeId id, Duration round_trip);

  /// Spares the sender a retransmission if the quarantine ends within kMaxHoldTime.
  void hold_segment(NodeId origin, ByteView segment);
  /// Returns the held segments, oldest first, once the quarantine has ended.
  std::list<HeldSegment> take_held_segments();

  void run_timers();
  Instant get_deadline() const;

 private:
  /// A challenge costs a handshake. On a large farm the first few end the quarantine.
  static constexpr RateLimit kChallengeRate{2 * kWitnessQuorum, 25ms};
  /// Each challenge ends a session. Nearer controllers usually reach the quorum before a distant
  /// one has answered, whose readings would then wait for a handshake in vain.
  static constexpr RateLimit kDistantChallengeRate{kWitnessQuorum, 1s};
  static constexpr Duration kMinDistantRoundTrip = 3s;

  void set_active(bool is_active);
  /// Starts the count again if the revocation state has changed.
  void refresh_state();
  /// Sets `electorate_` and `is_electorate_moved_`.
  void select_electorate();
  /// The controllers that the site list and the orders give this pump.
  std::set<NodeId> list_assigned_controllers() const;
  bool lacks_known_revocation() const;
  bool has_pump_witness() const;
  /// The witnesses that count towards get_required_count().
  std::size_t count_votes() const;
  std::size_t get_required_count() const;
  bool has_restore_quorum() const;
  void poll_neighbors();
  void evaluate_witnesses();
  void solicit_controllers(Instant now);

  const TransportContext& context_;
  ControllerLister list_controllers_;
  SummaryExchange* summaries_ = nullptr;
  Updater* updater_ = nullptr;
  FarmRecords records_;
  bool is_active_ = false;
  bool is_restored_ = false;
  bool has_started_empty_ = false;
  /// A temporarily assigned controller that has shown the loss of the disk. Its own pump can
  /// confirm instead.
  NodeId excluded_id_{};
  Instant started_at_{};
  Instant poll_at_{};
  RateLimiter<kChallengeRate> challenges_;
  RateLimiter<kDistantChallengeRate> distant_challenges_;
  std::list<HeldSegment> held_segments_;

  // For the state that these two describe.
  std::optional<StateDigest> digest_;
  bool is_missing_orders_ = false;
  /// The state lacks a revocation that the identity or the site list shows.
  bool is_outdated_ = false;
  std::set<NodeId> witness_ids_;
  /// The controllers of which a majority confirms the state.
  std::set<NodeId> electorate_;
  /// The electorate consists of controllers that belong to other pumps now.
  bool is_electorate_moved_ = false;
  NodeId solicited_id_{};
  unsigned solicitation_round_count_ = 0;
  Instant solicit_at_{};
};

}  // namespace fieldmesh
