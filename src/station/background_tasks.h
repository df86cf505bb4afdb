// The loops that run beside the HTTP server. Each retries after a failure, reports it through the
// StationContext, and returns once `stop_token` is set.
#pragma once

#include <stop_token>

#include "station/access_token.h"
#include "station/alarm_notifier.h"
#include "station/backup_schedule.h"
#include "station/mqtt_client.h"
#include "station/service_state.h"
#include "station/station_context.h"

namespace fieldmesh::station {

/// Records that a bridge exists, so that pruning keeps unpublished messages even before the first
/// connection. Call it before any task starts. Returns the position from which to resume.
PublishPosition register_mqtt_bridge(StationContext& station);

void run_mqtt_bridge(StationContext& station, const BrokerOptions& broker, const AccessToken& token,
                     const PublishPosition& position, const std::stop_token& stop_token);

/// Deletes the messages that are older than `max_age` and, if a bridge was ever registered,
/// published.
void run_retention(StationContext& station, std::chrono::days max_age,
                   const std::stop_token& stop_token);

/// Runs the irrigation programs until `stop_token` is set.
void run_programs(StationContext& station, const std::stop_token& stop_token);

/// Each runs until `stop_token` is set. `notifier` is null without an alarm command.
void run_alarm_monitor(StationContext& station, AlarmNotifier* notifier,
                       const std::stop_token& stop_token);
void run_alarm_command(StationContext& station, AlarmNotifier& notifier,
                       const std::stop_token& stop_token);
void run_backups(StationContext& station, const BackupPolicy& policy,
                 const std::stop_token& stop_token);

}  // namespace fieldmesh::station
