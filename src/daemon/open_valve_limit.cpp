#include "daemon/open_valve_limit.h"

#include "pump/store_error.h"
#include "pump/valve_position.h"
#include "pump/valve_status.h"

namespace fieldmesh::daemon {
namespace {

/// The refused opens of one block share a scan of the counted valves.
constexpr std::chrono::milliseconds kMinReleaseInterval{20};
/// A controller's clock is slow by less than one part in this many.
constexpr int kClockDriftDivisor = 5000;

/// Returns a lower bound of the age of each controller's last open, if that is of this host's boot.
std::map<NodeId, Duration> find_open_ages(const std::vector<ValveEvent>& events,
                                          const HostClocks& clocks) {
  std::map<NodeId, Duration> ages;
  for (const auto& [controller, kind, time] : events) {
    const bool is_open =
        kind == ValveEventKind::kOperatorOpen || kind == ValveEventKind::kProgramOpen;
    if (!is_open || time.boot_id != clocks.boot_id) continue;
    Duration& age = ages.try_emplace(controller, Duration::max()).first->second;
    age = std::min<Duration>(age, clocks.uptime - time.uptime);
  }
  return ages;
}

}  // namespace

void OpenValveLimit::check_open(NodeId controller, std::optional<std::uint64_t> request_max_count) {
  if (max_count_ || request_max_count) load_stored_opens();
  if (const auto entry = deadlines_.find(controller); entry != deadlines_.end()) {
    const bool is_staged =
        pump_.get_staged_commands().count_commands(controller, MessageKind::kValve) > 0;
    if (is_staged || !has_closed(controller, entry->second)) return;
    deadlines_.erase(entry);
  }
  const std::size_t max_count =
      std::min<std::size_t>(max_count_.value_or(SIZE_MAX), request_max_count.value_or(SIZE_MAX));
  const auto has_capacity = [&] { return deadlines_.size() < max_count; };
  if (!has_capacity() && read_uptime() >= next_release_time_) release_closed_valves();
  if (has_capacity()) return;
  throw client::RequestFailure(
      "open_limit",
      fmt::format("the limit is {} open valve(s), and {} other(s) are open or not confirmed as "
                  "closed; {} must be confirmed as closed first, and that of a silent controller "
                  "counts until its open's expiry and duration have passed, even after a close",
                  max_count, deadlines_.size(), deadlines_.size() + 1 - max_count));
}

void OpenValveLimit::record_open(NodeId controller, MessageId id, Duration lifetime) {
  auto& [any_open, last_open, last_open_id] = deadlines_[controller];
  last_open_id = id;
  last_open = read_uptime() + lifetime + lifetime / kClockDriftDivisor;
  any_open = std::max(any_open, last_open);
}

client::Json OpenValveLimit::describe_usage(const client::Request& request) {
  request.reject_unknown_fields();
  load_stored_opens();
  release_closed_valves();
  return {{"max_open", max_count_ ? client::Json(*max_count_) : client::Json()},
          {"open_count", deadlines_.size()}};
}

void OpenValveLimit::load_stored_opens() {
  if (has_loaded_opens_) return;
  const HostClocks clocks = host_.read_clocks();
  pump_.commit_commands();  // The store must show every accepted open.
  std::map<NodeId, Duration> ages;
  try_store_access([&] { ages = find_open_ages(host_.load_valve_events(), clocks); });
  try {
    for (const ControllerStatus& controller : pump_.list_controllers()) {
      if (is_confirmed_closed(controller.id)) continue;
      const auto known_age = ages.find(controller.id);
      std::vector<Duration> remaining_times;
      for (const Command& open : list_unended_opens(store_, controller.id)) {
        const ValveCommand command = make_valve_status(open).command;
        // The wall clock may be ahead, so it can only lower the age.
        const Duration age =
            known_age != ages.end()
                ? known_age->second
                : std::clamp(clocks.wall_time - open.created_at, 0ms, clocks.uptime);
        remaining_times.push_back(command.expiry + command.duration -
                                  std::max<Duration>(age, host_.compute_min_age(open.created_at)));
      }
      if (!remaining_times.empty())
        record_open(controller.id, {}, std::ranges::max(remaining_times));
    }
  } catch (const StoreError& error) {
    throw client::RequestFailure(client::kStorageFailure, error.what());
  }
  has_loaded_opens_ = true;
}

void OpenValveLimit::release_closed_valves() {
  pump_.commit_commands();  // The store must show every accepted open.
  std::erase_if(deadlines_,
                [this](const auto& entry) { return has_closed(entry.first, entry.second); });
  next_release_time_ = read_uptime() + kMinReleaseInterval;
}

bool OpenValveLimit::has_closed(NodeId controller, const Deadlines& deadlines) const {
  const Duration now = read_uptime();
  if (now >= deadlines.any_open) return true;
  bool is_closed = false;
  try_store_access([&] {
    is_closed = is_confirmed_closed(controller);
    if (is_closed || now < deadlines.last_open) return;
    const std::vector<Command> newest = store_.list_valve_commands(controller, 1);
    is_closed = !newest.empty() && newest[0].id == deadlines.last_open_id &&
                make_valve_status(newest[0]).state == ValveCommandState::kApplied;
  });
  return is_closed;
}

bool OpenValveLimit::is_confirmed_closed(NodeId controller) const {
  const ValvePosition position = pump_.get_valve_state(controller).position;
  return position == ValvePosition::kClosed ||
         (position == ValvePosition::kUnknown && is_closed_by_commands(store_, controller));
}

}  // namespace fieldmesh::daemon
