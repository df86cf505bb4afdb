#include "harness/node_condition.h"

namespace fieldmesh::harness {

void NodeCondition::apply_step(const Step& step) {
  switch (step.action) {
    case Action::kSteal:
      is_stolen = true;
      break;
    case Action::kKill:
    case Action::kRestart:
      is_stopped = step.action == Action::kKill;
      is_paused = false;
      break;
    case Action::kPause:
    case Action::kResume:
      is_paused = step.action == Action::kPause;
      break;
    case Action::kFillDisk:
    case Action::kFreeDisk:
      has_full_disk = step.action == Action::kFillDisk;
      break;
    case Action::kSnapshot:
      has_snapshot = true;
      break;
    default:
      break;
  }
}

}  // namespace fieldmesh::harness
