#include "pump/command_batch.h"

#include <algorithm>
#include <utility>

#include "pump/pump_limits.h"

namespace fieldmesh {
namespace {

/// A commit blocks the node, so the radio gets this many times its duration before the next one.
constexpr int kCommitPauseFactor = 4;

}  // namespace

std::size_t CommandBatch::count_commands(NodeId destination) const {
  return std::ranges::count(commands_, destination, &Command::destination);
}

bool CommandBatch::contains_request(std::string_view request_id) const {
  return !request_id.empty() &&
         (std::ranges::count(commands_, request_id, &Command::request_id) > 0 ||
          std::ranges::count(cancels_, request_id, &CancelRequest::request_id) > 0);
}

void CommandBatch::add_cancel(const CancelRequest& request,
                              const std::vector<Command>& cancelled_commands) {
  cancels_.push_back(request);
  cancelled_commands_.insert(cancelled_commands_.end(), cancelled_commands.begin(),
                             cancelled_commands.end());
  is_commit_required_ = true;
}

bool CommandBatch::has_valve_command(NodeId destination) const {
  return std::ranges::any_of(commands_, [destination](const Command& command) {
    return command.destination == destination && command.kind == MessageKind::kValve;
  });
}

bool CommandBatch::has_cancel(NodeId destination) const {
  return std::ranges::count(cancels_, destination, &CancelRequest::destination) > 0;
}

void CommandBatch::await_commit(CommitHandler handler) {
  if (!is_commit_required_) return handler(true);
  handlers_.push_back(std::move(handler));
}

CommandBatch::Outcome CommandBatch::commit_commands() {
  if (!std::exchange(is_commit_required_, false)) return {};
  const Instant started_at = clock_.get_time();
  Outcome outcome{std::exchange(commands_, {}), std::exchange(cancels_, {})};
  std::vector<Command> rows = std::exchange(cancelled_commands_, {});
  rows.insert(rows.end(), outcome.commands.begin(), outcome.commands.end());
  outcome.is_stored = writes_.commit_new_commands(rows, outcome.cancels);
  const Instant now = clock_.get_time();
  earliest_commit_at_ = now + std::min(kCommitPauseFactor * (now - started_at), kGroupCommitDelay);
  for (const CommitHandler& handler : std::exchange(handlers_, {})) handler(outcome.is_stored);
  return outcome;
}

}  // namespace fieldmesh
