#include <spdlog/sinks/stdout_sinks.h>
#include <spdlog/spdlog.h>

#include <asio/signal_set.hpp>

#include "cli/harness/commands.h"
#include "harness/field.h"
#include "harness/layout.h"
#include "radio/profile_names.h"
#include "radio/udp/endpoint.h"
#include "radio/udp/real_time_medium.h"

namespace fieldmesh {
namespace {

struct MediumCommandOptions {
  std::filesystem::path scenario_path;
  std::string roster_path;
  std::string listen_address = "127.0.0.1:7400";
};

Result<harness::Scenario> read_scenario(const MediumCommandOptions& options) {
  if (!options.scenario_path.empty()) return harness::load_scenario(options.scenario_path);
  if (options.roster_path.empty()) return make_input_error("SCENARIO or --roster is required");
  // A JSON string is also a TOML string.
  const std::string quoted_path = nlohmann::json(options.roster_path).dump();
  return harness::parse_scenario("field.roster = " + quoted_path, "--roster");
}

void print_start(const radio::RealTimeMedium& medium, const harness::Scenario& scenario,
                 std::size_t node_count, Output& output) {
  const std::string address = radio::format_endpoint(medium.get_endpoint());
  const std::string_view profile = radio::get_profile_name(scenario.mesh.profile);
  output.print_result({{"event", "listening"},
                       {"address", address},
                       {"node_count", node_count},
                       {"profile", profile}},
                      fmt::format("Listening on {} for {} nodes with profile {}. Stop with Ctrl-C.",
                                  address, node_count, profile));
}

void print_summary(radio::RealTimeMedium& medium, Output& output) {
  const radio::MediumCounters& counters = medium.get_medium().get_counters();
  const radio::RealTimeStatistics statistics = medium.get_statistics();
  const double max_lag_s = harness::to_seconds(statistics.max_lag);
  output.print_result(
      {{"event", "stopped"},
       {"attached_node_count", statistics.attached_node_count},
       {"frame_count", counters.frame_count},
       {"collision_count", counters.collision_count},
       {"max_frame_bytes", counters.max_frame_bytes},
       {"frames_by_type", counters.get_counts_by_type_name()},
       {"datagram_count", statistics.received_datagram_count},
       {"rejected_datagram_count", statistics.rejected_datagram_count},
       {"late_count", statistics.late_count},
       {"max_lag_s", max_lag_s}},
      fmt::format("Stopped after {} frames and {} collisions. Fell behind real time {} times; the "
                  "maximum lag was {:.3f} s.",
                  counters.frame_count, counters.collision_count, statistics.late_count,
                  max_lag_s));
}

Result<> run_medium(const MediumCommandOptions& options, Output& output) {
  FIELDMESH_TRY_ASSIGN(const auto endpoint,
                       add_context("--listen", radio::resolve_endpoint(options.listen_address)));
  FIELDMESH_TRY_ASSIGN(const harness::Scenario scenario, read_scenario(options));
  FIELDMESH_TRY_ASSIGN(auto nodes, harness::generate_layout(scenario));
  const harness::Field field(std::move(nodes), scenario.range_m, scenario.seed);
  std::vector<NodeId> node_ids;
  for (const harness::FieldNode& node : field.get_nodes()) node_ids.push_back(node.id);

  spdlog::set_default_logger(spdlog::stderr_logger_st("medium"));
  asio::io_context io_context;
  std::optional<radio::RealTimeMedium> medium;
  try {
    medium.emplace(io_context, endpoint, node_ids, field.get_links(),
                   radio::MediumOptions{scenario.mesh.profile, scenario.loss, scenario.seed});
  } catch (const std::system_error& error) {
    return make_failure("cannot listen on {}: {}", options.listen_address, error.code().message());
  }
  asio::signal_set signals(io_context, SIGINT, SIGTERM);
  signals.async_wait([&](std::error_code /*error*/, int /*signal*/) { io_context.stop(); });

  print_start(*medium, scenario, node_ids.size(), output);
  io_context.run();
  print_summary(*medium, output);
  return {};
}

}  // namespace

void add_medium_command(CLI::App& parent) {
  CLI::App& command = kMediumCommand.add_to(parent);
  auto& options = bind_action(command, run_medium);
  CLI::Option* scenario =
      command.add_option("SCENARIO", options.scenario_path,
                         "Scenario file (TOML); only its seed, [field] and [radio] are used");
  command
      .add_option("--roster", options.roster_path,
                  "Use the positions of a roster (CSV) and the default radio settings")
      ->type_name("FILE")
      ->excludes(scenario);
  command
      .add_option("--listen", options.listen_address,
                  "UDP address, which has no authentication; port 0 selects a free port")
      ->type_name("HOST:PORT")
      ->capture_default_str();
}

}  // namespace fieldmesh
