#include "daemon/command_order.h"

#include <algorithm>
#include <utility>

#include "client/command_timing.h"

namespace fieldmesh::daemon {
namespace {

/// Exceeds every expiry, and cannot overflow a time.
constexpr std::chrono::milliseconds kMaxWait = std::chrono::years{100};

std::chrono::seconds get_wait(const CommandOrigin& origin) {
  const SteadyTime now = std::chrono::steady_clock::now();
  return std::chrono::floor<std::chrono::seconds>(now - origin.issued_at.value_or(now));
}

bool is_issued_after(const CommandOrigin& command, const CommandOrigin& other) {
  // A connection that its client has abandoned can still hold unread requests.
  if (other.channel && command.channel == other.channel)
    return command.connected_at > other.connected_at;
  return command.issued_at > other.issued_at;
}

}  // namespace

CommandOrigin take_command_origin(client::Request& request) {
  const SteadyTime connected_at = request.get_connection_time();
  const auto take_issue_time = [&](const char* name) -> std::optional<SteadyTime> {
    const auto wait_ms = request.take_optional<std::uint64_t>(name);
    if (!wait_ms) return std::nullopt;
    return connected_at -
           std::chrono::milliseconds(std::min<std::uint64_t>(*wait_ms, kMaxWait.count()));
  };
  return {.issued_at = take_issue_time("waited_ms"),
          .latest_issued_at = take_issue_time("min_waited_ms"),
          .channel = request.take_optional<std::uint64_t>("channel"),
          .connected_at = connected_at};
}

void deduct_wait(const CommandOrigin& origin, ValveCommand& command) {
  if (!command.is_valid()) return;  // The node reports the invalid parameter.
  const std::chrono::seconds wait = get_wait(origin);
  if (command.expiry <= wait) {
    throw client::RequestFailure(
        "expired", fmt::format("expiry_s is {}, and the open took up to {} s to reach the pump",
                               command.expiry.count(), wait.count() + 1));
  }
  command.expiry -= wait;
}

void CommandOrder::check_command(NodeId controller, const CommandOrigin& origin) const {
  if (!origin.issued_at) return;
  const std::chrono::seconds wait = get_wait(origin);
  std::string event;
  if (*origin.issued_at < started_at_) {
    event = "the pump restarted";
  } else if (has_later_command(controller, Kind::kClose, origin) ||
             has_later_command(controller, Kind::kCancel, origin) ||
             (wait >= client::kMinCommandDelay &&
              has_later_command(controller, Kind::kOpen, origin))) {
    event = fmt::format("controller {} got another valve command", controller);
  } else if (wait >= client::kMinCommandDelay && *origin.issued_at < table_changed_at_) {
    event = "an order moved controllers";  // Another pump may have closed the valve.
  } else {
    return;
  }
  throw client::RequestFailure(
      client::kSuperseded,
      fmt::format("the command waited for up to {} s, during which {}", wait.count() + 1, event));
}

void CommandOrder::record_table(AssignmentTableId table) {
  if (std::exchange(table_, table).value_or(table) != table)
    table_changed_at_ = std::chrono::steady_clock::now();
}

void CommandOrder::check_cancel(NodeId controller, const CommandOrigin& origin) const {
  CommandOrigin latest_origin = origin;
  if (origin.latest_issued_at) latest_origin.issued_at = origin.latest_issued_at;
  const auto open = last_opens_.find(controller);
  if (open == last_opens_.end() || is_issued_after(open->second, latest_origin))
    check_command(controller, origin);
}

void CommandOrder::record_command(NodeId controller, Kind kind, CommandOrigin origin) {
  const SteadyTime now = std::chrono::steady_clock::now();
  origin.issued_at = origin.issued_at.value_or(now);
  if (kind == Kind::kOpen) {
    last_opens_[controller] = origin;
  } else {
    last_opens_.erase(controller);
  }
  // Only a close is never dated too early.
  if (kind != Kind::kClose) origin.issued_at = now;
  std::vector<CommandOrigin>& entries = entries_[{controller, kind}];
  if (const auto own = std::ranges::find(entries, origin.channel, &CommandOrigin::channel);
      own != entries.end()) {
    own->issued_at = std::max(own->issued_at, origin.issued_at);
    own->connected_at = std::max(own->connected_at, origin.connected_at);
  } else {
    entries.push_back(origin);
  }
  std::ranges::sort(entries, std::greater{}, &CommandOrigin::issued_at);
  if (entries.size() > 2) entries.pop_back();
}

bool CommandOrder::has_later_command(NodeId controller, Kind kind,
                                     const CommandOrigin& origin) const {
  const auto is_later = [&origin](const CommandOrigin& entry) {
    return is_issued_after(entry, origin);
  };
  const auto entries = entries_.find({controller, kind});
  return entries != entries_.end() && std::ranges::any_of(entries->second, is_later);
}

}  // namespace fieldmesh::daemon
