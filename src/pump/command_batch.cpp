#include "pump/command_batch.h"

#include <algorithm>
#include <utility>

#include "pump/pump_limits.h"

namespace fieldmesh {
namespace {

/// A commit blocks the node, so the radio gets this many times its duration before the next one.
constexpr int kCommitPauseFactor = 4;

}  // namespace

void CommandBatch::add_command(const Command& command) {
  commands_.push_back(command);
  Counts& counts = counts_[command.destination];
  ++(command.kind == MessageKind::kValve ? counts.valve_command_count : counts.message_count);
  request_ids_.insert(command.request_id);
  is_commit_required_ = true;
}

void CommandBatch::add_cancel(const StagedCancel& cancel,
                              const std::vector<Command>& cancelled_commands) {
  cancels_.push_back(cancel);
  cancelled_commands_.insert(cancelled_commands_.end(), cancelled_commands.begin(),
                             cancelled_commands.end());
  counts_[cancel.request.destination].has_cancel = true;
  request_ids_.insert(cancel.request.request_id);
  is_commit_required_ = true;
}

std::size_t CommandBatch::count_commands(NodeId destination, MessageKind kind) const {
  const Counts counts = get_counts(destination);
  return kind == MessageKind::kValve ? counts.valve_command_count : counts.message_count;
}

bool CommandBatch::has_cancel(NodeId destination) const {
  return get_counts(destination).has_cancel;
}

bool CommandBatch::contains_request(std::string_view request_id) const {
  return !request_id.empty() && request_ids_.contains(std::string(request_id));
}

CommandBatch::Counts CommandBatch::get_counts(NodeId destination) const {
  const auto entry = counts_.find(destination);
  return entry == counts_.end() ? Counts{} : entry->second;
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
  counts_.clear();
  request_ids_.clear();
  std::vector<CancelRequest> requests(outcome.cancels.size());
  std::ranges::transform(outcome.cancels, requests.begin(), &StagedCancel::request);
  outcome.is_stored = writes_.commit_new_commands(rows, requests);
  const Instant now = clock_.get_time();
  earliest_commit_at_ = now + std::min(kCommitPauseFactor * (now - started_at), kGroupCommitDelay);
  for (const CommitHandler& handler : std::exchange(handlers_, {})) handler(outcome.is_stored);
  return outcome;
}

}  // namespace fieldmesh
