#include "harness/cluster/history_recorder.h"

namespace fieldmesh::cluster {

void HistoryRecorder::record_observation(const Observation& observation) {
  std::visit([&](const auto& detail) { record_detail(observation.time, observation.node, detail); },
             observation.detail);
}

void HistoryRecorder::close_open_requests() {
  for (const auto& [number, offer] : std::exchange(open_requests_, {})) {
    history_.record_unconfirmed_send(offer.time, offer);
  }
}

void HistoryRecorder::record_detail(ScenarioTime time, NodeIndex /*node*/,
                                    const SendRequest& request) {
  harness::Offer& offer = open_requests_[request.offer.number] = request.offer;
  offer.time = time;
}

void HistoryRecorder::record_detail(ScenarioTime /*time*/, NodeIndex /*node*/,
                                    const SendReply& reply) {
  const auto request = open_requests_.extract(reply.number);
  if (request.empty()) return;
  const harness::Offer& offer = request.mapped();
  if (reply.error_code.empty()) {
    history_.record_send(offer.time, offer, reply.id);
  } else if (reply.error_code == client::kConnectionLost) {
    history_.record_unconfirmed_send(offer.time, offer);
  } else {
    history_.record_refusal(offer.time, offer, reply.error_code);
  }
}

void HistoryRecorder::record_detail(ScenarioTime time, NodeIndex node, const SubmitReply& reply) {
  if (reply.error_code.empty()) {
    history_.record_submit(time, node, reply.revoked);
  } else if (reply.error_code != client::kConnectionLost) {
    violations_.push_back({"order_accepted", time, run_.get_field().get_id(node),
                           "the node refused a signed order: " + reply.error_code});
  }
}

void HistoryRecorder::record_detail(ScenarioTime time, NodeIndex node, const InboxRead& read) {
  history_.record_delivery(time, node, read.item.message);
}

void HistoryRecorder::record_detail(ScenarioTime time, NodeIndex node, const InboxLoss& loss) {
  bool is_on_disk = true;
  bool is_in_snapshot = false;
  for (const harness::Step& step : run_.get_steps()) {
    if (step.time < loss.read_time - kMaxReadLag || step.time > time ||
        !std::ranges::binary_search(step.nodes, node)) {
      continue;
    }
    if (step.action == harness::Action::kSnapshot) {
      is_in_snapshot = is_on_disk && step.time > loss.read_time;
    } else if (step.disk != harness::DiskMode::kKeep) {
      is_on_disk = is_in_snapshot && step.disk == harness::DiskMode::kSnapshot;
    }
  }
  if (!is_on_disk) return;
  violations_.push_back({"inbox_durable", time, run_.get_field().get_id(node),
                         fmt::format("the message read at {:.3f} s is missing after a restart",
                                     harness::to_seconds(loss.read_time))});
}

void HistoryRecorder::record_detail(ScenarioTime time, NodeIndex node, const client::Event& event) {
  if (const auto* adopted = std::get_if<client::EpochEvent>(&event.detail)) {
    history_.record_epoch(time, node, adopted->epoch, adopted->key_id);
  } else if (const auto* retired = std::get_if<client::RetireEvent>(&event.detail)) {
    history_.record_retirement(time, node, retired->epoch);
  } else if (const auto* revocation = std::get_if<client::RevocationEvent>(&event.detail)) {
    for (const NodeId id : revocation->revoked) history_.record_revocation(time, node, id);
  } else if (const auto* route = std::get_if<client::RouteEvent>(&event.detail)) {
    history_.record_route(time, node, route->is_reachable);
  } else if (const auto* completed = std::get_if<client::CompletedEvent>(&event.detail)) {
    record_detail(time, node, *completed);
  }
}

void HistoryRecorder::record_detail(ScenarioTime time, NodeIndex node,
                                    const client::CompletedEvent& completed) {
  if (completed.state == MessageState::kUnknown) return;  // The sender has lost its disk.
  history_.record_completion(time, node, completed.receiver, completed.message_id, completed.state);
}

}  // namespace fieldmesh::cluster
