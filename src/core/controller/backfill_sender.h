#pragma once

#include "core/transport/controller_session.h"
#include "core/transport/device_reporter.h"
#include "core/transport/outbox.h"

namespace fieldmesh {

/// Audits the pump of `context`: tells it which settled messages it is responsible for, and sends
/// those that it lacks, one at a time and beside the open stream. The pump counts the others as
/// lost.
class BackfillSender {
 public:
  /// Each query has a report from `reporter`, unless that is null.
  BackfillSender(const TransportContext& context, ControllerSession& session, Outbox& outbox,
                 const DeviceReporter* reporter = nullptr)
      : context_(context), session_(session), outbox_(outbox), reporter_(reporter) {}

  /// Starts again at the oldest message, no earlier than `start_time`.
  void restart_audit(Instant start_time = {});
  /// Returns true if `answer` was the expected one.
  bool handle_answer(const BackfillAnswer& answer);
  /// Saves the pump's query in `control`, if it has one, and schedules the same query to confirm
  /// it. Also takes the pump's request for a branch, and its confirmation that it has no query.
  void store_orphan_range(const StreamControl& control);

  bool is_complete() const { return phase_ == Phase::kComplete; }
  /// The pump's tag when the audit started. A later boot may have had another disk.
  BootTag get_boot_tag() const { return boot_tag_; }
  /// When send_next_segment() is due.
  Instant get_deadline() const;
  /// Sends at most one segment: a query or a message.
  void send_next_segment();

 private:
  /// While listing, queries only state the ranges, so that the pump knows all that it lacks.
  enum class Phase : std::uint8_t { kListing, kScanning, kComplete };

  bool is_current_pump() const { return context_.pump_id == outbox_.get_pump_id(); }
  /// A refill sends the same messages in order, so scanning waits for it.
  bool is_refilling() const { return is_current_pump() && outbox_.is_refilling(); }
  bool is_head_skipped() const { return is_current_pump() && outbox_.is_head_skipped(); }
  /// Returns the pump's next range in the OrphanLedger, or nullptr.
  const OrphanLedger::Entry* find_next_orphan() const;
  /// Advances the phase if it has no further query.
  std::optional<BackfillQuery> find_next_query();
  /// See BackfillQuery::has_successor, for `query_`.
  bool has_unstated_range() const;
  void advance_position(const BackfillAnswer& answer);
  void advance_orphan_index();
  /// Makes the pump the holder of `entry`, which is in the OrphanLedger.
  void claim_orphan_range(const OrphanLedger::Entry& entry);

  const TransportContext& context_;
  ControllerSession& session_;
  Outbox& outbox_;
  const DeviceReporter* reporter_;
  Phase phase_ = Phase::kComplete;
  BootTag boot_tag_{};
  /// The phase covers the messages before `end_`, and has finished those before `position_`.
  SequenceNumber position_{};
  SequenceNumber end_{};
  /// The audit has finished the entries of the OrphanLedger before this one.
  std::size_t orphan_index_ = 0;
  /// The subject of the last segment, and the UpHeader::counter of its first transmission.
  BackfillQuery query_;
  std::uint32_t first_counter_ = 0;
  Instant deadline_{};
  /// The time of the first unanswered segment.
  Instant sent_at_{};
  unsigned unanswered_count_ = 0;
  /// The message that the pump expects, for which no query is needed.
  std::optional<MessageId> expected_id_;
  bool is_first_query_ = false;
  /// A former pump learns the DiskState only from a query, so it gets one even without a range.
  bool is_query_owed_ = false;
};

}  // namespace fieldmesh
