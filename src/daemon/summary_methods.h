// The local socket's methods that return the summaries of a pump and of its peers.
#pragma once

#include "daemon/node_role.h"
#include "pump/pump_node.h"

namespace fieldmesh::daemon {

/// What the methods use of a PumpNode.
struct SummarizedPump {
  SummaryExchange& exchange;
  const RevocationLog& revocations;
  bool is_quarantined = false;

  static SummarizedPump from_node(PumpNode& node) {
    return {node.get_summary_exchange(), node.get_revocation_log(),
            node.get_quarantine().is_active()};
  }
};

/// Returns nullopt if `method` is none of them. Throws RequestFailure if `request` is invalid.
std::optional<Json> execute_summary_method(const SummarizedPump& pump, std::string_view method,
                                           Request& request);

}  // namespace fieldmesh::daemon
