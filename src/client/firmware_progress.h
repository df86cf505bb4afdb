// How far a pump's controllers have come with the pump's newest image; see docs/updates.md.
#pragma once

#include <map>

#include "client/protocol_json.h"
#include "core/firmware_counts.h"

namespace fieldmesh::client {

Json encode_firmware_report(const FirmwareReport& report);
/// Returns `serial` and the nonzero `counts`, or null without an image.
Json encode_firmware_counts(const FirmwareCounts& firmware);
/// Adds up the `firmware` of those `pumps` that are reachable, and have the current key and the
/// newest image. Lists the others in `unknown_pumps`. Returns null if none has an image.
Json sum_firmware_counts(const Json& pumps);

/// Returns `controller_count`, `counts`, `straggler_count` and the first `stragglers`. A controller
/// that has not reported has a default report.
Json summarize_firmware_progress(std::uint32_t serial,
                                 const std::map<NodeId, FirmwareReport>& reports);

}  // namespace fieldmesh::client
