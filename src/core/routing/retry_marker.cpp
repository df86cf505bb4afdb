#include "core/routing/retry_marker.h"

#include <bit>

namespace fieldmesh {
namespace {

/// Long enough for the segments of one retry.
constexpr Duration kUnansweredTime = 100ms;
/// Earlier timeouts of a command are usually losses that a repetition repairs.
constexpr unsigned kFirstBypassTimeoutCount = 2;
/// Timeouts this close together are for one message.
constexpr Duration kRepeatedTimeoutInterval = 16s;
/// A pump that stays silent causes ever fewer route checks.
constexpr unsigned kLastFlaggedTimeoutCount = 6;
/// Lets the copies of one packet arrive, and the answer leave a new reverse path.
constexpr Duration kMinSaltInterval = 3s;
/// A salted path is longer, so the node returns to the best one after a time that doubles.
constexpr Duration kMinSaltTime = 45s;
/// A timeout this soon after the return shows that the best path is at fault. It spans a keepalive.
constexpr Duration kRelapseTime = 75s;
constexpr Duration kMaxSaltTime = 1h;

}  // namespace

void RetryMarker::record_timeout(NodeId peer, unsigned timeout_count) {
  const Instant now = environment_.get_time();
  if (now < recovery_ends_at_) return;
  bool is_flagged = timeout_count <= kLastFlaggedTimeoutCount || std::has_single_bit(timeout_count);
  if (environment_.identity.is_pump()) {
    is_flagged = is_flagged && timeout_count >= kFirstBypassTimeoutCount &&
                 bypass_budget_.try_consume_token(now);
  } else {
    // Another path costs the other nodes far less than route checks do, so it is tried first.
    const bool is_repeated = now < timeout_at_ + kRepeatedTimeoutInterval;
    const bool is_relapse =
        !is_repeated && now > salted_until_ && now < salted_until_ + kRelapseTime;
    // After an answer, the salt has worked, and an earlier path has lost the next message too.
    const bool is_salt_working = is_repeated && timeout_count == 1;
    is_flagged = is_flagged && (is_repeated || is_relapse) && !is_salt_working;
    if (!is_relapse && !is_salt_working) change_salt(peer);
  }
  unanswered_peer_ = is_flagged ? peer : kNoNode;
  timeout_at_ = now;
}

void RetryMarker::record_unanswered_packet(const Packet& packet) {
  if (packet.is_downward() && !environment_.identity.is_pump()) change_salt(packet.origin);
}

void RetryMarker::change_salt(NodeId pump_id) {
  const Instant now = environment_.get_time();
  if (now < salt_changed_at_ + kMinSaltInterval) return;
  const bool is_first = now > salted_until_;
  if (is_first) relapse_count_ = now < salted_until_ + 2 * kRelapseTime ? relapse_count_ + 1 : 0;
  salted_pump_id_ = pump_id;
  // After a relapse the last salt has worked. Otherwise odd and even ones alternate, because the
  // fault may be on the usual path or beside it.
  if (!is_first || relapse_count_ == 0) {
    salt_ = static_cast<std::uint16_t>(2 * environment_.draw_index(INT16_MAX) +
                                       (is_first || salt_ % 2 == 0 ? 1 : 0));
  }
  salt_changed_at_ = now;
  salted_until_ = now + compute_backoff(kMinSaltTime, relapse_count_, kMaxSaltTime);
}

void RetryMarker::handle_state_change() {
  recovery_ends_at_ = environment_.get_time() + kRotationRecoveryTime;
}

void RetryMarker::mark_packet(Packet& packet) const {
  const Instant now = environment_.get_time();
  packet.is_unanswered =
      packet.destination == unanswered_peer_ && now <= timeout_at_ + kUnansweredTime;
  if (packet.destination == salted_pump_id_ && now < salted_until_) packet.path_salt = salt_;
}

}  // namespace fieldmesh
