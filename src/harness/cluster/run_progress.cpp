#include "harness/cluster/run_progress.h"

namespace fieldmesh::cluster {

void RunProgress::record_observation(const Observation& observation) {
  if (const auto* read = std::get_if<InboxRead>(&observation.detail)) {
    if (!field_.is_pump(observation.node)) {
      ++command_count_;
    } else if (read->item.message.kind != MessageKind::kValve) {
      ++reading_count_;
    }
  } else if (const auto* route = observation.find_event<client::RouteEvent>()) {
    routed_nodes_.erase(observation.node);
    if (route->is_reachable) routed_nodes_.insert(observation.node);
  } else if (const auto* adopted = observation.find_event<client::EpochEvent>()) {
    if (adopted->epoch > highest_epoch_) adopters_.clear();
    highest_epoch_ = std::max(highest_epoch_, adopted->epoch);
    if (adopted->epoch == highest_epoch_) adopters_.insert(observation.node);
  }
}

std::string RunProgress::format_totals() const {
  return fmt::format("{} routed, {} at epoch {}; {} readings, {} commands delivered",
                     routed_nodes_.size(), adopters_.size(), to_underlying(highest_epoch_),
                     reading_count_, command_count_);
}

}  // namespace fieldmesh::cluster
