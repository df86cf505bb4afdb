#pragma once

#include "harness/measurements.h"
#include "harness/report/traffic_report.h"

namespace fieldmesh::harness {

/// The page of web/report, with a placeholder for its data.
extern const char* const kReportPageTemplate;

/// Returns a self-contained page. web/report/types.d.ts describes the data that it embeds.
std::string render_html_report(const Evidence& evidence, const TrafficReport& traffic,
                               std::span<const NodeUsage> usage, Json report);

}  // namespace fieldmesh::harness
