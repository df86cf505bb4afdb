#pragma once

#include <set>
#include <utility>

#include "core/observer.h"
#include "daemon/event_log.h"
#include "daemon/host_clock.h"

namespace fieldmesh::daemon {

/// What happened during some calls into the node.
struct Changes {
  std::vector<client::CompletedEvent> completed_messages;
};

/// Records the node's events. An Observer must not call the node, so clients are served afterwards,
/// from take_changes().
class EventRecorder final : public Observer {
 public:
  /// `identity_pump_id` is kNoNode on a pump.
  EventRecorder(client::BootId boot, NodeId identity_pump_id)
      : log_(boot), identity_pump_id_(identity_pump_id) {}

  const EventLog& get_log() const { return log_; }
  /// Returns nullopt if there was no event and no new message since the previous call.
  std::optional<Changes> take_changes();
  std::optional<client::Timestamp> get_image_stored_time() const { return image_stored_at_; }
  /// Records no adoption of epoch 0.
  void hide_provisioned_key() { is_provisioned_key_hidden_ = true; }

  void on_epoch_adopted(Epoch epoch, const KeyCommitment& commitment) override;
  void on_epoch_retired(Epoch epoch) override;
  void on_revocation(NodeId id) override;
  void on_valve_changed(bool is_open) override;
  void on_route_changed(bool is_reachable) override;
  void on_image_stored(std::uint32_t /*serial*/) override { image_stored_at_ = get_timestamp(); }
  void on_inbox_changed() override { has_changes_ = true; }
  void on_message_completed(NodeId receiver, MessageId id, MessageState state) override;

 private:
  void record_event(client::EventDetail detail);
  void flush_revocations();

  EventLog log_;
  NodeId identity_pump_id_;
  /// Consecutive revocations become one event.
  std::vector<NodeId> revoked_ids_;
  client::Timestamp revoked_at_;
  std::set<NodeId> reported_ids_;
  std::optional<client::Timestamp> image_stored_at_;
  Changes changes_;
  bool has_changes_ = false;
  bool is_provisioned_key_hidden_ = false;
};

}  // namespace fieldmesh::daemon
