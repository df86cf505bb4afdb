// Checks each frame that an honest node sends or accepts against what that node knows.
//
//   frame_size         No frame exceeds kMaxAirFrameBytes.
//   revoked_addressed  No frame on the air is addressed to a node that its sender has revoked.
//   superseded_key     No frame on the air is under a key of an epoch below its sender's.
//   revoked_accepted   No frame is accepted from a revoked neighbour.
//   revoked_forwarded  No packet is sent from, to or through a revoked node.
//   revoked_wrapped    No key is wrapped for a revoked neighbour.
//   retired_key        No frame is accepted under a retired epoch.
//
// The first three need only the air and the events of the history, so both back ends run them.
#pragma once

#include <functional>
#include <set>
#include <vector>

#include "harness/check/violation_list.h"
#include "harness/field.h"
#include "harness/step.h"

namespace fieldmesh::harness {

using ViolationLog = ViolationList;

/// Returns the epoch of the key that opens a unicast frame, or nullopt if no known key does.
using KeyEpochProbe = std::function<std::optional<Epoch>(const Frame&)>;

/// Calls are in time order.
class FrameAudit {
 public:
  /// A frame may reach the air up to `radio_latency` after its sender learned that it must not
  /// send it. That is zero in virtual time, and the delay of a cancellation in real time.
  FrameAudit(const Field& field, ViolationList& log, KeyEpochProbe find_key_epoch,
             Duration radio_latency = {});

  /// Exempts stolen nodes, and resets the knowledge of a node that restarts with another disk.
  void handle_step(const Step& step);

  // What a node durably knows. Repetitions are ignored.
  void record_revocation(ScenarioTime time, NodeIndex node, NodeId revoked);
  void record_state(ScenarioTime time, NodeIndex node, Epoch epoch);
  /// `commitment` has at least the first 2 bytes of the KeyCommitment.
  void record_adoption(ScenarioTime time, NodeIndex node, Epoch epoch, ByteView commitment);
  void record_retirement(NodeIndex node, Epoch epoch);

  void check_transmission(ScenarioTime time, const radio::Transmission& transmission);

  // The audit events of Observer.
  void check_acceptance(ScenarioTime time, NodeIndex node, NodeId neighbor, Epoch epoch);
  void check_forwarding(ScenarioTime time, NodeIndex node, NodeId origin, NodeId destination,
                        NodeId next_hop);
  void check_wrap(ScenarioTime time, NodeIndex node, NodeId neighbor);

 private:
  struct Revocation {
    NodeId id;
    ScenarioTime learned_at;
  };

  struct NodeKnowledge {
    std::vector<Revocation> revocations;  // Ascending by id.
    Epoch epoch{};
    Epoch lowest_accepted_epoch{};
    ScenarioTime epoch_learned_at{};
  };

  /// True if `node` is honest and had revoked `id` by `time`.
  bool has_revoked(NodeIndex node, NodeId id, ScenarioTime time) const;
  void check_key(ScenarioTime time, NodeIndex sender, const Frame& frame);

  const Field& field_;
  ViolationList& log_;
  KeyEpochProbe find_key_epoch_;
  Duration radio_latency_;
  std::vector<NodeKnowledge> knowledge_;
  std::vector<bool> is_stolen_;
  /// What any node knows. Testing these first saves a cache miss on `knowledge_` for most frames.
  std::set<NodeId> revoked_ids_;
  Epoch highest_epoch_{};
  Epoch lowest_unretired_epoch_{};
  /// Indexed by KeyId. Ids may collide, so this is the highest epoch that has a key with the id.
  std::vector<std::optional<Epoch>> key_epochs_;
};

}  // namespace fieldmesh::harness
