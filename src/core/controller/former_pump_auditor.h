#pragma once

#include "core/controller/backfill_sender.h"
#include "core/transport/flash_message_store.h"

namespace fieldmesh {

/// Returns their messages to the pumps that a controller has left, if they have lost them.
///
/// It audits each such pump once for each BootTag, one at a time, over a session that carries
/// nothing but the backfill. It stores nothing, so each boot of the controller audits all of them.
class FormerPumpAuditor {
 public:
  FormerPumpAuditor(const TransportContext& context, const FlashMessageStore& store, Outbox& outbox,
                    const DeviceReporter& reporter);
  FormerPumpAuditor(const FormerPumpAuditor&) = delete;
  FormerPumpAuditor& operator=(const FormerPumpAuditor&) = delete;

  void handle_segment(NodeId origin, ByteView segment);
  void handle_state_change();
  /// The current pump has accepted this boot's state. Until then, a restored disk may lack the
  /// revocation of a former pump, so no audit starts.
  void confirm_state() { is_state_confirmed_ = true; }
  /// The controller is leaving `pump_id`, whose boot with `tag` holds all its messages.
  void record_audit(NodeId pump_id, BootTag tag);
  /// The controller is leaving `pump_id`, which may lack some of its messages.
  void forget_audit(NodeId pump_id);
  void set_battery_percent(std::optional<std::uint8_t> percent) {
    session_.set_battery_percent(percent);
  }

  void run_timers();
  /// When run_timers() is due. It depends on the Network's routes and capacity.
  Instant get_deadline() const;

 private:
  /// The latest attempt at one pump.
  struct Audit {
    NodeId pump_id{};
    BootTag tag{};
    std::uint8_t failure_count = 0;
    /// kNever if the audit is complete.
    Instant retry_at{};
  };

  bool is_active() const { return context_.pump_id != kNoNode; }
  bool is_former_pump(NodeId pump_id) const;
  bool is_holder(NodeId pump_id) const;
  /// Calls `visitor` with each holder, with the pump that has asked for an audit, and with each
  /// pump that may have orphan ranges for this disk.
  void visit_pumps(auto visitor) const {
    outbox_.visit_holders(visitor);
    if (requester_id_ != kNoNode) visitor(requester_id_);
    outbox_.visit_unheard_pumps(visitor);
  }
  Instant get_start_time(NodeId pump_id) const;
  Instant get_send_deadline() const;
  Audit& get_or_create_audit(NodeId pump_id);
  void start_audit(NodeId pump_id);
  void end_audit(bool is_complete);
  void restart_timeout(Instant start_time);

  /// Its `pump_id` is the pump under audit, or kNoNode.
  TransportContext context_;
  const FlashMessageStore& store_;
  Outbox& outbox_;
  ControllerSession session_{context_};
  BackfillSender backfill_;
  StaticVector<Audit, kMaxPumpCount> audits_;
  RateLimiter<kAuditRate> start_budget_;
  Instant timeout_at_{};
  NodeId requester_id_ = kNoNode;
  bool is_state_confirmed_ = false;
};

}  // namespace fieldmesh
