// The end of a run: check the promises and write the output files.
#pragma once

#include <filesystem>

#include "harness/measurements.h"
#include "harness/scenario_run.h"

namespace fieldmesh::harness {

// NOLINTNEXTLINE(bugprone-exception-escape): raised inside the constructor of a null JSON value.
struct Outcome {
  /// The contents of report.json.
  nlohmann::ordered_json report;
  /// A few lines for a terminal.
  std::string summary;
  /// The first 10,000 of each check. Empty if every promise held.
  std::vector<Violation> violations;
};

/// Returns an error that names the host's lag, if that can explain every violation.
[[nodiscard]] Result<> check_conclusive(const Outcome& outcome);

/// Writes history.jsonl, report.json and report.html, unless `output_directory` is empty.
[[nodiscard]] Result<Outcome> finish_run(ScenarioRun& run, const Measurements& measurements,
                                         const std::filesystem::path& output_directory);

}  // namespace fieldmesh::harness
