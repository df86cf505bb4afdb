// Measures the CPU time of the medium under TreeTraffic, and prints the statistics that an
// optimization must preserve.
#include <fmt/format.h>

#include <CLI/CLI.hpp>
#include <ctime>

#include "radio/tree_traffic.h"

namespace fieldmesh::radio {
namespace {

double get_cpu_seconds() { return static_cast<double>(std::clock()) / CLOCKS_PER_SEC; }

void run_benchmark(const TreeTrafficOptions& options, int duration_s) {
  TreeTraffic traffic(options);
  const double setup_s = get_cpu_seconds();
  traffic.run_until(std::chrono::seconds(duration_s));
  const double run_s = get_cpu_seconds() - setup_s;

  double charge = 0;
  for (NodeIndex node = 0; node < options.node_count; ++node) {
    charge += traffic.get_medium().get_usage(node).get_charge_millicoulombs();
  }
  const MediumCounters& counters = traffic.get_medium().get_counters();
  const TreeTrafficTotals& totals = traffic.get_totals();
  fmt::print(
      "setup_s={:.2f} run_s={:.2f} ns_per_frame={:.0f} frames={} collisions={} offered={} "
      "delivered={} broadcasts={} broadcast_receptions={} mean_current_ma={:.4f}\n",
      setup_s, run_s, 1e9 * run_s / static_cast<double>(counters.frame_count), counters.frame_count,
      counters.collision_count, totals.offered_count, totals.delivered_count,
      totals.broadcast_count, totals.broadcast_reception_count,
      charge / options.node_count / duration_s);
}

}  // namespace
}  // namespace fieldmesh::radio

int main(int argc, char** argv) try {
  fieldmesh::radio::TreeTrafficOptions options;
  int duration_s = 10;
  CLI::App app("Benchmark of the radio medium with 40,000 nodes");
  app.add_flag("--low-power", options.is_low_power, "Sample instead of listening continuously");
  app.add_option("--duration", duration_s, "Virtual seconds")->check(CLI::PositiveNumber);
  app.add_option("--seed", options.seed, "Seed of the field and the traffic");
  CLI11_PARSE(app, argc, argv);
  fieldmesh::radio::run_benchmark(options, duration_s);
} catch (const std::exception& error) {
  std::fprintf(stderr, "%s\n", error.what());
  return 1;
}
