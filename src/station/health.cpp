#include "station/health.h"

#include <spdlog/spdlog.h>

#include "client/farm_status.h"
#include "client/lockout.h"
#include "host/time_text.h"
#include "pump_store/system_wall_clock.h"
#include "station/backup_schedule.h"
#include "station/device_list.h"
#include "station/route_alarms.h"

namespace fieldmesh::station {
namespace {

using Message = std::optional<std::string>;

/// Two days of readings from 3,333 controllers.
constexpr std::uintmax_t kLowDiskBytes = 5'000'000'000;

void inspect_database(StationContext& station, Health& health) {
  const PumpDirectory& directory = station.directory;
  const Database database = directory.open_database();
  const auto page_bytes = database.query_integer<std::uintmax_t>("PRAGMA page_size");
  health.database_bytes = page_bytes * database.query_integer<std::uintmax_t>("PRAGMA page_count");
  health.write_ahead_log_bytes = database.measure_log_bytes();
  health.available_bytes =
      std::filesystem::space(directory.get_root()).available +
      page_bytes * database.query_integer<std::uintmax_t>("PRAGMA freelist_count");
  health.interrupted_ids = query_interrupted_ids(database, health.time);
  health.unlisted_ids = query_unlisted_ids(database, *health.sites.index);
  health.losses = load_reading_losses(database, health.time);
  health.recovery = load_current_recovery(database, directory, health.time);
  health.clock_fault = station.clock.find_fault(database, load_uptime_record(directory.get_root()));
}

void query_node(StationContext& station, Health& health) {
  const PumpDirectory& directory = station.directory;
  PumpClient pump(directory);
  health.node = pump.get_status();
  if (auto& bridge = health.bridge) {
    bridge->published_cursor = pump.translate_cursor(bridge->boot, bridge->published_cursor);
  }
  if (health.node->storage_error) {
    health.storage_error =
        "readings are not acknowledged until they can be stored: " + *health.node->storage_error;
  }
  health.controllers = load_controller_table(pump, directory.open_store(), *health.sites.index);
  if (health.recovery) health.recovery->add_unreported_controllers(*health.controllers);
  try_store_access([&] {
    const SqlitePumpStore store = directory.open_store();
    health.overdue_ids = query_overdue_ids(store, *health.controllers, health.time);
    health.unconfirmed_close_ids =
        query_unconfirmed_close_ids(store, *health.controllers, health.time);
  });
  // An older fieldmeshd has no such result.
  if (auto ids = client::list_unreachable_pumps(pump.get_request_sender(),
                                                health.sites.index->get_sites()))
    health.unreachable_pump_ids = *std::move(ids);
}

/// Passes the codes of `alarms` to the node, whose summary shows them to the other pumps.
void report_alarms(StationContext& station, const AlarmMessages& alarms) {
  std::string codes;
  for (const auto& [code, message] : alarms) codes += fmt::format("{} ", code);
  try {
    PumpClient(station.directory).call_method({{"method", "report_alarms"}, {"codes", codes}});
  } catch (const ServiceError& error) {
    spdlog::debug("cannot report the alarms to fieldmeshd: {}", error.what());
  }
}

Message check_other_pumps(const Health& health) {
  const auto& ids = health.unreachable_pump_ids;
  if (!ids || ids->empty()) return std::nullopt;
  return fmt::format("{} other pump(s) do not answer ({}); see `fieldmesh farm status`",
                     ids->size(), format_device_list(*ids, *health.sites.index));
}

Message check_pump_revocation(const Health& health) {
  const auto& table = health.controllers;
  if (!table || !table->revoked_ids.contains(table->pump_id)) return std::nullopt;
  return fmt::format("pump {} is revoked", format_device(table->pump_id, *health.sites.index));
}

Message check_orders(const Health& health) {
  if (!health.node || !health.node->is_missing_orders) return std::nullopt;
  return std::string(client::kMissingOrdersNotice);
}

Message check_duty_keys(const client::Status& node, const SiteIndex& sites) {
  if (!node.duty_key) return std::nullopt;
  const std::vector<NodeId>& ids = node.duty_key->unproven_ids;
  return client::describe_unproven_revocations(node.duty_key->closed_serial,
                                               ids.empty() ? "" : format_device_list(ids, sites));
}

Message check_quarantine(const Health& health) {
  return health.node ? client::describe_quarantine(*health.node) : std::nullopt;
}

Message check_disk_loss(const Health& health) {
  if (!health.recovery) return std::nullopt;
  return describe_recovery(*health.recovery, *health.sites.index);
}

Message check_neighbors(const Health& health) {
  if (!health.node || health.node->neighbor_count > 0) return std::nullopt;
  return "the pump has no radio neighbour";
}

Message check_clocks(const Health& health) {
  if (health.clock_fault) return health.clock_fault;
  for (const Site& site : health.sites.index->get_sites()) {
    for (const FormerSite& former : site.former_sites) {
      if (former.moved_at <= health.time) continue;
      return fmt::format(
          "the site list has controller {} leaving {:?} at {}, in the future; check the "
          "authority's clock, and run `fieldmesh provision --moved-at TIME`",
          former.device, former.name, format_time(former.moved_at));
    }
  }
  return std::nullopt;
}

Message check_available_space(const Health& health) {
  if (!health.available_bytes || *health.available_bytes >= kLowDiskBytes) return std::nullopt;
  return fmt::format("{} MB of disk space remain; free some, or run `fieldmesh-station prune`",
                     *health.available_bytes / 1'000'000);
}

Message check_write_ahead_log(const Health& health) {
  if (health.write_ahead_log_bytes <= SqlitePumpStore::kMaxNormalLogBytes) return std::nullopt;
  return fmt::format(
      "station.db-wal has grown to {} MB; end the program that holds a read transaction",
      health.write_ahead_log_bytes / 1'000'000);
}

Message check_site_list(const Health& health) {
  if (!health.sites.error) return std::nullopt;
  return "cannot load the site list: " + *health.sites.error;
}

Message check_replaced_devices(const Health& health) {
  if (!health.controllers) return std::nullopt;
  std::vector<NodeId> ids;
  for (const Site& site : health.sites.index->get_sites()) {
    for (const NodeId id : site.replaced_ids) {
      if (!health.controllers->revoked_ids.contains(id)) ids.push_back(id);
    }
  }
  if (ids.empty()) return std::nullopt;
  return fmt::format("replaced devices are not revoked yet ({}); submit their orders",
                     format_device_list(ids, *health.sites.index));
}

Message check_pending_moves(const Health& health) {
  if (!health.controllers || health.controllers->pending_move_ids.empty()) return std::nullopt;
  const std::vector<NodeId>& ids = health.controllers->pending_move_ids;
  return fmt::format("{} moved controller(s) have not reported to this pump yet ({})", ids.size(),
                     format_device_list(ids, *health.sites.index));
}

Message check_bridge(const Health& health) {
  if (!health.bridge || !health.bridge->error) return std::nullopt;
  return "the MQTT bridge is down: " + *health.bridge->error;
}

}  // namespace

Health collect_health(StationContext& station) {
  Health health{.time = get_system_time(),
                .sites = station.sites.get_snapshot(),
                .bridge = station.bridge_status.get_value(),
                .retention_error = station.retention_error.get_value(),
                .codec_error = station.codecs.get_snapshot().error,
                .programs = station.program_alarms.get_value(),
                .backup = station.backup_status.get_value(),
                .alarm_command_error = station.alarm_command_error.get_value()};
  for (const auto collect_part : {inspect_database, query_node}) {
    try {
      collect_part(station, health);
    } catch (const ServiceError& error) {
      health.node_error = error.what();
    } catch (const std::runtime_error& error) {
      health.storage_error = error.what();
    }
  }
  health.last_alarms = station.last_alarms.get_value();
  AlarmMessages active_alarms;
  for (const Alarm& alarm : evaluate_alarms(health)) {
    if (alarm.message) active_alarms[alarm.code] = *alarm.message;
  }
  if (health.unreachable_pump_ids) report_alarms(station, active_alarms);
  station.last_alarms.set_value(std::move(active_alarms));
  return health;
}

std::vector<Alarm> evaluate_alarms(const Health& health) {
  static const ControllerTable no_controllers;
  const ControllerTable& controllers = health.controllers ? *health.controllers : no_controllers;
  const SiteIndex& sites = *health.sites.index;
  static const client::Status no_node;
  const client::Status& node = health.node ? *health.node : no_node;
  const bool has_node = health.node.has_value();
  const bool has_table = health.controllers.has_value();
  const bool has_database = health.available_bytes.has_value();
  std::vector<Alarm> alarms{
      {"node_down", "critical", health.node_error},
      {"storage_failure", "critical", health.storage_error, has_node},
      {"pump_revoked", "critical", check_pump_revocation(health), has_table},
      {"orders_missing", "critical", check_orders(health), has_node},
      {"revocations_unproven", "critical", check_duty_keys(node, sites), has_node},
      {"restore_unconfirmed", "critical", check_quarantine(health), has_node},
      {"no_neighbors", "critical", check_neighbors(health), has_node},
      {"pump_unreachable", "critical", check_other_pumps(health),
       health.unreachable_pump_ids.has_value()},
      {"key_contested", "critical", check_key_suspects(controllers, node.key_suspect, sites),
       has_table},
      {"route_suspect", "critical", check_route_suspects(node.route_suspects, sites), has_node},
      {"silent_area", "critical",
       check_silent_areas(controllers, health.time, std::chrono::duration<double>(node.uptime_s),
                          sites),
       has_node && has_table},
      {"identity_cloned", "critical", check_clones(controllers, health.time, sites), has_table},
      {"disk_lost", "warning", check_disk_loss(health), has_database},
      {"readings_lost", "warning", check_lost_readings(health.losses, sites), has_database},
      {"readings_unverified", "warning", check_unverified_gaps(health.losses, sites), has_database},
      {"refill_in_progress", "warning", check_refill(health.losses, sites), has_database},
      {"outbox_filling", "warning", check_outboxes(controllers, health.time, sites), has_table},
      {"irrigation_interrupted", "warning", check_interruptions(health.interrupted_ids, sites),
       has_database},
      {"valve_overdue", "critical",
       check_overdue_valves(health.overdue_ids.value_or(std::vector<NodeId>{}), sites),
       health.overdue_ids.has_value()},
      {"close_unconfirmed", "critical",
       check_unconfirmed_closes(health.unconfirmed_close_ids.value_or(std::vector<NodeId>{}),
                                sites),
       health.unconfirmed_close_ids.has_value()},
      {"program_failed", "critical", health.programs.failure},
      {"program_incomplete", "warning", health.programs.incomplete_run},
      {"clock_wrong", "warning", check_clocks(health), has_database},
      {"disk_low", "warning", check_available_space(health), has_database},
      {"database_reader_stalled", "warning", check_write_ahead_log(health), has_database},
      {"site_list_unusable", "warning", check_site_list(health)},
      {"codecs_unusable", "warning", health.codec_error},
      {"controllers_unlisted", "warning",
       has_table ? check_unlisted_controllers(health.unlisted_ids, controllers, health.time, sites)
                 : Message(),
       has_table && has_database},
      {"replaced_not_revoked", "warning", check_replaced_devices(health), has_table},
      {"failover_active", "warning", check_failover(controllers, sites), has_table},
      {"moves_pending", "warning", check_pending_moves(health), has_table},
      {"backup_overdue", "warning", check_backup_age(health.backup, health.time)},
      {"backup_on_same_disk", "warning", check_backup_disk(health.backup)},
      {"alarm_command_failed", "warning", health.alarm_command_error},
      {"mqtt_down", "warning", check_bridge(health)},
      {"retention_failed", "warning", health.retention_error}};
  for (Alarm& alarm : alarms) {
    const auto last = health.last_alarms.find(alarm.code);
    if (!alarm.is_known && !alarm.message && last != health.last_alarms.end())
      alarm.message = last->second;
  }
  return alarms;
}

Json encode_status(const Health& health) {
  Json alarms = Json::array();
  Json unknown_alarms = Json::array();
  for (const auto& [code, severity, message, is_known] : evaluate_alarms(health)) {
    if (!is_known && !message) unknown_alarms.push_back(code);
    if (message) alarms.push_back({{"code", code}, {"severity", severity}, {"message", *message}});
  }
  Json mqtt;
  if (health.bridge) {
    mqtt = {{"connected", !health.bridge->error},
            {"published_cursor", health.bridge->published_cursor}};
  }
  return {{"time_us", client::to_microseconds(health.time)},
          {"node", health.node ? Json(*health.node) : Json()},
          {"storage",
           {{"database_bytes", health.database_bytes},
            {"available_bytes", health.available_bytes ? Json(*health.available_bytes) : Json()}}},
          {"mqtt", mqtt},
          {"alarms", alarms},
          {"unknown_alarms", unknown_alarms}};
}

}  // namespace fieldmesh::station
