#include "station/service/command_delay.h"

#include "client/valve_client.h"
#include "station/system_wall_clock.h"

namespace fieldmesh::station {
namespace {

/// The resolution of an expiry.
constexpr std::chrono::seconds kMinDelay{1};
constexpr std::size_t kMaxComparedCommandCount = 100;

}  // namespace

void CommandChannel::start_command(SteadyTime time) {
  sent_at_ = time;
  while (!own_command_times_.empty() && own_command_times_.front().first + kMinDelay < time) {
    own_commands_.erase(own_command_times_.front().second);
    own_command_times_.pop_front();
  }
}

bool CommandChannel::is_delayed(const Json& request) const {
  const Json& method = request.at("method");
  return (method == "valve_open" || method == "valve_cancel") &&
         std::chrono::steady_clock::now() - sent_at_ >= kMinDelay;
}

void CommandChannel::apply_delay(const SqlitePumpStore& store,
                                 const std::vector<NodeId>& controllers, Json& request) const {
  const WallTime now = get_system_time();
  const auto delay = std::chrono::steady_clock::now() - sent_at_;
  const std::uint64_t delay_s = std::chrono::floor<std::chrono::seconds>(delay).count();
  const std::string id = request.value("request_id", "");
  bool is_retry = false;
  std::optional<NodeId> superseded;
  for (const NodeId controller : controllers) {
    const std::string stored_id =
        request.contains("controller") ? id : client::make_member_request_id(id, controller);
    is_retry = is_retry || store.find_request(stored_id) || store.find_cancel(stored_id);
    for (const Command& command : store.list_valve_commands(controller, kMaxComparedCommandCount)) {
      if (command.created_at >= now - delay && command.created_at <= now + kMinDelay &&
          !own_commands_.contains({controller, client::format_message_id(command.id)})) {
        superseded = controller;
      }
    }
  }
  // The node answers a retry with the stored command, and a refusal would deny that it exists.
  if (superseded && !is_retry) {
    throw ServiceError(
        "superseded",
        "the command waited for up to {} s, during which controller {} got another valve command",
        delay_s + 1, *superseded);
  }
  if (request.at("method") != "valve_open" || request.contains("expires_us")) return;
  const std::uint64_t expiry_s =
      request.value("expiry_s", static_cast<std::uint64_t>(client::kDefaultValveExpiry.count()));
  if (expiry_s > delay_s) {
    request["expiry_s"] = expiry_s - delay_s;
  } else if (!is_retry) {
    throw ServiceError(
        "expired",
        "expiry_s is {}, and the open waited for up to {} s before the station could execute it",
        expiry_s, delay_s + 1);
  }
}

void CommandChannel::record_command(const Json& command) {
  if (!command.contains("action") || command.contains("duplicate")) return;
  const CommandKey key{command.at("controller"), command.at("message_id")};
  own_commands_.insert(key);
  own_command_times_.emplace_back(std::chrono::steady_clock::now(), key);
}

}  // namespace fieldmesh::station
