// Changes and shows the settings of a pump's controllers. docs/settings.md describes the result.
#pragma once

#include "client/pump_summaries.h"
#include "client/valve_client.h"
#include "host/setting_changes.h"

namespace fieldmesh::client {

/// The reply to one request for this many fits in a line of the local socket.
inline constexpr std::size_t kMaxConfigControllerCount = 200;

/// Returns an object with the values that are set.
Json encode_setting_values(const Settings& settings);

/// With `changes`, as for parse_setting_changes(), they are stored first. `selection` is a result
/// of ValveClient::select_valves(), or select_one_controller().
Result<Json> request_settings(const RequestSender& send_request, const Json& selection,
                              const std::optional<std::string>& changes);

/// Fails unless the pump of `valves` owns `controller`.
Reply<Json> select_one_controller(ValveClient& valves, NodeId controller);

}  // namespace fieldmesh::client
