#include "station/health.h"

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
/// A running node reports a route's suspect for this long after the last report, so it takes as
/// long until a restarted one has shown that the reports have ended.
constexpr std::chrono::minutes kSuspectRecurrenceTime{15};
/// A contact can be stored this long after Health::time and still be in the result.
constexpr std::chrono::seconds kMaxQueryTime{30};
constexpr std::string_view kFutureMovePrefix = "the site list has controller";
/// A node without controllers has attempted its other writes by then.
constexpr std::chrono::seconds kFirstWriteTime{10};

/// A failure of `query` is recorded in `health`, and stops no other query.
template <typename Query>
void run_health_query(Health& health, Query query) {
  try {
    query();
  } catch (const ServiceError& error) {
    health.node_error = error.what();
  } catch (const std::runtime_error& error) {
    health.storage_error = error.what();
  }
}

void inspect_database(StationContext& station, Health& health) {
  const PumpDirectory& directory = station.directory;
  const Database database = directory.open_database();
  run_health_query(health, [&] {
    const auto page_bytes = database.query_integer<std::uintmax_t>("PRAGMA page_size");
    health.database_bytes =
        page_bytes * database.query_integer<std::uintmax_t>("PRAGMA page_count");
    health.write_ahead_log_bytes = database.measure_log_bytes();
    health.available_bytes =
        std::filesystem::space(directory.get_root()).available +
        page_bytes * database.query_integer<std::uintmax_t>("PRAGMA freelist_count");
  });
  run_health_query(health, [&] {
    const IncidentPeriod& period = health.incident_period.emplace(database, health.time);
    health.interrupted_ids = query_interrupted_ids(database, period);
  });
  run_health_query(
      health, [&] { health.unlisted_ids = query_unlisted_ids(database, *health.sites.index); });
  run_health_query(health, [&] { health.losses = load_reading_losses(database, health.time); });
  run_health_query(health, [&] {
    health.recovery = load_current_recovery(database, directory, health.time);
    health.is_recovery_known = true;
  });
  run_health_query(health, [&] {
    health.clock_fault =
        station.clock.find_fault(database, load_uptime_record(directory.get_root()));
    health.is_clock_known = true;
  });
}

void query_node(StationContext& station, Health& health) {
  const PumpDirectory& directory = station.directory;
  PumpClient pump(directory);
  health.node = pump.get_status();
  health.node_boot = pump.get_greeting().boot;
  if (auto& bridge = health.bridge) {
    bridge->published_cursor = pump.translate_cursor(bridge->boot, bridge->published_cursor);
  }
  if (health.node->storage_error) {
    health.storage_error =
        "readings are acknowledged only if they can be stored: " + *health.node->storage_error;
  }
  run_health_query(health, [&] {
    health.controllers = load_controller_table(pump, directory.open_store(), *health.sites.index);
  });
  if (const auto& table = health.controllers) {
    if (health.recovery) health.recovery->add_unreported_controllers(*table);
    run_health_query(health, [&] {
      health.overdue_ids = query_overdue_ids(directory.open_store(), *table, health.time);
    });
    run_health_query(health, [&] {
      if (!health.incident_period) return;
      health.unconfirmed_close_ids =
          query_unconfirmed_close_ids(directory.open_store(), *table, *health.incident_period);
    });
  }
  if (health.node_error) return;
  // An older fieldmeshd has no such result.
  if (auto pumps = client::query_pump_reachability(pump.get_request_sender(),
                                                   health.sites.index->get_sites()))
    health.other_pumps = *std::move(pumps);
}

/// Calls `check` unless the query has failed.
template <typename T, typename Check>
Message check_result(const std::optional<T>& result, Check check, const SiteIndex& sites) {
  return result ? check(*result, sites) : std::nullopt;
}

Message check_other_pumps(const client::PumpReachability& pumps, const SiteIndex& sites) {
  if (pumps.unreachable_ids.empty()) return std::nullopt;
  return fmt::format("{} other pump(s) do not answer ({}); see `fieldmesh farm status`",
                     pumps.unreachable_ids.size(),
                     format_device_list(pumps.unreachable_ids, sites));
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

bool is_raised_by_site_list(const Health& health) {
  const auto last = health.last_alarms.find("clock_wrong");
  return last != health.last_alarms.end() && last->second.message.starts_with(kFutureMovePrefix);
}

Message check_clocks(const Health& health) {
  if (health.clock_fault) return health.clock_fault;
  for (const Site& site : health.sites.index->get_sites()) {
    for (const FormerSite& former : site.former_sites) {
      if (former.moved_at <= health.time) continue;
      return fmt::format(
          "{} {} leaving {:?} at {}, in the future; check the "
          "authority's clock, and run `fieldmesh provision --moved-at TIME`",
          kFutureMovePrefix, former.device, former.name, format_time(former.moved_at));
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
  // A bridge that has not tried yet knows less than the previous station did.
  if (health.pending_tasks.contains(StationTask::kBridge) &&
      health.last_alarms.contains("mqtt_down"))
    return std::nullopt;
  return "the MQTT bridge is down: " + *health.bridge->error;
}

Evidence rate_evidence(bool is_evaluated, bool is_conclusive = true) {
  if (!is_evaluated) return Evidence::kNone;
  return is_conclusive ? Evidence::kComplete : Evidence::kPartial;
}

std::chrono::duration<double> get_node_uptime(const Health& health) {
  return std::chrono::duration<double>(health.node ? health.node->uptime_s : 0);
}

/// Returns the alarm `code` if it is active since before the node's last start, or else null.
const ActiveAlarm* find_earlier_boot_alarm(const Health& health, const char* code) {
  const auto last = health.last_alarms.find(code);
  return last == health.last_alarms.end() || last->second.node_boot == health.node_boot
             ? nullptr
             : &last->second;
}

/// True if each controller has been stored since the node's start, or has had the time to be.
bool has_renewed_records(const Health& health) {
  const auto uptime = get_node_uptime(health);
  if (uptime > kAreaSilence) return true;
  if (!health.controllers || uptime < kFirstWriteTime) return false;
  const auto is_renewed = [&](const auto& controller) {
    const ControllerEntry& entry = controller.second;
    return entry.state == ControllerState::kRevoked || !entry.last_seen_at ||
           health.time - *entry.last_seen_at < uptime;
  };
  return std::ranges::all_of(health.controllers->entries, is_renewed) &&
         std::ranges::all_of(health.controllers->former_entries, [&](const auto& controller) {
           return !controller.second.has_standby_role || is_renewed(controller);
         });
}

/// The node learns of the cause of `code` from the controllers' contacts.
bool may_await_contact(const Health& health, const char* code) {
  return find_earlier_boot_alarm(health, code) != nullptr && !has_renewed_records(health);
}

/// The node keeps the suspects of `code` only in RAM.
bool may_await_suspect(const Health& health, const char* code) {
  const ActiveAlarm* last = find_earlier_boot_alarm(health, code);
  if (last == nullptr || get_node_uptime(health) > kSuspectRecurrenceTime) return false;
  return !health.controllers || std::ranges::any_of(last->suspect_ids, [&](NodeId id) {
    return !health.controllers->revoked_ids.contains(id);
  });
}

/// True if the clock has stepped between Health::time and the query of `table`.
bool has_future_contact(const ControllerTable& table, WallTime now) {
  return std::ranges::any_of(table.entries, [now](const auto& controller) {
    const ControllerEntry& entry = controller.second;
    return entry.state != ControllerState::kRevoked && entry.last_seen_at > now + kMaxQueryTime;
  });
}

bool has_heard_spare(const ControllerTable& table, const SiteIndex& sites) {
  return std::ranges::any_of(table.entries, [&](const auto& controller) {
    const Site* site = sites.find_site(controller.first);
    return site != nullptr && site->is_spare && controller.second.last_seen_at;
  });
}

Alarm evaluate_unlisted_controllers(const Health& health) {
  constexpr const char* kCode = "controllers_unlisted";
  if (!health.controllers || !health.unlisted_ids) return {kCode, "warning", Evidence::kNone};
  const ControllerTable& table = *health.controllers;
  const SiteIndex& sites = *health.sites.index;
  const bool may_await_spare = may_await_contact(health, kCode) && has_heard_spare(table, sites);
  return {kCode, "warning",
          rate_evidence(true,
                        !sites.get_sites().empty() && !table.has_storage_error && !may_await_spare),
          check_unlisted_controllers(*health.unlisted_ids, table, health.time, sites)};
}

/// Returns every alarm, without regard to whether it was active.
std::vector<Alarm> evaluate_conditions(const Health& health) {
  static const ControllerTable no_controllers;
  const ControllerTable& controllers = health.controllers ? *health.controllers : no_controllers;
  const SiteIndex& sites = *health.sites.index;
  static const client::Status no_node;
  const client::Status& node = health.node ? *health.node : no_node;
  const bool has_node = health.node.has_value();
  const bool has_table = health.controllers.has_value();
  const bool has_sites = !sites.get_sites().empty();
  // After a storage error, a controller's row may be outdated, or omitted as damaged.
  const bool has_all_rows = !controllers.has_storage_error;
  const Evidence of_node = rate_evidence(has_node);
  const Evidence of_losses = rate_evidence(health.losses.has_value());
  const Evidence of_space = rate_evidence(health.available_bytes.has_value());
  const auto rate_task = [&](StationTask task) {
    return rate_evidence(true, !health.pending_tasks.contains(task));
  };
  // A node that has just started, or cannot store, makes every controller look silent.
  const Message silent_areas = check_silent_areas(controllers, health.time, sites);
  const bool is_silence_proven = get_node_uptime(health) > kAreaSilence && has_all_rows;
  const bool has_all_contacts = has_all_rows && !has_future_contact(controllers, health.time);
  const auto& pumps = health.other_pumps;
  return {
      {"node_down", "critical", Evidence::kComplete, health.node_error},
      {"storage_failure", "critical",
       rate_evidence(has_node, !may_await_contact(health, "storage_failure")),
       health.storage_error},
      {"pump_revoked", "critical", rate_evidence(has_table), check_pump_revocation(health)},
      {"orders_missing", "critical", of_node, check_orders(health)},
      {"revocations_unproven", "critical", of_node, check_duty_keys(node, sites)},
      {"restore_unconfirmed", "critical", rate_evidence(has_node, !node.is_quarantined),
       check_quarantine(health)},
      {"no_neighbors", "critical", of_node, check_neighbors(health)},
      {"pump_unreachable", "critical",
       rate_evidence(pumps && !pumps->has_unheard_pump, pumps && pumps->has_every_pump),
       check_result(pumps, check_other_pumps, sites)},
      {"key_contested", "critical",
       rate_evidence(has_table, has_all_rows && !may_await_suspect(health, "key_contested")),
       check_key_suspects(controllers, node.key_suspect, sites),
       node.key_suspect == kNoNode ? std::vector<NodeId>{} : std::vector{node.key_suspect}},
      {"route_suspect", "critical",
       rate_evidence(has_node, !may_await_suspect(health, "route_suspect")),
       check_route_suspects(node.route_suspects, sites), list_suspect_ids(node.route_suspects)},
      {"silent_area", "critical",
       rate_evidence(has_table && (is_silence_proven || !silent_areas),
                     has_sites && has_all_contacts),
       is_silence_proven ? silent_areas : std::nullopt},
      {"identity_cloned", "critical",
       rate_evidence(has_table && health.incident_period, has_all_rows),
       health.incident_period ? check_clones(controllers, *health.incident_period, sites)
                              : std::nullopt},
      {"disk_lost", "warning", rate_evidence(health.is_recovery_known), check_disk_loss(health)},
      {"readings_lost", "warning", of_losses,
       check_result(health.losses, check_lost_readings, sites)},
      {"readings_unverified", "warning", of_losses,
       check_result(health.losses, check_unverified_gaps, sites)},
      {"refill_in_progress", "warning", of_losses,
       check_result(health.losses, check_refill, sites)},
      {"outbox_filling", "warning", rate_evidence(has_table, has_all_contacts),
       check_outboxes(controllers, health.time, sites)},
      {"irrigation_interrupted", "warning", rate_evidence(health.interrupted_ids.has_value()),
       check_result(health.interrupted_ids, check_interruptions, sites)},
      {"valve_overdue", "critical", rate_evidence(health.overdue_ids.has_value(), has_all_rows),
       check_result(health.overdue_ids, check_overdue_valves, sites)},
      {"close_unconfirmed", "critical",
       rate_evidence(health.unconfirmed_close_ids.has_value(), has_all_rows),
       check_result(health.unconfirmed_close_ids, check_unconfirmed_closes, sites)},
      {"program_failed", "critical", rate_task(StationTask::kPrograms), health.programs.failure},
      {"program_incomplete", "warning",
       health.programs.failure ? Evidence::kPartial : rate_task(StationTask::kPrograms),
       health.programs.incomplete_run},
      {"clock_wrong", "warning",
       rate_evidence(health.is_clock_known, has_sites || !is_raised_by_site_list(health)),
       check_clocks(health)},
      {"disk_low", "warning", of_space, check_available_space(health)},
      {"database_reader_stalled", "warning", of_space, check_write_ahead_log(health)},
      {"site_list_unusable", "warning", Evidence::kComplete, check_site_list(health)},
      {"codecs_unusable", "warning", Evidence::kComplete, health.codecs.error},
      evaluate_unlisted_controllers(health),
      {"replaced_not_revoked", "warning", rate_evidence(has_table, has_sites),
       check_replaced_devices(health)},
      {"failover_active", "warning",
       rate_evidence(has_table, has_all_rows && !may_await_contact(health, "failover_active")),
       check_failover(controllers, sites)},
      {"moves_pending", "warning", rate_evidence(has_table, has_sites),
       check_pending_moves(health)},
      {"backup_overdue", "warning", rate_task(StationTask::kBackups),
       check_backup_age(health.backup, health.time)},
      {"backup_on_same_disk", "warning",
       health.backup.error ? Evidence::kPartial : rate_task(StationTask::kBackups),
       check_backup_disk(health.backup)},
      {"alarm_command_failed", "warning", rate_task(StationTask::kAlarmCommand),
       health.alarm_command_error},
      {"mqtt_down", "warning", rate_task(StationTask::kBridge), check_bridge(health)},
      {"retention_failed", "warning", rate_task(StationTask::kRetention), health.retention_error}};
}

}  // namespace

Health collect_health(StationContext& station) {
  // Before the tasks' results, which each sets before it leaves this set.
  std::set<StationTask> pending_tasks = station.pending_tasks.get_value();
  Health health{.time = get_system_time(),
                .sites = station.sites.get_snapshot(),
                .incident_period = std::nullopt,
                .bridge = station.bridge_status.get_value(),
                .retention_error = station.retention_error.get_value(),
                .codecs = station.codecs.get_snapshot(),
                .programs = station.program_alarms.get_value(),
                .backup = station.backup_status.get_value(),
                .alarm_command_error = station.alarm_command_error.get_value(),
                .pending_tasks = std::move(pending_tasks)};
  run_health_query(health, [&] { inspect_database(station, health); });
  run_health_query(health, [&] { query_node(station, health); });
  station.last_alarms.update_value([&health](ActiveAlarms& alarms) {
    health.last_alarms = alarms;
    alarms = make_alarm_snapshot(health).alarms;
  });
  return health;
}

std::vector<Alarm> evaluate_alarms(const Health& health) {
  std::vector<Alarm> alarms = evaluate_conditions(health);
  for (Alarm& alarm : alarms) {
    const auto last = health.last_alarms.find(alarm.code);
    if (alarm.message) {
      // Replaces invalid UTF-8 as a file does, so that a restored message compares equal.
      alarm.message = Json::parse(serialize_json(*alarm.message)).get<std::string>();
    } else if (alarm.evidence != Evidence::kComplete && last != health.last_alarms.end()) {
      alarm.message = last->second.message;
      alarm.is_carried_over = true;
    }
  }
  return alarms;
}

AlarmSnapshot make_alarm_snapshot(const Health& health) {
  AlarmSnapshot snapshot;
  for (const Alarm& alarm : evaluate_alarms(health)) {
    if (alarm.is_carried_over) {
      snapshot.alarms[alarm.code] = health.last_alarms.at(alarm.code);
    } else if (alarm.message) {
      snapshot.alarms[alarm.code] = {alarm.severity, *alarm.message, health.node_boot,
                                     alarm.suspect_ids};
    } else if (alarm.is_unknown()) {
      snapshot.unknown_codes.emplace_back(alarm.code);
    }
  }
  return snapshot;
}

Json encode_status(const Health& health) {
  Json alarms = Json::array();
  Json unknown_alarms = Json::array();
  for (const Alarm& alarm : evaluate_alarms(health)) {
    if (alarm.is_unknown()) unknown_alarms.push_back(alarm.code);
    if (alarm.message)
      alarms.push_back(
          {{"code", alarm.code}, {"severity", alarm.severity}, {"message", *alarm.message}});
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
