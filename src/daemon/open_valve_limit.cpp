#include "daemon/open_valve_limit.h"

#include "pump/store_error.h"
#include "pump/valve_position.h"
#include "pump/valve_status.h"
#include "pump_store/system_wall_clock.h"

namespace fieldmesh::daemon {
namespace {

/// The refused opens of one block share a scan of the counted valves.
constexpr std::chrono::milliseconds kMinReleaseInterval{20};
/// A controller's clock is slow by less than one part in this many.
constexpr int kClockDriftDivisor = 5000;
/// More than a controller's queue and its unknown commands hold together.
constexpr std::size_t kMaxScannedCount = 4096;

}  // namespace

void OpenValveLimit::check_open(NodeId controller, std::optional<std::uint64_t> request_max_count) {
  if (!max_count_ && !request_max_count) return;
  const std::size_t max_count =
      std::min<std::size_t>(max_count_.value_or(SIZE_MAX), request_max_count.value_or(SIZE_MAX));
  load_stored_opens();
  const auto count_others = [&] { return deadlines_.size() - deadlines_.count(controller); };
  const auto has_capacity = [&] { return count_others() < max_count; };
  if (!has_capacity() && std::chrono::steady_clock::now() >= next_release_time_)
    release_closed_valves();
  if (has_capacity()) return;
  throw client::RequestFailure(
      "open_limit",
      fmt::format("the limit is {} open valve(s), and {} other(s) are open or not confirmed as "
                  "closed; {} must be confirmed as closed first, and that of a silent controller "
                  "counts until its open's expiry and duration have passed, even after a close",
                  max_count, count_others(), count_others() + 1 - max_count));
}

void OpenValveLimit::record_open(NodeId controller, Duration lifetime) {
  auto& deadline = deadlines_[controller];
  deadline = std::max(deadline,
                      std::chrono::steady_clock::now() + lifetime + lifetime / kClockDriftDivisor);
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
  const WallTime now = get_system_time();
  try {
    for (const ControllerStatus& controller : node_.list_controllers()) {
      if (is_confirmed_closed(controller.id)) continue;
      // An unknown command does not end an earlier opening, so the scan goes past it.
      for (const Command& command : store_.list_valve_commands(controller.id, kMaxScannedCount)) {
        const ValveCommandStatus status = make_valve_status(command);
        if (is_without_effect(status.state)) continue;
        const bool is_applied = status.state == ValveCommandState::kApplied;
        if (status.command.action == ValveAction::kOpen) {
          const auto age = std::max(now - status.created_at, {});
          const auto lifetime = status.command.expiry + status.command.duration;
          // An opening that the controller reports counts even if the wall clock is ahead.
          const ValveState state = node_.get_valve_state(controller.id);
          if (age < lifetime)
            record_open(controller.id, lifetime - age);
          else if (state.position == ValvePosition::kOpen)
            record_open(controller.id, lifetime);
        }
        if (is_applied) break;
      }
    }
  } catch (const StoreError& error) {
    throw client::RequestFailure(client::kStorageFailure, error.what());
  }
  has_loaded_opens_ = true;
}

void OpenValveLimit::release_closed_valves() {
  node_.commit_commands();  // The store must show every accepted open.
  const auto now = std::chrono::steady_clock::now();
  std::erase_if(deadlines_, [&](const auto& entry) {
    bool is_closed = now >= entry.second;
    if (!is_closed) try_store_access([&] { is_closed = is_confirmed_closed(entry.first); });
    return is_closed;
  });
  next_release_time_ = std::chrono::steady_clock::now() + kMinReleaseInterval;
}

bool OpenValveLimit::is_confirmed_closed(NodeId controller) const {
  const ValvePosition position = node_.get_valve_state(controller).position;
  return position == ValvePosition::kClosed ||
         (position == ValvePosition::kUnknown && is_closed_by_commands(store_, controller));
}

}  // namespace fieldmesh::daemon
