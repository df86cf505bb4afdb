#include "daemon/command_sequencer.h"

#include <unistd.h>

#include <algorithm>
#include <ctime>
#include <fstream>
#include <sstream>
#include <tuple>
#include <utility>

namespace fieldmesh::daemon {
namespace {

/// Exceeds every expiry, and cannot overflow a time.
constexpr std::chrono::milliseconds kMaxWait = std::chrono::years{100};
/// A shorter wait does not let one open supersede another.
constexpr std::chrono::seconds kMinCommandDelay{1};

std::chrono::seconds get_wait(const CommandOrigin& origin) {
  const SteadyTime now = std::chrono::steady_clock::now();
  return std::chrono::floor<std::chrono::seconds>(now - origin.issued_at.value_or(now));
}

bool has_same_channel(const CommandOrigin& command, const CommandOrigin& other) {
  return command.channel && command.channel == other.channel;
}

bool is_issued_after(const CommandOrigin& command, const CommandOrigin& other) {
  // A connection that its client has abandoned can still hold unread requests.
  return command.bounds.earliest > other.bounds.latest ||
         (has_same_channel(command, other) &&
          std::tie(command.channel_sequence, command.connected_at) >
              std::tie(other.channel_sequence, other.connected_at));
}

bool may_be_issued_after(const CommandOrigin& command, const CommandOrigin& other) {
  return has_same_channel(command, other) ? is_issued_after(command, other)
                                          : command.bounds.latest > other.issued_at;
}

}  // namespace

CommandOrigin take_command_origin(client::Request& request) {
  const SteadyTime now = std::chrono::steady_clock::now();
  const auto max_wait_ms = request.take_optional<std::uint64_t>("waited_ms");
  const auto min_wait_ms = request.take_optional<std::uint64_t>("min_waited_ms");
  const bool is_undelayed = request.take_optional<bool>("undelayed").value_or(false);
  CommandOrigin origin{
      .bounds = {now, now},
      .channel = request.take_optional<std::uint64_t>("channel"),
      .channel_sequence = request.take_optional<std::uint64_t>("channel_sequence").value_or(0),
      .connected_at = request.get_connection_time()};
  if (min_wait_ms > max_wait_ms)
    throw client::RequestFailure(client::kBadRequest, "min_waited_ms must not exceed waited_ms");
  if (!max_wait_ms) return origin;
  const auto subtract_wait = [&origin](std::uint64_t wait_ms) {
    return origin.connected_at -
           std::chrono::milliseconds(std::min<std::uint64_t>(wait_ms, kMaxWait.count()));
  };
  origin.bounds = {subtract_wait(*max_wait_ms), subtract_wait(min_wait_ms.value_or(*max_wait_ms))};
  // The earlier bound would refuse an open that was sent directly after the reply to a close.
  const bool uses_latest_time = is_undelayed && now - origin.bounds.earliest < kMinCommandDelay;
  origin.issued_at = uses_latest_time ? origin.bounds.latest : origin.bounds.earliest;
  return origin;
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

SteadyTime find_daemon_start_time() {
  constexpr int kStartTimeField = 22;  // See proc(5). Field 2 is the name, in parentheses.
  std::string text;
  std::getline(std::ifstream("/proc/self/stat"), text);
  std::istringstream fields(text.substr(text.rfind(')') + 1));
  for (int field = 3; field < kStartTimeField; ++field) fields >> text;
  std::int64_t tick_count = 0;
  timespec uptime{};
  if (!(fields >> tick_count) || ::clock_gettime(CLOCK_BOOTTIME, &uptime) != 0)
    return std::chrono::steady_clock::now();
  const auto age = std::chrono::seconds(uptime.tv_sec) + std::chrono::nanoseconds(uptime.tv_nsec) -
                   std::chrono::milliseconds(tick_count * std::milli::den / ::sysconf(_SC_CLK_TCK));
  return std::chrono::steady_clock::now() -
         std::clamp<std::chrono::nanoseconds>(age, {}, kMinCommandDelay);
}

void CommandSequencer::check_command(NodeId controller, const CommandOrigin& origin) const {
  if (!origin.issued_at) return;
  const std::chrono::seconds wait = get_wait(origin);
  std::string event;
  if (*origin.issued_at < started_at_) {
    event = "the pump restarted";
  } else if (has_later_command(controller, Kind::kClose, origin) ||
             has_later_command(controller, Kind::kCancel, origin) ||
             (wait >= kMinCommandDelay && has_later_command(controller, Kind::kOpen, origin))) {
    event = fmt::format("controller {} got another valve command", controller);
  } else if (wait >= kMinCommandDelay && *origin.issued_at < table_changed_at_) {
    event = "an order moved controllers";  // Another pump may have closed the valve.
  } else {
    return;
  }
  throw client::RequestFailure(
      client::kSuperseded,
      fmt::format("the command waited for up to {} s, during which {}", wait.count() + 1, event));
}

void CommandSequencer::record_table(AssignmentTableId table) {
  if (std::exchange(table_, table).value_or(table) != table)
    table_changed_at_ = std::chrono::steady_clock::now();
}

void CommandSequencer::check_cancel(NodeId controller, const CommandOrigin& origin) const {
  const auto open = last_opens_.find(controller);
  if (open == last_opens_.end() || is_issued_after(open->second, origin))
    check_command(controller, origin);
}

void CommandSequencer::record_command(NodeId controller, Kind kind, const CommandOrigin& origin) {
  if (kind == Kind::kOpen) {
    last_opens_[controller] = origin;
  } else {
    last_opens_.erase(controller);
  }
  std::vector<CommandOrigin>& entries = entries_[{controller, kind}];
  if (const auto own = std::ranges::find(entries, origin.channel, &CommandOrigin::channel);
      own != entries.end()) {
    own->bounds = {std::max(own->bounds.earliest, origin.bounds.earliest),
                   std::max(own->bounds.latest, origin.bounds.latest)};
    own->channel_sequence = std::max(own->channel_sequence, origin.channel_sequence);
    own->connected_at = std::max(own->connected_at, origin.connected_at);
  } else {
    entries.push_back(origin);
  }
  std::ranges::sort(entries, std::greater{},
                    [](const CommandOrigin& entry) { return entry.bounds.latest; });
  if (entries.size() > 2) entries.pop_back();
}

bool CommandSequencer::has_later_command(NodeId controller, Kind kind,
                                         const CommandOrigin& origin) const {
  const auto is_later = [&origin](const CommandOrigin& entry) {
    return may_be_issued_after(entry, origin);
  };
  const auto entries = entries_.find({controller, kind});
  return entries != entries_.end() && std::ranges::any_of(entries->second, is_later);
}

}  // namespace fieldmesh::daemon
