// A scenario as written, before any selector is resolved. docs/scenarios.md lists the keys.
#pragma once

#include <array>
#include <filesystem>
#include <optional>
#include <string>
#include <variant>
#include <vector>

#include "core/mesh_status.h"
#include "harness/scenario_time.h"
#include "host/result.h"
#include "radio/interference.h"

namespace fieldmesh::harness {

using radio::NodeIndex;
using radio::Position;

enum class Action : std::uint8_t {
  kSteal,
  kRevoke,
  kRotate,
  kPartition,
  kHeal,
  kKill,
  kSnapshot,
  kRestart,
  kPause,
  kResume,
  kSetLoss,
  kBlockLinks,  // Blocks one direction of links until the next heal.
  kFillDisk,    // Every write of the node fails, across restarts, until kFreeDisk.
  kFreeDisk,
  kAssign,  // Moves controllers to another pump.
  kInterfere,
  kStopInterference,
  kUpdate,  // Signs an image and hands it over.
};
inline constexpr std::array<std::string_view, 18> kActionNames{"steal",
                                                               "revoke",
                                                               "rotate",
                                                               "partition",
                                                               "heal",
                                                               "kill",
                                                               "snapshot",
                                                               "restart",
                                                               "pause",
                                                               "resume",
                                                               "set_loss",
                                                               "block_links",
                                                               "fill_disk",
                                                               "free_disk",
                                                               "assign",
                                                               "interfere",
                                                               "stop_interference",
                                                               "update"};

enum class Attack : std::uint8_t {
  kReplay,
  kImpersonate,
  kSinkhole,
  kForgeAck,
  kForgeEpoch,
  kRequestKey,
  kHandshakeFlood,
  kReplayOrder,
  kGrindKey,
  kStallFetch,
  kRaceOrder,
  kFalseWake,
  kForgeReceipts,
  kFrameNeighbors,
  kForgeUpdate,
  kMisuseDutyKey,
  // These send no frames.
  kBlackhole,
  kDropReadings,
  kDropCommands,
  kDropReceipts,
  kDropRandomly,
};
constexpr bool is_dropping_attack(Attack attack) { return attack >= Attack::kBlackhole; }
inline constexpr std::array<std::string_view, 21> kAttackNames{
    "replay",          "impersonate",     "sinkhole",       "forge_ack",       "forge_epoch",
    "request_key",     "handshake_flood", "replay_order",   "grind_key",       "stall_fetch",
    "race_order",      "false_wake",      "forge_receipts", "frame_neighbors", "forge_update",
    "misuse_duty_key", "blackhole",       "drop_readings",  "drop_commands",   "drop_receipts",
    "drop_randomly"};

/// kCorrupt keeps the stored state but overwrites some of its bytes at random.
enum class DiskMode : std::uint8_t { kKeep, kSnapshot, kEmpty, kCorrupt };
inline constexpr std::array<std::string_view, 4> kDiskModeNames{"keep", "snapshot", "empty",
                                                                "corrupt"};

/// Indexed by PowerMode.
inline constexpr std::array<std::string_view, 2> kPowerNames{"always_on", "low"};

struct NearSelector {
  Position center;
  std::size_t count = 1;
};
struct RectSelector {
  Position min;
  Position max;
};
struct FractionSelector {
  double fraction = 0;
  std::uint64_t seed = 0;
};
/// The neighbour of the pump that has transmitted most when the selector is first used.
struct BusiestRelaySelector {
  NodeId pump_id{};
};
using Selector = std::variant<std::vector<NodeId>, NearSelector, RectSelector, FractionSelector,
                              BusiestRelaySelector>;

/// The part of an event that needs no resolution.
struct ActionSettings {
  ScenarioTime time{};
  Action action{};
  std::vector<Attack> attacks;       // kSteal
  std::optional<Position> move_to;   // kSteal
  DiskMode disk = DiskMode::kKeep;   // kRestart
  double loss = 0;                   // kSetLoss
  NodeId pump_id{};                  // kAssign, and a kRevoke that names a successor.
  radio::Interference interference;  // kInterfere
  std::size_t image_bytes = 0;       // kUpdate
  bool uses_duty_key = false;        // kRevoke

  bool has_order() const {
    return action == Action::kRevoke || action == Action::kRotate || action == Action::kAssign;
  }
  bool has_via() const { return has_order() || action == Action::kUpdate; }
  bool ends_outage() const {
    return action == Action::kRestart || action == Action::kResume || action == Action::kHeal ||
           action == Action::kFreeDisk || action == Action::kStopInterference;
  }
  bool loses_disk() const { return action == Action::kRestart && disk != DiskMode::kKeep; }
};

struct ScenarioEvent : ActionSettings {
  std::optional<Selector> nodes;
  std::optional<Selector> via;
  std::optional<Selector> to;
  std::size_t line_number = 0;
};

struct FieldNode {
  NodeId id{};
  Role role = Role::kController;
  Position position;
  /// kNoNode on a pump. On a controller of FieldSettings, kNoNode means the nearest pump.
  NodeId pump_id{};
  std::string site_name;
  /// A solar panel keeps the battery full.
  bool is_solar = false;
  /// The share of the battery's capacity that is left at the cold start.
  double remaining_charge_fraction = 1;

  bool is_pump() const { return role == Role::kPump; }
  /// True if the node can run out of charge.
  bool has_battery() const { return !is_pump() && !is_solar; }
};

enum class Layout : std::uint8_t { kUniform, kValley, kClusters };
inline constexpr std::array<std::string_view, 3> kLayoutNames{"uniform", "valley", "clusters"};

struct Circle {
  Position center;
  double radius_m = 0;
};

struct FieldSettings {
  /// From a roster or an inline list. If empty, the other members generate the field.
  std::vector<FieldNode> nodes;
  std::size_t node_count = 0;
  std::size_t pump_count = 1;
  double width_m = 0;
  double height_m = 0;
  Layout layout = Layout::kUniform;
  std::vector<Circle> holes;
  /// If empty, the pumps are on an even grid.
  std::vector<Position> pump_positions;
  /// Each pump has the standbys that `fieldmesh provision` would give it.
  bool has_standbys = true;
};

struct TrafficSettings {
  /// Zero disables readings.
  Duration reading_interval = 30s;
  std::size_t reading_bytes = 200;
  bool is_synchronized = false;
  double commands_per_s = 1.0;
  double command_zipf_exponent = 1.1;

  /// For one controller.
  double get_readings_per_s() const {
    return reading_interval == 0s ? 0 : 1 / to_seconds(reading_interval);
  }
};

/// The revocations before the run, all of devices outside the field.
struct HistorySettings {
  std::size_t revoked_count = 0;
  std::size_t order_count = 0;
  /// 0 if the root has issued no duty key.
  std::size_t duty_key_limit = 0;
  /// If not 0, each node starts with a snapshot that lacks this many of the last orders.
  std::size_t missed_order_count = 0;
};

/// Another authority's mesh, with the same radio settings and traffic.
struct NeighborNetworkSettings {
  FieldSettings field;
  /// The position of that field's point (0, 0).
  Position origin;
};

struct Scenario {
  std::string name;
  std::uint64_t seed = 1;
  /// If set, it determines the signal levels instead of `seed`. No file sets it.
  std::optional<std::uint64_t> signal_seed;
  Duration warmup = 120s;
  Duration duration = 180s;
  Duration drain = 120s;
  FieldSettings field;
  MeshSettings mesh;
  double range_m = 268;
  double loss = 0.05;
  TrafficSettings traffic;
  HistorySettings history;
  std::optional<NeighborNetworkSettings> neighbor_network;
  /// In order of time, then of the file.
  std::vector<ScenarioEvent> events;

  ScenarioTime get_start_time() const { return -warmup; }
  ScenarioTime get_end_time() const { return duration + drain; }
};

/// `path` names the scenario in errors, and a roster is relative to its directory.
[[nodiscard]] Result<Scenario> parse_scenario(std::string_view toml_text,
                                              const std::filesystem::path& path = "scenario");
/// A .csv file is a roster, and gets the default settings and one rotation at its first pump.
[[nodiscard]] Result<Scenario> load_scenario(const std::filesystem::path& path);

}  // namespace fieldmesh::harness
