// The output of `fieldmesh lifetime`. docs/lifetime.md describes it.
#pragma once

#include "harness/lifetime/lifetime_study.h"

namespace fieldmesh::harness {

/// Returns the contents of lifetime.json.
Json describe_lifetime(const ScenarioRun& run, const LifetimeOptions& options,
                       const LifetimeStudy& study);

/// Both take the result of describe_lifetime(). The summary has no final newline.
std::string format_lifetime_summary(const Json& report);
std::string format_panel_csv(const Json& report);

}  // namespace fieldmesh::harness
