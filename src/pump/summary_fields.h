// The encoding of a summary's fields, by themselves or as the changes to an earlier summary.
// docs/summaries.md has the bytes.
#pragma once

#include "pump/summary.h"

namespace fieldmesh {

/// Encodes all but `pump_id`, `version` and `digest`. `base` is null, or an earlier summary of the
/// same pump.
ByteVector encode_summary_fields(const Summary& summary, const SignedSummary* base);
/// Returns nullopt if `bytes` are malformed, or if they have a base and that is not `base`.
[[nodiscard]] std::optional<Summary> parse_summary_fields(NodeId pump_id, SummaryVersion version,
                                                          const StateDigest& digest, ByteView bytes,
                                                          const SignedSummary* base);

}  // namespace fieldmesh
