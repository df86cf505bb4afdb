#include "harness/random_scenario.h"

#include <algorithm>

#include "harness/graph.h"
#include "harness/random_faults.h"
#include "harness/random_field.h"
#include "radio/profile_names.h"

namespace fieldmesh::harness {
namespace {

/// Bounds the cost of a run: messages per second times their mean hop count.
constexpr double kMaxHopsPerSecond = 250;
constexpr double kFaultFreeTrafficS = 30;
/// Backfills do not prolong the drain, so they must end while there is traffic.
constexpr double kBackfillTrafficS = 420;
constexpr std::size_t kMaxMoveFieldSize = 60;
constexpr double kDrainS = 400;
constexpr int kMaxHistoryIdCount = 64'000;
/// The ids of a history follow those of the field, and must stay below kIndexedIdLimit.
constexpr int kMaxIdBeforeHistory = 60'000;

std::string_view draw_power(Sampler& sampler) {
  const bool is_low = sampler.draw_boolean(0.5);
  return kPowerNames[to_underlying(is_low ? PowerMode::kLow : PowerMode::kAlwaysOn)];
}

std::string draw_traffic(Sampler& sampler, const RandomField& field, const RadioProfile& profile) {
  // Overload is affordable only on the slowest profile and a field of few hops.
  const bool is_overloaded = profile == kOqpsk250k && field.pump_count <= 3 &&
                             field.mean_hop_count < 5 && sampler.draw_boolean(0.3);
  const double channel_share = is_overloaded ? sampler.draw_real(0.3, 0.6) * field.pump_count
                                             : sampler.draw_real(0.005, 0.04);
  double rate = channel_share / to_seconds(profile.get_airtime(kMaxAirFrameBytes));
  if (!is_overloaded) rate = std::min(rate, kMaxHopsPerSecond / field.mean_hop_count);

  const double interval_s = std::max(double(field.nodes.size()) / rate, is_overloaded ? 0.2 : 2.0);
  const int reading_bytes = sampler.draw_choice({200, 200, 200, 64, 4});
  const bool is_synchronized = sampler.draw_boolean(0.2);
  const double command_rate = std::min(rate * sampler.draw_real(0.02, 0.3), 3.0);
  const double zipf_exponent = sampler.draw_real(0, 2);
  return fmt::format(
      "[traffic]\nreading_interval_s = {:.2f}\nreading_bytes = {}\nsynchronized = {}\n"
      "commands_per_s = {:.2f}\ncommand_zipf_exponent = {:.1f}\n",
      interval_s, reading_bytes, is_synchronized,
      std::max(command_rate / field.pump_count, field.pump_count > 3 ? 0.01 : 0), zipf_exponent);
}

/// True for one seed in ten. The seeds that tests and the journal name are excluded, so that they
/// keep their scenarios.
bool is_limit_seed(std::uint64_t seed) {
  constexpr std::array<std::uint64_t, 14> kRecordedSeeds{2245,    3105,    7315,    10535,  17535,
                                                         25725,   60625,   741935,  788745, 810085,
                                                         1204795, 1404505, 3001285, 3001335};
  const bool is_in_recorded_campaign = seed < 2000 || (seed >= 7'000'000 && seed < 7'020'000);
  return seed % 10 == 5 && !is_in_recorded_campaign &&
         std::ranges::count(kRecordedSeeds, seed) == 0;
}

/// The run's own orders must still fit in the order log.
std::string draw_history(Sampler& sampler) {
  const int revoked_count = sampler.draw_choice({1000, 8000, 8000, 25'000, kMaxHistoryIdCount});
  const int order_count = sampler.draw_choice({8, 8, 60, 200});
  const int missed_order_count = sampler.draw_integer(1, order_count - 1);
  return fmt::format("\n[history]\nrevoked_count = {}\norder_count = {}\nmissed_order_count = {}\n",
                     revoked_count, order_count, missed_order_count);
}

/// True if `field` is small, and each of its controllers can reach each of several pumps.
bool allows_moves(const RandomField& field, std::uint64_t seed) {
  if (field.pump_count < 2 || field.nodes.size() > kMaxMoveFieldSize) return false;
  const std::vector<NodeIndex> components = label_components(
      Field(field.nodes, kRandomRangeM, seed), [](NodeIndex, NodeIndex) { return true; });
  return std::ranges::max(components) == 0;
}

}  // namespace

std::string generate_random_scenario(std::uint64_t seed) {
  seed &= INT64_MAX;  // The largest integer of TOML.
  Sampler sampler(seed);
  const bool is_at_limits = is_limit_seed(seed);
  const bool has_many_pumps = is_at_limits && sampler.draw_boolean(0.5);
  const bool has_history = is_at_limits && (!has_many_pumps || sampler.draw_boolean(0.2));
  const int max_id = has_history ? kMaxIdBeforeHistory : int{kMaxNodeId};
  const RandomField field = has_many_pumps ? draw_many_pump_field(sampler, seed, max_id)
                                           : draw_field(sampler, seed, max_id);
  const RadioProfile profile = sampler.draw_choice({kGfsk2m, kGfsk2m, kGfsk1m, kOqpsk250k});
  const double loss = sampler.draw_choice({0.0, 0.05, 0.05, 0.1, 0.2});
  const std::string_view power = draw_power(sampler);
  const int warmup_s = sampler.draw_choice({0, 20, 60, 60, 120});
  const int fault_phase_s = sampler.draw_integer(40, 160);

  std::string text = fmt::format(
      "# Random scenario {0}: {1} layout, faults until {2} s.\n"
      "seed = {0}\nwarmup_s = {3}\nduration_s = {4}\ndrain_s = {5}\n\n"
      "[radio]\nprofile = \"{6}\"\nrange_m = {7}\nloss = {8}\npower = \"{9}\"\n\n",
      seed, field.layout_name, fault_phase_s, warmup_s, fault_phase_s + kFaultFreeTrafficS, kDrainS,
      radio::get_profile_name(profile), kRandomRangeM, loss, power);
  text += draw_traffic(sampler, field, profile);
  if (has_history) text += draw_history(sampler);
  text += is_at_limits ? draw_limit_events(sampler, field, fault_phase_s, has_history)
                       : draw_fault_events(sampler, field, fault_phase_s);
  return text + '\n' + format_field(field);
}

std::string generate_move_scenario(std::uint64_t seed) {
  seed &= INT64_MAX;
  Sampler sampler(seed);
  RandomField field = draw_field(sampler, seed);
  while (!allows_moves(field, seed)) field = draw_field(sampler, seed);
  const double loss = sampler.draw_choice({0.0, 0.05, 0.1});
  const std::string_view power = draw_power(sampler);
  const int fault_phase_s = sampler.draw_integer(60, 240);
  const int reading_interval_s = sampler.draw_choice({10, 30});
  const std::string settings = fmt::format(
      "# Random scenario {0} with moves: {1} layout, faults until {2} s.\n"
      "seed = {0}\nwarmup_s = 20\nduration_s = {3}\ndrain_s = {4}\n\n"
      "[radio]\nrange_m = {5}\nloss = {6}\npower = \"{7}\"\n\n"
      "[traffic]\nreading_interval_s = {8}\ncommands_per_s = 0.05\n",
      seed, field.layout_name, fault_phase_s, fault_phase_s + kBackfillTrafficS, kDrainS,
      kRandomRangeM, loss, power, reading_interval_s);
  return settings + draw_move_events(sampler, field, fault_phase_s) + '\n' + format_field(field);
}

}  // namespace fieldmesh::harness
