#include "daemon/event_recorder.h"

#include <spdlog/spdlog.h>

#include "daemon/host_clock.h"
#include "host/text.h"

namespace fieldmesh::daemon {

std::optional<Changes> EventRecorder::take_changes() {
  flush_revocations();
  if (!std::exchange(has_changes_, false)) return std::nullopt;
  return std::exchange(changes_, {});
}

void EventRecorder::on_epoch_adopted(Epoch epoch, const KeyCommitment& commitment) {
  if (epoch == Epoch{0} && is_provisioned_key_hidden_) return;
  const auto key_id = take_prefix<client::KeyId>(commitment);
  record_event(client::EpochEvent{epoch, key_id});
  spdlog::info("adopted key {} of epoch {}", encode_hex(key_id), to_underlying(epoch));
}

void EventRecorder::on_epoch_retired(Epoch epoch) {
  record_event(client::RetireEvent{epoch});
  spdlog::info("retired epoch {}", to_underlying(epoch));
}

void EventRecorder::on_revocation(NodeId id) {
  // A node that has fetched a corrupt order again reports its ids a second time.
  if (!reported_ids_.insert(id).second) return;
  if (revoked_ids_.size() == client::kMaxRevokedIdsPerLine) flush_revocations();
  if (revoked_ids_.empty()) revoked_at_ = get_timestamp();
  revoked_ids_.push_back(id);
  has_changes_ = true;
}

void EventRecorder::on_valve_changed(bool is_open) {
  spdlog::info("the valve is {}", is_open ? "open" : "closed");
}

void EventRecorder::on_route_changed(bool is_reachable) {
  record_event(client::RouteEvent{is_reachable});
  spdlog::info("{} the route to the pump", is_reachable ? "gained" : "lost");
}

void EventRecorder::on_message_completed(NodeId receiver, MessageId id, MessageState state) {
  const NodeId destination = identity_pump_id_ == kNoNode ? receiver : identity_pump_id_;
  changes_.completed_messages.push_back({destination, id, state, receiver});
  record_event(changes_.completed_messages.back());
}

void EventRecorder::record_event(client::EventDetail detail) {
  flush_revocations();
  log_.append_event(std::move(detail), get_timestamp());
  has_changes_ = true;
}

void EventRecorder::flush_revocations() {
  if (revoked_ids_.empty()) return;
  const auto logged_ids =
      std::span(revoked_ids_).first(std::min<std::size_t>(revoked_ids_.size(), 16));
  spdlog::info("revoked ids ({}): {}{}", revoked_ids_.size(), fmt::join(logged_ids, " "),
               logged_ids.size() < revoked_ids_.size() ? " ..." : "");
  log_.append_event(client::RevocationEvent{std::exchange(revoked_ids_, {})}, revoked_at_);
}

}  // namespace fieldmesh::daemon
