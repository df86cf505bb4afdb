#include "harness/step.h"

namespace fieldmesh::harness {

radio::MediumOptions get_medium_options(const Scenario& scenario) {
  return {.profile = scenario.mesh.profile, .loss = scenario.loss, .seed = scenario.seed};
}

void apply_step_to_medium(const Step& step, radio::Medium& medium) {
  if (step.action == Action::kPartition) medium.add_partition(step.nodes);
  if (step.action == Action::kHeal) medium.heal_partitions();
  if (step.action == Action::kInterfere) medium.add_interference(step.interference);
  if (step.action == Action::kStopInterference) medium.stop_interference();
  if (step.action == Action::kSetLoss) {
    if (step.nodes.size() == medium.get_link_table().get_node_count()) {
      medium.set_loss(step.loss);
    } else {
      medium.set_loss(step.loss, step.nodes);
    }
  }
  for (const auto& [sender, receiver] : step.links) {
    medium.set_link_blocked(sender, receiver, step.action == Action::kBlockLinks);
  }
  if (step.move_to) {
    for (const NodeIndex node : step.nodes) medium.move_node(node, *step.move_to);
  }
}

}  // namespace fieldmesh::harness
