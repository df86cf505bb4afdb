// How far a pump's controllers have come with the pump's newest image; see docs/updates.md.
#pragma once

#include <map>

#include "client/protocol_json.h"
#include "core/firmware_report.h"

namespace fieldmesh::client {

Json encode_firmware_report(const FirmwareReport& report);

/// Returns `controller_count`, `counts`, `straggler_count` and the first `stragglers`. A controller
/// that has not reported has a default report.
Json summarize_firmware_progress(std::uint32_t serial,
                                 const std::map<NodeId, FirmwareReport>& reports);

}  // namespace fieldmesh::client
