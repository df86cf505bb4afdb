// A controller's diagnostics, as the local socket and the HTTP API show them.
#pragma once

#include "client/protocol_json.h"
#include "pump/controller_record.h"

namespace fieldmesh {

struct Diagnostics {
  /// Without the queued messages that the pump has stored since.
  DeviceReport report;
  PumpTime reported_at{};
  /// Acknowledged messages that the controller has yet to send again. The record does not have it.
  std::size_t refill_count = 0;
  PumpTime cloned_at{};
};

/// Returns nullopt if the controller has sent no report.
std::optional<Diagnostics> make_diagnostics(const ControllerRecord& record);

client::Json encode_device_report_json(const DeviceReport& report);
client::Json encode_diagnostics(const Diagnostics& diagnostics);
client::Json encode_neighbors(const LinkReports& links);

}  // namespace fieldmesh
