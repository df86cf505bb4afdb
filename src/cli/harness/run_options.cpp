#include "cli/harness/run_options.h"

#include <charconv>

#include "harness/random_scenario.h"
#include "host/file.h"

namespace fieldmesh {
namespace {

std::string generate_scenario(const RunOptions& options) {
  const std::uint64_t seed = options.random_seed.value_or(0);
  return options.has_moves ? harness::generate_move_scenario(seed)
                           : harness::generate_random_scenario(seed);
}

Result<harness::Scenario> read_scenario(const RunOptions& options) {
  if (options.random_seed) {
    return harness::parse_scenario(generate_scenario(options), "random");
  }
  if (options.scenario_path.empty()) return make_input_error("SCENARIO or --random is required");
  return harness::load_scenario(options.scenario_path);
}

/// Runs before the scenario, so that an unusable directory is reported at once, and a random
/// scenario is on disk even if its run crashes.
Result<> prepare_output_directory(const RunOptions& options) {
  FIELDMESH_TRY(ensure_directory(options.output_directory));
  if (!options.random_seed) return {};
  return write_file_atomically(options.output_directory / "scenario.toml",
                               generate_scenario(options));
}

}  // namespace

CLI::Option* add_seed_option(CLI::App& command, const std::string& name,
                             std::optional<std::uint64_t>& seed, const std::string& description) {
  // CLI11's own conversion saturates on overflow, and reads a leading zero as octal.
  const auto parse_seed = [name, &seed](const std::string& text) {
    const char* const end = text.data() + text.size();
    const auto [parsed_end, error] = std::from_chars(text.data(), end, seed.emplace());
    if (error == std::errc{} && parsed_end == end && seed <= std::uint64_t{INT64_MAX}) return;
    throw CLI::ValidationError(
        name, fmt::format("must be an integer from 0 to {}, but is {:?}", INT64_MAX, text));
  };
  return command.add_option_function<std::string>(name, parse_seed, description)->type_name("SEED");
}

void add_run_options(CLI::App& command, RunOptions& options) {
  CLI::Option* path = command.add_option("SCENARIO", options.scenario_path,
                                         "Scenario file (TOML), or a roster (.csv)");
  command
      .add_option("-o,--output", options.output_directory,
                  "Directory for history.jsonl, report.json and report.html")
      ->type_name("DIR");
  CLI::Option* seed =
      add_seed_option(command, "--seed", options.seed, "Override the scenario's seed");
  CLI::Option* random =
      add_seed_option(command, "--random", options.random_seed, "Generate the scenario from a seed")
          ->excludes(path)
          ->excludes(seed);
  command
      .add_flag("--moves", options.has_moves, "With --random: move controllers among the faults")
      ->needs(random);
}

Result<std::unique_ptr<harness::ScenarioRun>> prepare_run(const RunOptions& options) {
  FIELDMESH_TRY_ASSIGN(harness::Scenario scenario, read_scenario(options));
  if (options.seed) scenario.seed = *options.seed;
  FIELDMESH_TRY_ASSIGN(auto run, add_context(options.scenario_path.native(),
                                             harness::ScenarioRun::create(std::move(scenario))));
  if (options.output_directory.empty()) return run;
  if (const Result<> prepared = prepare_output_directory(options); !prepared) {
    return make_input_error("--output: {}", prepared.error().message);
  }
  return run;
}

Result<> conclude_run(harness::ScenarioRun& run, const harness::Measurements& measurements,
                      const RunOptions& options, Output& output) {
  FIELDMESH_TRY_ASSIGN(const harness::Outcome outcome,
                       harness::finish_run(run, measurements, options.output_directory));
  if (options.random_seed && !outcome.violations.empty()) {
    fmt::print(stderr, "{}\n", generate_scenario(options));
  }
  output.print_result(outcome.report, outcome.summary);
  if (outcome.violations.empty()) return {};
  FIELDMESH_TRY(harness::check_conclusive(outcome));
  const std::string arguments =
      options.random_seed
          ? fmt::format("--random {}{}", *options.random_seed, options.has_moves ? " --moves" : "")
          : fmt::format("{} --seed {}", options.scenario_path.native(), run.get_scenario().seed);
  return make_failure("a promise was violated; to reproduce: fieldmesh {} {}",
                      measurements.backend == "cluster" ? "cluster run" : "sim", arguments);
}

}  // namespace fieldmesh
