// A scenario event with its selectors resolved and its order signed.
#pragma once

#include <utility>
#include <vector>

#include "authority/authority.h"
#include "harness/scenario.h"
#include "radio/medium.h"

namespace fieldmesh::harness {

/// The board of every image that a scenario signs, and of every simulated node.
inline constexpr UpdateName kScenarioBoard = to_update_name("scenario");

/// Sender and receiver.
using DirectedLink = std::pair<NodeIndex, NodeIndex>;

/// A back end skips a node that is in the wrong state for the action, such as a kill or pause of a
/// stopped node. A kill or restart ends a pause. A second steal replaces the node's attacks.
struct Step : ActionSettings {
  /// Ascending. A kSetLoss without a selector lists every node.
  std::vector<NodeIndex> nodes;
  /// The running nodes that are handed `order` or `update`.
  std::vector<NodeIndex> via;
  SignedOrder order;
  SignedUpdate update;
  /// If `order` has an assignment table: each node's pump under it, and what it adds to the epoch.
  std::vector<NodeIndex> pumps;
  std::uint32_t table_increment = 0;
  /// The links that kBlockLinks blocks, or that kHeal unblocks.
  std::vector<DirectedLink> links;
  /// The steal that precedes the revocation of nodes that no event stole.
  bool is_implicit = false;
  /// The event's `at_s`. In real time, `time` is slightly later.
  ScenarioTime scheduled_time{};
};

inline bool steals_duty_key(const Scenario& scenario, const Step& step) {
  return scenario.history.duty_key_limit != 0 &&
         std::ranges::count(step.attacks, Attack::kMisuseDutyKey) != 0;
}

radio::MediumOptions get_medium_options(const Scenario& scenario);

/// Applies partitions, heals, blocked links, loss, interference and `move_to`. Other steps change
/// nothing.
void apply_step_to_medium(const Step& step, radio::Medium& medium);

}  // namespace fieldmesh::harness
