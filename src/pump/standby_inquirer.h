// Asks a controller's standbys when they last held a close for it, and answers that query of other
// pumps. A controller's disk can lose such a close, but the standby still knows of it.
// docs/programs.md has the rule, and docs/valves.md the bytes.
#pragma once

#include <functional>
#include <map>
#include <set>

#include "pump/pump_context.h"

namespace fieldmesh {

class StandbyInquirer {
 public:
  struct Callbacks {
    /// Returns the latest time at which a close of this pump may have reached the controller.
    std::function<Instant(NodeId)> get_close_time;
    /// Takes a controller, a standby, and that time of the standby on this pump's clock. It is
    /// kNever if the standby has not answered.
    std::function<void(NodeId, NodeId, Instant)> handle_answer;
  };

  StandbyInquirer(const PumpContext& context, Callbacks callbacks)
      : context_(context), callbacks_(std::move(callbacks)) {}

  /// Replaces the running inquiry about `controller`. `standby_ids` is not empty.
  void start_inquiry(NodeId controller, const std::set<NodeId>& standby_ids);
  /// Takes a SegmentType::kCloseQuery or kCloseAnswer.
  void handle_segment(ByteView segment);
  void run_timers();
  Instant get_deadline() const;

 private:
  struct Inquiry {
    /// Only the answer to a query from then on counts.
    Instant started_at{};
    std::size_t pending_count = 0;
  };
  struct Standby {
    /// The controllers without an answer, each with the time of its next query.
    std::map<NodeId, Instant> query_times;
    /// When each recent query was sent, by its nonce.
    std::map<std::uint64_t, Instant> send_times;
    Instant answered_at{};
    Instant run_at{};
  };

  /// `ids` is the rest of the query.
  void answer_query(const Certificate& peer, std::uint64_t nonce, Reader& ids);
  void send_query(NodeId standby_id, Standby& standby);
  void record_answer(NodeId standby_id, NodeId controller, Instant close_time);

  const PumpContext& context_;
  Callbacks callbacks_;
  std::map<NodeId, Inquiry> inquiries_;
  std::map<NodeId, Standby> standbys_;
};

}  // namespace fieldmesh
