#include "core/routing/retry_marker.h"

#include <bit>
#include <utility>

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
/// Each relay checks a flagged packet, so the checks grow with the square of the route's length.
/// Beyond this rank, chance timeouts are frequent too, and only a second relapse is flagged.
constexpr Cost kMaxFirstRelapseRank = 8 * kUnitCost;

}  // namespace

void RetryMarker::record_timeout(NodeId peer, unsigned timeout_count, Cost rank) {
  const Instant now = environment_.get_time();
  if (now < recovery_ends_at_) return;
  const bool may_flag =
      timeout_count <= kLastFlaggedTimeoutCount || std::has_single_bit(timeout_count);
  const bool is_flagged =
      environment_.identity.is_pump()
          ? may_flag && timeout_count >= kFirstBypassTimeoutCount &&
                bypass_budget_.try_consume_token(now)
          : record_upward_timeout(select_path(peer), timeout_count, rank) && may_flag;
  unanswered_peer_ = is_flagged ? peer : kNoNode;
  unanswered_until_ = now + kUnansweredTime;
}

RetryMarker::PumpPath& RetryMarker::select_path(NodeId pump_id) {
  if (paths_[0].pump_id != pump_id) std::swap(paths_[0], paths_[1]);
  if (paths_[0].pump_id != pump_id) paths_[0] = {.pump_id = pump_id};
  return paths_[0];
}

bool RetryMarker::record_upward_timeout(PumpPath& path, unsigned timeout_count, Cost rank) {
  const Instant now = environment_.get_time();
  const bool is_repeated = now < std::exchange(path.timeout_at, now) + kRepeatedTimeoutInterval;
  // After an answer, the salt has worked, and an earlier path has lost the next message too.
  if (is_repeated && timeout_count == 1) return false;
  const bool is_relapse =
      !is_repeated && now > path.salted_until && now < path.salted_until + kRelapseTime;
  if (is_relapse && (rank <= kMaxFirstRelapseRank || path.relapse_count > 0)) return true;
  // Another path costs the other nodes far less than route checks do, so it is tried first.
  change_salt(path);
  return is_repeated;
}

void RetryMarker::record_unanswered_packet(const Packet& packet) {
  if (packet.is_downward() && !environment_.identity.is_pump())
    change_salt(select_path(packet.origin));
}

void RetryMarker::change_salt(PumpPath& path) {
  const Instant now = environment_.get_time();
  if (now < path.salt_changed_at + kMinSaltInterval) return;
  const bool is_first = now > path.salted_until;
  if (is_first)
    path.relapse_count = now < path.salted_until + 2 * kRelapseTime ? path.relapse_count + 1 : 0;
  // After a relapse the last salt has worked. Otherwise odd and even ones alternate, because the
  // fault may be on the usual path or beside it.
  if (!is_first || path.relapse_count == 0) {
    path.salt = static_cast<std::uint16_t>(2 * environment_.draw_index(INT16_MAX) +
                                           (is_first || path.salt % 2 == 0 ? 1 : 0));
  }
  path.salt_changed_at = now;
  path.salted_until = now + compute_backoff(kMinSaltTime, path.relapse_count, kMaxSaltTime);
}

void RetryMarker::handle_state_change() {
  recovery_ends_at_ = environment_.get_time() + kRotationRecoveryTime;
}

void RetryMarker::mark_packet(Packet& packet) const {
  const Instant now = environment_.get_time();
  packet.is_unanswered = packet.destination == unanswered_peer_ && now <= unanswered_until_;
  for (const PumpPath& path : paths_) {
    if (packet.destination == path.pump_id && now < path.salted_until) packet.path_salt = path.salt;
  }
}

}  // namespace fieldmesh
