#include <gmock/gmock.h>

#include "harness/random_scenario.h"
#include "harness/scripted_run.h"
#include "host/file.h"
#include "support/temporary_directory.h"

namespace fieldmesh::harness {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

constexpr std::string_view kField = "[field]\nnode_count = 20\nwidth_m = 300\nheight_m = 300\n";

std::string get_error(const std::string& toml_text) {
  const auto run = parse_scenario(toml_text).and_then(ScenarioRun::create);
  if (run) return "";
  EXPECT_EQ(run.error().kind, ErrorKind::kBadInput);
  return run.error().message;
}

TEST(Scenario, LoadsEveryBundledFile) {
  for (const auto& entry :
       std::filesystem::recursive_directory_iterator(FIELDMESH_SOURCE_DIR "/scenarios")) {
    if (entry.path().extension() != ".toml") continue;
    const Result<Scenario> scenario = load_scenario(entry.path());
    EXPECT_TRUE(scenario) << scenario.error().message;
  }
}

TEST(Scenario, OmittedPowerIsTheProductDefault) {
  EXPECT_EQ(parse_scenario(kField)->mesh.power_mode, MeshSettings{}.power_mode);
}

TEST(Scenario, SortsEventsByTimeThenFileOrder) {
  const auto scenario = parse_scenario(
      make_line_scenario(format_event(9, "heal") + format_event(0.5, "resume", "nodes = [2]") +
                         format_event(0.5, "kill", "nodes = [2]")));
  std::vector<Action> actions;
  for (const ScenarioEvent& event : scenario.value().events) actions.push_back(event.action);
  EXPECT_THAT(actions, ElementsAre(Action::kResume, Action::kKill, Action::kHeal));
}

TEST(Scenario, RejectsInvalidTablesWithKeyAndLine) {
  const std::vector<std::pair<std::string, std::string>> cases{
      {"widht_m = 1", "line 5: unknown key \"widht_m\" in field"},
      {"[raido]", "line 5: unknown key \"raido\""},
      {"pump_count = 21", "line 5: field.pump_count must be from 1 to 20, but is 21"},
      {"pump_count = 1.5", "line 5: field.pump_count must be an integer"},
      {"pump_positions = [[0, 0], [1, 1]]", "must be an array of pump_count (1) positions"},
      {"holes = [[0, 0, 1000]]", "field.holes cover"},
      {"[radio]\nloss = nan", "line 6: radio.loss must be from 0 to 1"},
      {"[radio]\nloss = true", "line 6: radio.loss must be a number"},
      {"[radio]\nrange_m = 0", "line 6: radio.range_m must be from 1"},
      {"[radio]\nprofile = 'lora'", "line 6: radio.profile must be one of gfsk-2m"},
      {"[traffic]\nreading_bytes = 201", "line 6: traffic.reading_bytes must be from 4 to 200"},
      {"[traffic]\nreading_interval_s = 1e-9", "line 6: traffic.reading_interval_s must be at"},
      {"[traffic]\nsynchronized = 1", "line 6: traffic.synchronized must be true or false"},
      {"[traffic", "line 5: "},
      {format_event(1, "explode"), "line 7: event[0].action must be one of steal"},
      {format_event(999, "heal"), "line 6: event[0].at_s must be from -120 to 300"},
      {format_event(1, "heal", "nodes = [2]"), "line 8: unknown key \"nodes\" in event[0]"},
      {format_event(1, "revoke", "nodes = [2]"), "line 5: event[0].via is required"},
      {format_event(1, "kill", "nodes = [21]"), "line 5: the field has no node 21"},
      {format_event(1, "kill", "nodes = {near = [0, 0], cuont = 1}"), "unknown key \"cuont\""},
      {format_event(1, "kill", "nodes = {rect = [5, 0, 1, 1]}"), "needs x0 <= x1"},
      {format_event(1, "kill", "nodes = {busiest_relay = 2}"), "not the id of a pump"},
      {format_event(1, "steal", "nodes = [2]\nattacks = ['jam']"), "line 9: event[0].attacks[0]"},
      {format_event(1, "restart", "nodes = [2]\ndisk = 'snapshot'"), "no earlier snapshot"},
      {format_event(1, "kill", "nodes = [2]") + format_event(2, "rotate", "via = [2]"),
       "line 9: via selects no running node"},
  };
  for (const auto& [tables, expected] : cases) {
    EXPECT_THAT(get_error(std::string(kField) + tables), HasSubstr(expected)) << tables;
  }
}

TEST(Scenario, LimitsThePartsOfAKeyButNotOtherDots) {
  for (const char* part : {"a", " 1 ", R"("=")", "'#'", R"("\",")"}) {
    const std::string key = fmt::to_string(fmt::join(std::vector(40'000, part), "."));
    for (const std::string& text :
         {key + " = 1", "[" + key + "]", "x = ['''a'''', {" + key + " = 1}]"}) {
      EXPECT_THAT(get_error("# '\n" + text), HasSubstr("line 2: a key has more than 8 dotted"));
    }
  }
  EXPECT_THAT(get_error("# ..........\nfield.roster = '../../../../../none.csv'"),
              HasSubstr("field.roster is invalid"));
}

TEST(Scenario, RejectsInvalidFields) {
  EXPECT_THAT(get_error(""), HasSubstr("field is required"));
  EXPECT_THAT(get_error("field.nodes = [[1, 'controller', 0, 0]]"), HasSubstr("has 0 pumps"));
  EXPECT_THAT(get_error("field.nodes = [[1, 'pump', 0, 0], [1, 'pump', 0, 0]]"),
              HasSubstr("repeats id 1"));
  EXPECT_THAT(get_error("field.nodes = [[1, 'pump', 0, 0], [2, 'controller', 0, 0, 2]]"),
              HasSubstr("pump_id 2, which is not a pump"));
  EXPECT_THAT(get_error("field.roster = 'missing.csv'"), HasSubstr("missing.csv"));
  EXPECT_THAT(get_error("field = {node_count = 10000, width_m = 1, height_m = 1}"),
              HasSubstr("too dense"));
  EXPECT_THAT(get_error("duration_s = 1e7\nfield = {node_count = 1000, width_m = 1, height_m = 1}"),
              HasSubstr("messages; the limit is"));
}

TEST(Scenario, ReadsRosterRelativeToTheScenarioFile) {
  const TemporaryDirectory directory;
  const std::filesystem::path path = directory.get_path() / "farm.toml";
  ASSERT_TRUE(write_file_atomically(path, "field.roster = 'nodes.csv'"));
  ASSERT_TRUE(write_file_atomically(directory.get_path() / "nodes.csv",
                                    "id,role,x_m,y_m,pump_id\n900,controller,10,0,\n7,pump,0,0,\n"
                                    "8,pump,100,0,\n50,controller,10,0,8\n"));
  const auto run = ScenarioRun::create(load_scenario(path).value()).value();
  const Field& field = run->get_field();
  EXPECT_EQ(field.get_node(field.find_index(NodeId{900}).value()).pump_id, NodeId{7});
  EXPECT_EQ(run->issue_identity(field.find_index(NodeId{50}).value()).pump_id, NodeId{8});
}

TEST(RandomScenario, IsValidAndCoversEveryActionAttackAndDiskMode) {
  std::set<Action> actions;
  std::set<Attack> attacks;
  std::set<DiskMode> disk_modes;
  std::set<std::uint32_t> bit_rates;
  for (std::uint64_t seed = 0; seed < 60; ++seed) {
    SCOPED_TRACE(seed);
    const auto run = create_run(generate_random_scenario(seed));
    bit_rates.insert(run->get_scenario().mesh.profile.bits_per_second);
    for (const ScenarioEvent& event : run->get_scenario().events) {
      actions.insert(event.action);
      attacks.insert(event.attacks.begin(), event.attacks.end());
      disk_modes.insert(event.disk);
    }
  }
  EXPECT_EQ(actions.size(), kActionNames.size());
  EXPECT_EQ(attacks.size(), kAttackNames.size());
  EXPECT_EQ(disk_modes.size(), kDiskModeNames.size());
  EXPECT_EQ(bit_rates.size(), 3);
}

TEST(RandomScenario, FreshSeedsCoverManyPumpsAndLargeHistories) {
  std::size_t max_pump_count = 0;
  std::size_t max_outage_size = 0;
  std::size_t max_revoked_count = 0;
  std::set<DiskMode> history_disk_modes;
  for (std::uint64_t seed = 500'005; seed < 520'000; seed += 10) {
    const Scenario scenario = parse_scenario(generate_random_scenario(seed)).value();
    max_pump_count = std::max(max_pump_count, scenario.field.pump_count);
    max_revoked_count = std::max(max_revoked_count, scenario.history.revoked_count);
    for (const ScenarioEvent& event : scenario.events) {
      if (scenario.history.missed_order_count != 0) history_disk_modes.insert(event.disk);
      if (event.action != Action::kKill) continue;
      const auto& ids = std::get<std::vector<NodeId>>(event.nodes.value());
      if (ids.size() == scenario.field.pump_count)
        max_outage_size = std::max(max_outage_size, ids.size());
    }
  }
  EXPECT_EQ(max_pump_count, kMaxPumpCount);
  EXPECT_GT(max_outage_size, 2 * kRouteCapacity);
  EXPECT_GE(max_revoked_count, 64'000);
  EXPECT_EQ(history_disk_modes.size(), kDiskModeNames.size());
}

TEST(RandomScenario, RecordedSeedsHaveFewPumpsAndNoHistory) {
  for (const std::uint64_t seed : {5, 1995, 17'535, 60'625, 7'000'005, 7'019'995}) {
    const Scenario scenario = parse_scenario(generate_random_scenario(seed)).value();
    EXPECT_LE(scenario.field.pump_count, 3) << seed;
    EXPECT_EQ(scenario.history.revoked_count, 0) << seed;
  }
}

TEST(RandomScenario, DependsOnlyOnTheSeed) {
  EXPECT_EQ(generate_random_scenario(5), generate_random_scenario(5));
  EXPECT_NE(generate_random_scenario(5), generate_random_scenario(6));
}

TEST(RandomScenario, SomeNodeKeepsTheHistory) {
  int history_count = 0;
  for (std::uint64_t seed = 31'000'005; seed < 31'002'000; seed += 10) {
    const Scenario scenario = parse_scenario(generate_random_scenario(seed)).value();
    if (scenario.history.revoked_count == 0) continue;
    ++history_count;
    std::set<NodeId> erased_ids;
    for (const ScenarioEvent& event : scenario.events) {
      if (!event.loses_disk()) continue;
      const auto& ids = std::get<std::vector<NodeId>>(event.nodes.value());
      erased_ids.insert(ids.begin(), ids.end());
    }
    EXPECT_LT(erased_ids.size(), scenario.field.node_count) << "seed " << seed;
  }
  EXPECT_GT(history_count, 50);
}

}  // namespace
}  // namespace fieldmesh::harness
