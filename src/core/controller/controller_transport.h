#pragma once

#include "core/controller/command_receiver.h"
#include "core/controller/failover_detector.h"
#include "core/controller/outbox_sender.h"
#include "core/controller/secondary_session.h"
#include "core/controller/state_confirmer.h"
#include "core/transport/controller_session.h"
#include "core/transport/flash_message_store.h"
#include "core/transport/outbox.h"
#include "core/valve/exclusion_detector.h"
#include "core/valve/valve.h"

namespace fieldmesh {

/// Everything of a controller above the Network. It sends only from run_timers().
class ControllerTransport {
 public:
  ControllerTransport(const TransportContext& context, Flash& flash, const HighWaterMark& mark = {},
                      TagArchive* tag_archive = nullptr);
  ControllerTransport(const ControllerTransport&) = delete;
  ControllerTransport& operator=(const ControllerTransport&) = delete;

  // As in NetworkClient.
  bool is_segment_early(ByteView segment) const;
  void handle_segment(NodeId origin, ByteView segment);
  bool merge_segment(NodeId destination, Segment& segment) {
    return confirmer_.merge_segment(destination, segment) ||
           former_pumps_.get_confirmer().merge_segment(destination, segment);
  }
  void handle_receipt(NodeId origin, const Receipt& receipt);
  void handle_state_change();
  void handle_key_adoption(bool is_awaiting_final_key) {
    confirmer_.handle_key_adoption(is_awaiting_final_key);
    former_pumps_.get_confirmer().handle_key_adoption(is_awaiting_final_key);
  }

  void run_timers();
  /// When run_timers() is due. It depends on the Network's reachability and capacity.
  Instant get_deadline() const;

  // As in Node.
  [[nodiscard]] tl::expected<MessageId, SendError> send_message(NodeId destination,
                                                                ByteView payload);
  MessageState get_message_state(NodeId destination, MessageId id) const;
  std::optional<InboxMessage> read_inbox(InboxCursor cursor) const {
    return store_.read_inbox(cursor);
  }
  void release_inbox(InboxCursor cursor) { store_.release_inbox(cursor); }
  InboxCursor get_last_inbox_cursor() const { return store_.get_last_inbox_cursor(); }
  std::size_t get_queued_count() const { return outbox_.get_queued_count(); }

  void set_battery_percent(std::optional<std::uint8_t> percent) {
    if (session_.set_battery_percent(percent)) reporter_.handle_battery_change();
    former_pumps_.set_battery_percent(percent);
  }
  NodeId get_pump_id() const { return context_.pump_id; }
  /// The standby that the controller reports to, or kNoNode.
  NodeId get_standby_id() const { return outbox_.get_standby_id(); }
  const FlashMessageStore& get_store() const { return store_; }
  const HolderLedger& get_ledger() const { return outbox_.get_ledger(); }
  const Valve& get_valve() const { return valve_; }
  const Settings& get_settings() const { return settings_.get_settings(); }

 private:
  /// A pump's confirmation of the state protects a controller that has lost orders from every
  /// revoked node but that pump.
  void record_revoked_pumps();
  void apply_assignment();
  void apply_revocations();
  bool is_pump_reachable() const;
  void track_reachability();
  void check_exclusion();
  void check_failover();
  void check_pump_boot();
  void maintain_store();
  Instant get_send_deadline() const;
  bool is_keepalive_due() const { return receiver_.is_status_due() || reporter_.is_report_due(); }
  bool is_valve_status_due() const { return valve_.is_status_due(context_.pump_id); }
  void send_next_segment();
  /// True if a page of the inventory can be sent now. It also carries the status.
  bool is_page_next() const;
  void handle_secondary_segment(NodeId origin, ByteView segment);
  void handle_solicitation();
  void handle_reply(ByteView segment);
  void handle_session_segment(const DownHeader& header, ByteView segment);

  TransportContext context_;
  FlashMessageStore store_;
  ControllerSession session_;
  Outbox outbox_;
  Valve valve_;
  ExclusionDetector exclusion_;
  CommandReceiver receiver_;
  DeviceReporter reporter_;
  SettingsReceiver settings_{store_, context_.observer};
  OutboxSender sender_;
  RangeSender& ranges_ = sender_.get_ranges();
  Standbys standbys_;
  FailoverDetector failover_{context_, standbys_};
  SecondarySession former_pumps_{context_, store_, outbox_, reporter_, valve_, standbys_};
  StateConfirmer confirmer_{context_, session_};
  /// DownHeader::timestamp of a ping that has not been answered.
  std::optional<std::uint32_t> ping_timestamp_;
  /// The pump's disk generation in the last session of this boot.
  std::optional<DiskGeneration> pump_disk_generation_;
  /// This controller or its pump is revoked.
  bool is_revoked_ = false;
  /// Empty while the pump is reachable.
  std::optional<Instant> unreachable_since_;
  Epoch epoch_;
  BootTag pump_boot_tag_{};
  /// The pump's tag when the session began. A later boot may have had another disk.
  BootTag session_boot_tag_{};
  /// The one that apply_assignment() last followed.
  AssignmentTableId assignment_table_;
  Instant resume_at_{};
  /// Set while the store is erasing a page.
  std::optional<Instant> next_maintenance_at_;
};

}  // namespace fieldmesh
