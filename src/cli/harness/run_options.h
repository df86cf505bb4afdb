// What `fieldmesh sim` and `fieldmesh cluster run` share on the command line.
#pragma once

#include "cli/command.h"
#include "harness/outcome.h"

namespace fieldmesh {

struct RunOptions {
  std::filesystem::path scenario_path;
  /// If empty, no file is written.
  std::filesystem::path output_directory;
  std::optional<std::uint64_t> seed;
  /// Replaces `scenario_path` with a generated scenario.
  std::optional<std::uint64_t> random_seed;
  bool has_moves = false;
};

/// Adds an option that takes a decimal integer from 0 to INT64_MAX, the range of a scenario's seed.
CLI::Option* add_seed_option(CLI::App& command, const std::string& name,
                             std::optional<std::uint64_t>& seed, const std::string& description);

/// Adds SCENARIO, --output, --seed, --random and --moves.
void add_run_options(CLI::App& command, RunOptions& options);

/// Loads or generates the scenario, and creates the output directory.
[[nodiscard]] Result<std::unique_ptr<harness::ScenarioRun>> prepare_run(const RunOptions& options);

/// Checks the run, writes its files and prints its summary or report. A violation is an error, so
/// returning the result from the command sets the exit code.
[[nodiscard]] Result<> conclude_run(harness::ScenarioRun& run,
                                    const harness::Measurements& measurements,
                                    const RunOptions& options, Output& output);

}  // namespace fieldmesh
