// What `fieldmesh lockout` and `fieldmesh farm` share: a connection to any pump, and the site list.
#pragma once

#include "cli/node_connection.h"
#include "client/pump_summaries.h"

namespace fieldmesh {

struct PumpQueryOptions {
  ConnectionOptions connection;
  std::optional<std::string> site_list_path;
};

/// Adds --socket, --timeout and --sites.
void add_pump_query_options(CLI::App& command, PumpQueryOptions& options);
/// Connects to a pump, and returns the site list. Unless `needs_sites`, a default list that is
/// unreadable gives a warning and an empty result.
[[nodiscard]] Result<std::vector<Site>> start_pump_query(NodeConnection& connection,
                                                         const PumpQueryOptions& options,
                                                         bool needs_sites = true);
client::RequestSender make_request_sender(NodeConnection& connection);
/// Returns a text such as "5 s" or "3 days".
std::string format_age(Duration age);

}  // namespace fieldmesh
