#include "daemon/submission.h"

#include "daemon/duty_checks.h"
#include "daemon/move_checks.h"

namespace fieldmesh::daemon {
namespace {

constexpr std::chrono::seconds kMaxTimeout = 1h;
/// One replica may be a stolen device that is not reported yet, so a second one gets this long.
constexpr Duration kSecondReplicaTimeout = 3s;

const char* get_error_code(OrderError error) {
  switch (error) {
    case OrderError::kTruncated:
      return "order_truncated";
    case OrderError::kMalformed:
      return "order_malformed";
    case OrderError::kUnsupportedVersion:
      return "order_unsupported_version";
    case OrderError::kBadSignature:
    case OrderError::kUnexpectedChunk:
      return "order_bad_signature";
    case OrderError::kLimitExceeded:
      return "order_limit_exceeded";
    case OrderError::kDutyKeyNotInForce:
    case OrderError::kIdNotDelegated:
    case OrderError::kDutyLimitExceeded:
      return "order_not_delegated";
    case OrderError::kStorageFailure:
      break;
  }
  return kStorageFailure;
}

class Submission final : public Stream {
 public:
  Submission(NodeHost& host, client::SubmitResult result, Duration timeout)
      : host_(host),
        result_(std::move(result)),
        started_at_(host.get_uptime()),
        timeout_(timeout) {}

  std::optional<Json> read_item() override {
    const Replicas replicas = host_.get_node().poll_replicas();
    result_.stored_by.assign(replicas.begin(), replicas.end());
    const Duration elapsed = host_.get_uptime() - started_at_;
    const bool expects_more = elapsed < std::min(timeout_, kSecondReplicaTimeout) &&
                              host_.get_node().get_status().mesh.neighbor_count > replicas.size();
    is_complete_ = timeout_ == 0s || replicas.full() || (!replicas.empty() && !expects_more);
    if (is_complete_) return std::nullopt;
    if (elapsed >= timeout_) {
      throw RequestFailure(
          client::kNotReplicated,
          fmt::format(
              "only node {} holds the order: no other node has confirmed storing it. Submit "
              "it to another node, or restore this node's radio contact and submit it again",
              host_.get_identity().get_id()));
    }
    host_.schedule_poll();
    return std::nullopt;
  }

  std::optional<Json> get_result() const override {
    if (!is_complete_) return std::nullopt;
    return Json(result_);
  }

 private:
  NodeHost& host_;
  client::SubmitResult result_;
  Duration started_at_;
  Duration timeout_;
  bool is_complete_ = false;
};

client::SubmitResult apply_order(NodeHost& host, ByteView order) {
  const client::Timestamp time = get_timestamp();
  const auto known_count = std::ssize(host.get_event_log().list_revoked_ids());
  check_delegation(*host.get_node().find_revocation_log(), host.get_identity().root_key, order);
  const auto outcome = submit_checked_order(host, order);
  if (!outcome) {
    std::string message(describe_order_error(outcome.error()));
    if (outcome.error() == OrderError::kStorageFailure) {
      host.retry_order(ByteVector(order.begin(), order.end()));
      message += ", so this node cannot pass it on. Submit it to another node";
    } else if (outcome.error() == OrderError::kLimitExceeded &&
               host.get_node().get_status().mesh.is_missing_orders) {
      message +=
          ". This node's order log is full, and it holds no key until it has stored the order's "
          "revocations. Submit an order from `fieldmesh rotate --cumulative`. If this is such an "
          "order, the node may await a corrupt order of version 0.1.0: submit that one to it first";
    }
    throw RequestFailure(get_error_code(outcome.error()), message);
  }
  host.run_timers();
  const RevocationState state = host.get_node().get_status().mesh.state;
  const std::vector<NodeId> revoked_ids = host.get_event_log().list_revoked_ids();
  return {.is_applied = *outcome == OrderOutcome::kApplied,
          .epoch = state.epoch,
          .revoked_count = host.get_node().find_revocation_log()->count_revoked_ids(),
          .rotation_count = state.rotation_count,
          .time = time,
          .newly_revoked = {revoked_ids.begin() + known_count, revoked_ids.end()}};
}

}  // namespace

std::unique_ptr<Stream> submit_order(NodeHost& host, Request& request) {
  const auto order = request.take_required<ByteVector>("order");
  const auto timeout = request.take_optional<std::chrono::seconds>("timeout_s")
                           .value_or(client::kDefaultSubmitTimeout);
  request.reject_unknown_fields();
  if (timeout > kMaxTimeout) {
    throw RequestFailure(kBadRequest,
                         fmt::format("timeout_s must be at most {}", kMaxTimeout.count()));
  }

  client::SubmitResult result = apply_order(host, order);
  const NodeId own_id = host.get_identity().get_id();
  if (timeout > 0s && std::ranges::count(host.get_event_log().list_revoked_ids(), own_id) != 0) {
    throw RequestFailure(
        client::kNotReplicated,
        fmt::format(
            "only node {0} is known to hold the order: node {0} is revoked, so no other node "
            "answers it. Submit the order to another node",
            own_id));
  }
  return std::make_unique<Submission>(host, std::move(result), timeout);
}

}  // namespace fieldmesh::daemon
