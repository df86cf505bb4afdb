#pragma once

#include "core/controller/range_sender.h"
#include "core/controller/state_confirmer.h"
#include "core/transport/device_reporter.h"
#include "core/transport/flash_message_store.h"
#include "core/valve/valve.h"

namespace fieldmesh {

/// Reconciles the log with the pumps that a controller has left, which may have lost their disks.
///
/// Each holder gets one exchange for each BootTag, one at a time, over a session that carries
/// nothing else. Nothing is stored, so each boot of the controller repeats them all.
///
/// During a failover, the exchange is with a standby and does not end. It then also carries the
/// queued messages and keepalives. Its handshake starts when the failover is expected. The standby
/// learns nothing of that failover, and stores nothing, until the first page.
///
/// Any exchange with a standby carries its valve closes. A standby that holds a close after the
/// controller has left it gets a new exchange by repeating that close.
class SecondarySession final : private ControlSource {
 public:
  SecondarySession(const TransportContext& context, const FlashMessageStore& store, Outbox& outbox,
                   const DeviceReporter& reporter, Valve& valve, const Standbys& standbys);
  SecondarySession(const SecondarySession&) = delete;
  SecondarySession& operator=(const SecondarySession&) = delete;

  void handle_segment(NodeId origin, ByteView segment);
  void handle_receipt(NodeId origin, const Receipt& receipt);
  void handle_state_change();
  /// Confirms each state to the standby of a failover, whose result waits for its guests too.
  StateConfirmer& get_confirmer() { return confirmer_; }
  /// The current pump has accepted this boot's state. Until then, a restored disk may lack the
  /// revocation of a former pump, so no exchange starts.
  void confirm_state() { is_state_confirmed_ = true; }
  /// The controller is leaving `pump_id`, whose boot with `tag` holds all its messages.
  void record_exchange(NodeId pump_id, BootTag tag);
  /// `pump_id` may lack some of its messages.
  void schedule_exchange(NodeId pump_id);
  /// The client is about to add a message to the outbox.
  void record_offer() {
    if (is_on_standby()) ranges_.record_offer();
  }
  /// Takes effect in run_timers().
  void set_failover(bool is_failover) { is_failover_ = is_failover; }
  void set_failover_expected(bool is_expected) { is_failover_expected_ = is_expected; }
  /// The owner has moved the valve, so a standby must not rely on its last observation.
  void handle_valve_change();
  void set_battery_percent(std::optional<std::uint8_t> percent) {
    session_.set_battery_percent(percent);
  }

  void run_timers();
  /// When run_timers() is due. It depends on the Network's routes and capacity.
  Instant get_deadline() const;

 private:
  /// The holders that need a route at one time. The routes of two windows overlap for
  /// kRouteDemandTimeout, and must leave room for the owner, its standbys and relayed traffic.
  static constexpr std::size_t kHolderWindowSize = 12;
  static_assert(2 * kHolderWindowSize + 1 + kMaxStandbyCount < kRouteCapacity);

  /// The latest attempt at one pump.
  struct Exchange {
    NodeId pump_id{};
    BootTag tag{};
    std::uint8_t failure_count = 0;
    /// kNever if the exchange is complete.
    Instant retry_at{};
  };

  /// A standby that has not completed an exchange since a failover, and so may hold a close.
  struct LeftStandby {
    NodeId pump_id{};
    DiskGeneration disk_generation{};
  };

  UpControl take_page_control() override;
  bool is_on_standby() const { return outbox_.get_standby_id() != kNoNode; }
  bool is_active() const { return context_.pump_id != kNoNode; }
  bool is_former_pump(NodeId pump_id) const;
  bool is_listed_standby(NodeId pump_id) const {
    return std::ranges::count(standbys_, pump_id) > 0;
  }
  /// Calls `visitor` with each holder in the window. Returns the last one if the ledger has further
  /// holders, and otherwise kNoNode.
  NodeId visit_holder_window(auto visitor) const {
    const HolderLedger& ledger = outbox_.get_ledger();
    NodeId pump_id = window_after_id_;
    for (std::size_t count = 0; count < kHolderWindowSize; ++count) {
      pump_id = ledger.find_next_holder(pump_id);
      if (pump_id == kNoNode) return kNoNode;
      visitor(pump_id);
    }
    return ledger.find_next_holder(pump_id) == kNoNode ? kNoNode : pump_id;
  }
  /// Moves the window to the next holders, if it is due.
  void advance_holder_window();
  /// Calls `visitor` with each holder in the window, each LeftStandby and the pump that has asked
  /// for an inventory.
  void visit_pumps(auto visitor) const {
    visit_holder_window(visitor);
    for (const LeftStandby& left : left_standbys_) visitor(left.pump_id);
    if (requester_id_ != kNoNode) visitor(requester_id_);
  }
  /// Takes an unauthenticated request for an exchange, which `has_close` prolongs.
  void handle_exchange_request(NodeId pump_id, bool has_close);
  void handle_reply(ByteView segment);
  void handle_valve_segment(ByteView payload);
  /// Returns the reachable standby with the cheapest route, other than `excluded_id`, or kNoNode.
  /// Long routes of similar cost are chosen at random.
  NodeId choose_standby(NodeId excluded_id) const;
  /// Closes the valve if a standby that may hold a close can no longer deliver it.
  void release_dropped_standbys();
  /// Starts, changes or ends the session with a standby.
  void follow_failover();
  /// Continues the failover at `closer_id_`, if that is the other standby.
  void follow_closer();
  /// Returns true once the owner, or a neighbour other than `standby_id`, has confirmed the state.
  bool poll_state_witness(NodeId standby_id);
  void start_standby_session(NodeId pump_id);
  /// Returns the earliest time for prepare_failover(), or kNever.
  Instant get_preparation_time() const;
  /// Starts the handshake with a standby, and withholds the first page.
  void prepare_failover();
  void cancel_preparation();
  void send_next_segment();
  Instant get_start_time(NodeId pump_id) const;
  Instant get_send_deadline() const;
  Exchange& get_or_create_exchange(NodeId pump_id);
  void start_exchange(NodeId pump_id);
  /// Ends the exchange if it is complete, or else restarts its timeout if the pump has answered.
  void check_progress();
  /// Schedules the next exchange with the pump of the running one.
  void record_result(bool is_complete);
  void end_exchange(bool is_complete);
  void restart_timeout(Instant start_time);

  /// Its `pump_id` is the pump of the running exchange, or kNoNode.
  TransportContext context_;
  const FlashMessageStore& store_;
  Outbox& outbox_;
  const DeviceReporter& reporter_;
  Valve& valve_;
  const Standbys& standbys_;
  ControllerSession session_{context_};
  RangeSender ranges_{context_, session_, outbox_, *this};
  StateConfirmer confirmer_{context_, session_};
  StaticVector<Exchange, kRouteCapacity> exchanges_;
  RateLimiter<kSecondarySessionRate> start_budget_;
  Instant timeout_at_{};
  /// kNever while the window contains all holders.
  Instant window_end_at_ = kNever;
  /// The earliest time for the next attempt to start a session with a standby.
  Instant standby_retry_at_{};
  /// The earliest time at which a close makes a failover change its standby.
  Instant standby_switch_at_{};
  /// ValveRequest::serial of an unanswered request of a pump that is no standby.
  std::optional<std::uint64_t> refused_serial_;
  /// The disk generation in the current standby's last handshake. A standby stores it only with the
  /// session's first segment, and until then offers another after each restart.
  std::optional<DiskGeneration> offered_disk_generation_;
  /// That of its last session in which it has answered a segment.
  std::optional<DiskGeneration> standby_disk_generation_;
  StaticVector<LeftStandby, kMaxStandbyCount> left_standbys_;
  std::uint32_t answer_count_ = 0;
  /// The window has the kHolderWindowSize lowest holder ids above this one.
  NodeId window_after_id_ = kNoNode;
  NodeId requester_id_ = kNoNode;
  /// A pump that holds a close. Its exchange lasts until the timeout.
  NodeId closer_id_ = kNoNode;
  /// The standby has pinged for a lost confirmation, which any segment replaces.
  bool is_keepalive_due_ = false;
  bool is_state_confirmed_ = false;
  bool is_failover_ = false;
  bool is_failover_expected_ = false;
  /// The running exchange is only the handshake for an expected failover.
  bool is_preparing_ = false;
};

}  // namespace fieldmesh
