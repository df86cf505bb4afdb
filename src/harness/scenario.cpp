#include "harness/scenario.h"

#include <algorithm>
#include <set>
#include <sstream>

#include "core/update/update_slot.h"
#include "harness/toml_reader.h"
#include "harness/workload.h"
#include "host/file.h"
#include "host/roster.h"
#include "host/text.h"
#include "radio/profile_names.h"

namespace fieldmesh::harness {
namespace {

constexpr std::size_t kMaxFileBytes = std::size_t{32} << 20U;
constexpr std::size_t kMaxNodeCount = 1'000'000;
constexpr std::size_t kMaxEventCount = 100'000;
constexpr std::size_t kMaxHoleCount = 100;
constexpr std::uint64_t kMaxSeed = INT64_MAX;
constexpr double kMaxSeconds = 366 * 86'400;
constexpr double kMaxCoordinateM = 1e8;
constexpr std::array<std::string_view, 2> kRoleNames{"controller", "pump"};

Duration read_duration(const TomlValue& value) {
  return from_seconds(value.read_number(0, kMaxSeconds));
}

NodeId read_node_id(const TomlValue& value) {
  return NodeId{static_cast<std::uint32_t>(value.read_integer(1, kMaxNodeId))};
}

Position read_coordinates(const TomlValue& x, const TomlValue& y) {
  return {x.read_number(-kMaxCoordinateM, kMaxCoordinateM),
          y.read_number(-kMaxCoordinateM, kMaxCoordinateM)};
}

Position read_position(const TomlValue& value) {
  const auto elements = value.read_tuple(2, 2, "[x, y]");
  return read_coordinates(elements[0], elements[1]);
}

std::vector<FieldNode> read_inline_nodes(const TomlValue& value) {
  const std::vector<TomlValue> rows = value.read_array();
  std::vector<FieldNode> nodes;
  std::set<NodeId> ids;
  std::set<NodeId> pump_ids;
  for (const TomlValue& row : rows) {
    const auto cells = row.read_tuple(4, 5, "[id, role, x_m, y_m] with an optional pump_id");
    FieldNode& node = nodes.emplace_back();
    node.id = read_node_id(cells[0]);
    node.role = cells[1].read_choice(kRoleNames) == 0 ? Role::kController : Role::kPump;
    node.position = read_coordinates(cells[2], cells[3]);
    if (cells.size() == 5) node.pump_id = read_node_id(cells[4]);
    if (!ids.insert(node.id).second) row.reject_value(fmt::format("repeats id {}", node.id));
    if (node.is_pump()) pump_ids.insert(node.id);
  }
  for (std::size_t index = 0; index < nodes.size(); ++index) {
    const NodeId pump_id = nodes[index].pump_id;
    if (pump_id == kNoNode) continue;
    if (nodes[index].is_pump()) rows[index].reject_value("is a pump and cannot have a pump_id");
    if (!pump_ids.contains(pump_id)) {
      rows[index].reject_value(fmt::format("has pump_id {}, which is not a pump", pump_id));
    }
  }
  return nodes;
}

std::vector<FieldNode> read_roster_nodes(const TomlValue& value,
                                         const std::filesystem::path& directory) {
  const Result<Roster> roster = read_roster(directory / value.read_string());
  if (!roster) value.reject_value(fmt::format("is invalid: {}", roster.error().message));
  std::vector<FieldNode> nodes;
  for (const RosterEntry& entry : *roster) {
    const Position position{entry.position->x_m, entry.position->y_m};
    nodes.push_back({entry.id, entry.role, position, entry.pump_id, entry.name, entry.is_solar});
  }
  return nodes;
}

FieldSettings make_listed_field(const TomlValue& source, std::vector<FieldNode> nodes) {
  const std::size_t node_count = nodes.size();
  const std::size_t pump_count = std::ranges::count_if(nodes, &FieldNode::is_pump);
  if (node_count > kMaxNodeCount) {
    source.reject_value(fmt::format("has {} nodes; the limit is {}", node_count, kMaxNodeCount));
  }
  if (pump_count == 0 || pump_count > kMaxPumpCount) {
    source.reject_value(fmt::format("has {} pumps; expected 1 to {}", pump_count, kMaxPumpCount));
  }
  return {.nodes = std::move(nodes), .node_count = node_count, .pump_count = pump_count};
}

void read_node_counts(const TomlValue& table, FieldSettings& field) {
  field.node_count = table.get_member("node_count").read_integer(1, kMaxNodeCount);
  if (const auto value = table.find_member("pump_count")) {
    field.pump_count = value->read_integer(1, std::min(field.node_count, kMaxPumpCount));
  }
}

FieldSettings read_generated_field(const TomlValue& table) {
  FieldSettings field;
  read_node_counts(table, field);
  field.width_m = table.get_member("width_m").read_number(0, kMaxCoordinateM);
  field.height_m = table.get_member("height_m").read_number(0, kMaxCoordinateM);
  if (const auto value = table.find_member("layout")) {
    field.layout = static_cast<Layout>(value->read_choice(kLayoutNames));
  }
  if (const auto value = table.find_member("holes")) {
    const std::string shape = fmt::format("an array of at most {} holes", kMaxHoleCount);
    for (const TomlValue& hole : value->read_tuple(0, kMaxHoleCount, shape)) {
      const auto cells = hole.read_tuple(3, 3, "[x, y, radius_m]");
      field.holes.push_back(
          {read_coordinates(cells[0], cells[1]), cells[2].read_number(0, kMaxCoordinateM)});
    }
  }
  if (const auto value = table.find_member("pump_positions")) {
    const std::size_t count = field.pump_count;
    const std::string shape = fmt::format("an array of pump_count ({}) positions", count);
    for (const TomlValue& position : value->read_tuple(count, count, shape)) {
      field.pump_positions.push_back(read_position(position));
    }
  }
  return field;
}

FieldSettings read_field(const TomlValue& table, const std::filesystem::path& directory) {
  if (const auto value = table.find_member("roster")) {
    table.check_keys({"roster", "standby"});
    return make_listed_field(*value, read_roster_nodes(*value, directory));
  }
  if (const auto value = table.find_member("nodes")) {
    table.check_keys({"nodes", "standby"});
    return make_listed_field(*value, read_inline_nodes(*value));
  }
  table.check_keys({"node_count", "pump_count", "width_m", "height_m", "layout", "holes",
                    "pump_positions", "roster", "nodes", "standby"});
  return read_generated_field(table);
}

void read_radio(const TomlValue& table, Scenario& scenario) {
  table.check_keys({"profile", "range_m", "loss", "power"});
  if (const auto value = table.find_member("profile")) {
    std::array<std::string_view, radio::kNamedProfiles.size()> names;
    std::ranges::transform(radio::kNamedProfiles, names.begin(), &radio::NamedProfile::name);
    scenario.mesh.profile = radio::kNamedProfiles[value->read_choice(names)].profile;
  }
  if (const auto value = table.find_member("range_m")) {
    scenario.range_m = value->read_number(1, 1e6);
  }
  if (const auto value = table.find_member("loss")) scenario.loss = value->read_number(0, 1);
  if (const auto value = table.find_member("power")) {
    scenario.mesh.power_mode = static_cast<PowerMode>(value->read_choice(kPowerNames));
  }
}

HistorySettings read_history(const TomlValue& table) {
  table.check_keys({"revoked_count", "order_count", "duty_key_limit", "missed_order_count"});
  const auto limit = table.find_member("duty_key_limit");
  const auto revoked_count =
      limit && !table.find_member("revoked_count")
          ? 0
          : table.get_member("revoked_count").read_integer(0, kMaxRevokedCount);
  const auto min_order_count = (revoked_count + kMaxOrderIdCount - 1) / kMaxOrderIdCount;
  const auto value = table.find_member("order_count");
  const auto order_count =
      value ? value->read_integer(min_order_count, revoked_count) : min_order_count;
  const auto missed_count = table.find_member("missed_order_count");
  return {revoked_count, order_count, limit ? limit->read_integer(0, kMaxDutyIdCount) : 0,
          missed_count ? missed_count->read_integer(0, order_count) : 0};
}

TrafficSettings read_traffic(const TomlValue& table) {
  table.check_keys({"reading_interval_s", "reading_bytes", "synchronized", "commands_per_s",
                    "command_zipf_exponent"});
  TrafficSettings traffic;
  if (const auto value = table.find_member("reading_interval_s")) {
    traffic.reading_interval = read_duration(*value);
    if (value->read_number(0, kMaxSeconds) > 0 && traffic.reading_interval < 1ms) {
      value->reject_value("must be at least 0.001, or 0 for no readings");
    }
  }
  if (const auto value = table.find_member("reading_bytes")) {
    traffic.reading_bytes = value->read_integer(sizeof(MessageNumber), kMaxPayloadBytes);
  }
  if (const auto value = table.find_member("synchronized")) {
    traffic.is_synchronized = value->read_boolean();
  }
  if (const auto value = table.find_member("commands_per_s")) {
    traffic.commands_per_s = value->read_number(0, 10'000);
  }
  if (const auto value = table.find_member("command_zipf_exponent")) {
    traffic.command_zipf_exponent = value->read_number(0, 100);
  }
  return traffic;
}

RectSelector read_rect(const TomlValue& value) {
  const auto cells = value.read_tuple(4, 4, "[x0, y0, x1, y1]");
  const Position min = read_coordinates(cells[0], cells[1]);
  const Position max = read_coordinates(cells[2], cells[3]);
  if (min.x_m > max.x_m || min.y_m > max.y_m) value.reject_value("needs x0 <= x1 and y0 <= y1");
  return {min, max};
}

NeighborNetworkSettings read_neighbor_network(const TomlValue& table) {
  table.check_keys({"node_count", "pump_count", "rect"});
  const auto [min, max] = read_rect(table.get_member("rect"));
  FieldSettings field{.width_m = max.x_m - min.x_m, .height_m = max.y_m - min.y_m};
  read_node_counts(table, field);
  return {field, min};
}

radio::Interference read_interference(const TomlValue& table) {
  const RectSelector rect = read_rect(table.get_member("rect"));
  radio::Interference interference{.min = rect.min, .max = rect.max};
  const TomlValue channels = table.get_member("channels");
  for (const TomlValue& channel : channels.read_tuple(1, kChannelCount, "1 to 16 channels")) {
    interference.channels.set(channel.read_integer(0, kChannelCount - 1));
  }
  if (const auto value = table.find_member("snr_db")) {
    interference.snr_db = static_cast<float>(value->read_number(radio::kInterferenceSnrDb, 120));
  }
  if (const auto value = table.find_member("duty")) interference.duty = value->read_number(0, 1);
  if (const auto value = table.find_member("burst_ms")) {
    interference.burst_duration = from_seconds(value->read_number(0.2, 3'600'000) / 1000);
  }
  return interference;
}

Selector read_selector(const TomlValue& value) {
  if (value.is_array()) {
    std::vector<NodeId> ids;
    for (const TomlValue& element : value.read_array()) ids.push_back(read_node_id(element));
    return ids;
  }
  if (const auto center = value.find_member("near")) {
    value.check_keys({"near", "count"});
    const auto count = value.find_member("count");
    return NearSelector{read_position(*center), count ? count->read_integer(1, kMaxNodeCount) : 1};
  }
  if (const auto rect = value.find_member("rect")) {
    value.check_keys({"rect"});
    return read_rect(*rect);
  }
  if (const auto fraction = value.find_member("fraction")) {
    value.check_keys({"fraction", "seed"});
    const auto seed = value.find_member("seed");
    return FractionSelector{fraction->read_number(0, 1),
                            seed ? seed->read_integer(0, kMaxSeed) : 0};
  }
  if (const auto pump_id = value.find_member("busiest_relay")) {
    value.check_keys({"busiest_relay"});
    return BusiestRelaySelector{read_node_id(*pump_id)};
  }
  value.check_keys({"near", "count", "rect", "fraction", "seed", "busiest_relay"});
  value.reject_value("needs one of the keys near, rect, fraction and busiest_relay");
}

std::vector<std::string_view> list_event_keys(Action action) {
  switch (action) {
    case Action::kSteal:
      return {"at_s", "action", "nodes", "attacks", "move_to"};
    case Action::kRevoke:
      return {"at_s", "action", "nodes", "via", "pump_id", "duty_key"};
    case Action::kAssign:
      return {"at_s", "action", "nodes", "via", "pump_id"};
    case Action::kRotate:
      return {"at_s", "action", "via"};
    case Action::kUpdate:
      return {"at_s", "action", "size_kib", "via"};
    case Action::kHeal:
    case Action::kStopInterference:
      return {"at_s", "action"};
    case Action::kInterfere:
      return {"at_s", "action", "rect", "channels", "snr_db", "duty", "burst_ms"};
    case Action::kRestart:
      return {"at_s", "action", "nodes", "disk"};
    case Action::kSetLoss:
      return {"at_s", "action", "nodes", "loss"};
    case Action::kBlockLinks:
      return {"at_s", "action", "nodes", "to"};
    default:
      return {"at_s", "action", "nodes"};
  }
}

ScenarioEvent read_event(const TomlValue& table, const Scenario& scenario) {
  table.check_keys({"at_s", "action", "nodes", "via", "to", "attacks", "move_to", "disk", "loss",
                    "pump_id", "rect", "channels", "snr_db", "duty", "burst_ms", "duty_key",
                    "size_kib"});
  const auto action = static_cast<Action>(table.get_member("action").read_choice(kActionNames));
  table.check_keys(list_event_keys(action));

  ScenarioEvent event;
  event.action = action;
  event.line_number = table.get_line_number();
  event.time = from_seconds(table.get_member("at_s").read_number(
      to_seconds(scenario.get_start_time()), to_seconds(scenario.get_end_time())));
  const bool requires_nodes = action != Action::kRotate && action != Action::kHeal &&
                              action != Action::kSetLoss && action != Action::kInterfere &&
                              action != Action::kStopInterference && action != Action::kUpdate;
  if (requires_nodes || table.find_member("nodes")) {
    event.nodes = read_selector(table.get_member("nodes"));
  }
  if (event.has_via()) event.via = read_selector(table.get_member("via"));
  if (action == Action::kUpdate) {
    event.image_bytes =
        1024 * table.get_member("size_kib")
                   .read_integer(1, get_max_content_bytes(UpdateKind::kImage) / 1024);
  }
  if (action == Action::kSetLoss) event.loss = table.get_member("loss").read_number(0, 1);
  if (action == Action::kInterfere) event.interference = read_interference(table);
  if (action == Action::kAssign || table.find_member("pump_id"))
    event.pump_id = read_node_id(table.get_member("pump_id"));
  if (const auto value = table.find_member("duty_key")) event.uses_duty_key = value->read_boolean();
  if (const auto value = table.find_member("to")) event.to = read_selector(*value);
  if (const auto value = table.find_member("move_to")) event.move_to = read_position(*value);
  if (const auto value = table.find_member("disk")) {
    event.disk = static_cast<DiskMode>(value->read_choice(kDiskModeNames));
  }
  if (const auto value = table.find_member("attacks")) {
    for (const TomlValue& name : value->read_array()) {
      event.attacks.push_back(static_cast<Attack>(name.read_choice(kAttackNames)));
    }
  }
  return event;
}

Scenario read_scenario(const TomlValue& root, const std::filesystem::path& path) {
  root.check_keys({"seed", "warmup_s", "duration_s", "drain_s", "field", "radio", "traffic",
                   "history", "neighbor_network", "event"});
  Scenario scenario;
  scenario.name = path.stem();
  if (const auto value = root.find_member("seed")) scenario.seed = value->read_integer(0, kMaxSeed);
  if (const auto value = root.find_member("warmup_s")) scenario.warmup = read_duration(*value);
  if (const auto value = root.find_member("duration_s")) scenario.duration = read_duration(*value);
  if (const auto value = root.find_member("drain_s")) scenario.drain = read_duration(*value);
  if (const auto table = root.find_member("radio")) read_radio(*table, scenario);
  if (const auto table = root.find_member("traffic")) scenario.traffic = read_traffic(*table);
  if (const auto table = root.find_member("history")) scenario.history = read_history(*table);
  if (const auto table = root.find_member("neighbor_network"))
    scenario.neighbor_network = read_neighbor_network(*table);
  if (const auto events = root.find_member("event")) {
    const std::string shape = fmt::format("at most {} [[event]] tables", kMaxEventCount);
    for (const TomlValue& table : events->read_tuple(0, kMaxEventCount, shape)) {
      scenario.events.push_back(read_event(table, scenario));
    }
    std::ranges::stable_sort(scenario.events, {}, &ScenarioEvent::time);
  }
  scenario.field = read_field(root.get_member("field"), path.parent_path());
  if (const auto value = root.get_member("field").find_member("standby"))
    scenario.field.has_standbys = value->read_boolean();
  return scenario;
}

Result<Scenario> create_roster_scenario(const std::filesystem::path& path) {
  FIELDMESH_TRY_ASSIGN(const Roster roster, read_roster(path));
  // A valid roster has a pump.
  const NodeId pump_id = std::ranges::find(roster, Role::kPump, &Site::role)->id;
  std::ostringstream text;
  text << toml::table{{"field", toml::table{{"roster", path.filename().native()}}}}
       << fmt::format("\n[[event]]\nat_s = 30\naction = 'rotate'\nvia = [{}]\n", pump_id);
  return parse_scenario(text.str(), path);
}

}  // namespace

Result<Scenario> parse_scenario(std::string_view toml_text, const std::filesystem::path& path) {
  try {
    const toml::table document = parse_toml(toml_text);
    return read_scenario(TomlValue(document, ""), path);
  } catch (const TomlError& error) {
    return make_input_error("{}: {}", path.native(), error.what());
  }
}

Result<Scenario> load_scenario(const std::filesystem::path& path) {
  if (to_lower_case(path.extension().native()) == ".csv") return create_roster_scenario(path);
  FIELDMESH_TRY_ASSIGN(const std::string text, read_file(path, kMaxFileBytes));
  return parse_scenario(text, path);
}

}  // namespace fieldmesh::harness
