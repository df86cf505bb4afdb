// Keeps a pump whose revocation state may be outdated from exchanging payloads.
//
// A revoked node is as convincing as an honest one to a pump that lacks its revocation. So the pump
// compares its state with what it knows from outside its stores, and after a restore it needs more
// witnesses than a thief is likely to hold: a majority of its controllers.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "core/transport/transport_context.h"

namespace fieldmesh {

class SummaryExchange;

/// The farm's site list, which may outlive the pump's stores.
struct FarmRecords {
  std::set<NodeId> revoked_ids;
  /// The pump in the identity of each installed controller.
  std::map<NodeId, NodeId> provisioned_pumps;
};

class Quarantine {
 public:
  /// A majority suffices only this long after the start, so that the others can still object.
  static constexpr Duration kMajorityDelay = 30s;

  /// A pump that blocks listed devices asks its controllers only if no neighbour answers this soon.
  static constexpr Duration kNeighborTimeout = 10s;

  /// Returns the controllers that the pump's store knows, with or without those moved away.
  using ControllerLister = std::function<std::set<NodeId>(bool includes_moved)>;

  Quarantine(const TransportContext& context, ControllerLister list_controllers)
      : context_(context), list_controllers_(std::move(list_controllers)) {}

  /// Lets the other pumps of `summaries` unblock the listed devices.
  void set_summary_exchange(SummaryExchange& summaries) { summaries_ = &summaries; }
  /// The host calls it before the node's first call. `is_restored` is true for a copied store.
  void start_quarantine(bool is_restored, FarmRecords records = {});
  /// On the operator's word.
  void end_quarantine() {
    is_awaiting_first_contact_ = false;
    unblock_payloads();
  }

  bool is_active() const { return is_active_; }
  /// The pump serves no device that the site list has revoked, until a node that the list has
  /// not revoked shows the same state. That order was then never submitted, or was withdrawn.
  bool blocks_payloads(NodeId id) const { return is_active_ || records_.revoked_ids.contains(id); }

  /// True if the store knows no controller.
  bool is_awaiting_first_contact() const { return is_awaiting_first_contact_; }
  /// `payload` answers a handshake, and is not processed yet. If it shows that `id` has had a
  /// session with this pump, the disk was lost. If the site list shows that `id` is borrowed or one
  /// of several, the pump then waits for another witness.
  void handle_first_contact(NodeId id, ByteView payload);

  /// True if the pump must make `id` start a handshake, and report its answer to add_witness().
  bool needs_witness(NodeId id) const;
  /// `id` has authenticated the pump's current state under a key of this boot.
  void add_witness(NodeId id);
  void run_timers();
  Instant get_deadline() const {
    return is_active_ || !records_.revoked_ids.empty() ? poll_at_ : kNever;
  }

 private:
  void unblock_payloads();
  /// Tells the network whether this pump may be the witness of another.
  void publish_confirmation();
  /// Starts the count again if the revocation state has changed.
  void refresh_state();
  bool lacks_known_revocation() const;
  bool is_blocking_listed_ids() const { return !listed_ids_.empty() && is_outdated_; }
  bool is_asking_controllers() const;
  bool has_pump_witness() const;
  void evaluate_witnesses();
  void solicit_next_controller(Instant now);

  const TransportContext& context_;
  ControllerLister list_controllers_;
  SummaryExchange* summaries_ = nullptr;
  FarmRecords records_;
  std::vector<NodeId>
      listed_ids_;  // records_.revoked_ids, as Network::poll_witnesses() takes them.
  bool is_active_ = false;
  bool is_restored_ = false;
  bool is_awaiting_first_contact_ = false;
  bool has_several_controllers_ = false;
  /// The controller that has shown the loss of the disk. It may be a thief, so it is no witness.
  NodeId claimant_id_{};
  Instant started_at_{};
  Instant poll_at_{};

  // For the state with `digest_`.
  std::optional<StateDigest> digest_;
  bool is_outdated_ = false;
  std::set<NodeId> witness_ids_;
  /// The pump's unrevoked controllers that are not witnesses yet.
  std::set<NodeId> awaited_ids_;
  std::set<NodeId> moved_ids_;  // Those that belong to another pump now.
  NodeId solicited_id_{};
  unsigned solicitation_round_count_ = 0;
  Instant solicit_at_{};
};

}  // namespace fieldmesh
