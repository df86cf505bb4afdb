// The alarms about single controllers. Each function returns nullopt unless its alarm is active.
#pragma once

#include "pump_store/clock_spans.h"
#include "station/controller_table.h"

namespace fieldmesh::station {

/// The last day of the host's uptime, during which an incident has an alarm.
class IncidentPeriod {
 public:
  /// Contains every time.
  IncidentPeriod() = default;
  IncidentPeriod(const Database& database, WallTime now)
      : times_(std::in_place, database, now, std::chrono::days(1)) {}

  bool contains_time(WallTime time) const { return !times_ || times_->contains_time(time); }
  WallTime get_earliest_time() const { return times_ ? times_->get_earliest_time() : WallTime{}; }

 private:
  std::optional<RecentTimes> times_;
};

/// Returns the controllers whose last valve command a restart has interrupted in the last day.
std::vector<NodeId> query_interrupted_ids(const Database& database, const IncidentPeriod& period);
/// Returns the controllers that this pump or another has heard and `sites` lacks, revoked or not.
std::vector<NodeId> query_unlisted_ids(const Database& database, const SiteIndex& sites);
/// Returns the unrevoked controllers whose ValveState is overdue.
std::vector<NodeId> query_overdue_ids(const PumpStore& store, const ControllerTable& table,
                                      WallTime now);
/// Returns the controllers whose last close at this standby has ended without a confirmation in the
/// last day, or is still queued although they have left.
std::vector<NodeId> query_unconfirmed_close_ids(const PumpStore& store,
                                                const ControllerTable& table,
                                                const IncidentPeriod& period);

std::optional<std::string> check_unconfirmed_closes(const std::vector<NodeId>& ids,
                                                    const SiteIndex& sites);
std::optional<std::string> check_overdue_valves(const std::vector<NodeId>& ids,
                                                const SiteIndex& sites);
std::optional<std::string> check_interruptions(const std::vector<NodeId>& ids,
                                               const SiteIndex& sites);
std::optional<std::string> check_unlisted_controllers(std::vector<NodeId> ids,
                                                      const ControllerTable& table, WallTime now,
                                                      const SiteIndex& sites);
std::optional<std::string> check_clones(const ControllerTable& table, const IncidentPeriod& period,
                                        const SiteIndex& sites);
std::optional<std::string> check_outboxes(const ControllerTable& table, WallTime now,
                                          const SiteIndex& sites);
std::optional<std::string> check_failover(const ControllerTable& table, const SiteIndex& sites);
/// `own_suspect` is the pump's MeshStatus::key_suspect.
std::optional<std::string> check_key_suspects(const ControllerTable& table, NodeId own_suspect,
                                              const SiteIndex& sites);

}  // namespace fieldmesh::station
