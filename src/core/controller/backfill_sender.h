#pragma once

#include "core/transport/controller_session.h"
#include "core/transport/outbox.h"

namespace fieldmesh {

/// Sends the current pump the messages behind the outbox's head that a revoked pump acknowledged,
/// one at a time and beside the open stream.
///
/// It stores nothing. Each session asks the pump which of them its disk lacks.
class BackfillSender {
 public:
  BackfillSender(const TransportContext& context, ControllerSession& session, const Outbox& outbox)
      : context_(context), session_(session), outbox_(outbox) {}

  /// Starts again at the oldest message.
  void restart_scan();
  void handle_state_change();
  /// Takes the pump's StreamControl::backfill.
  void handle_answer(MessageRange stored);

  /// When send_next_segment() is due.
  Instant get_deadline() const { return deadline_; }
  /// Sends at most one segment: a query or a message.
  void send_next_segment();

 private:
  const TransportContext& context_;
  ControllerSession& session_;
  const Outbox& outbox_;
  /// No earlier message remains to be sent.
  MessageId position_;
  Instant deadline_ = kNever;
  /// The time of the first unanswered segment.
  Instant sent_at_{};
  unsigned unanswered_count_ = 0;
  std::size_t revoked_interval_count_ = 0;
  /// The pump expects the message at `position_`, so no query is needed.
  bool is_pump_ready_ = false;
};

}  // namespace fieldmesh
