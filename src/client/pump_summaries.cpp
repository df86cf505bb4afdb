#include "client/pump_summaries.h"

namespace fieldmesh::client {
namespace {

std::optional<Uptime> decode_uptime(const Json& json) {
  return json.is_null() ? std::nullopt : std::optional(Uptime{json.get<std::int64_t>()});
}

}  // namespace

Result<PumpSummaries> fetch_summaries(const RequestSender& send_request, Json parameters) {
  parameters["method"] = "summaries";
  FIELDMESH_TRY_ASSIGN(const Json result, send_request(parameters));
  if (!result.contains("uptime_ms") || !result.contains("settled_ms"))
    return make_failure("fieldmeshd is older than this program; restart it to finish the upgrade");
  PumpSummaries summaries{.time = decode_timestamp(result.at("time_us")),
                          .uptime = Uptime{result.at("uptime_ms").get<std::int64_t>()},
                          .timeout = Uptime{result.at("timeout_ms").get<std::int64_t>()},
                          .settled_at = Uptime{result.at("settled_ms").get<std::int64_t>()},
                          .regional_percent = result.at("regional_percent"),
                          .has_new_state = result.at("has_new_state"),
                          .has_all_contacts = result.at("has_all_contacts"),
                          .revision = result.at("revision"),
                          .epoch = result.at("epoch"),
                          .state_digest = result.at("state_digest"),
                          .may_be_behind = result.at("may_be_behind")};
  if (const Json ids = result.value("settled_silent", Json()); !ids.is_null())
    summaries.settled_ids = ids.get<std::set<NodeId>>();
  for (const Json& pump : result.at("pumps")) {
    summaries.pumps.push_back(
        {.id = pump.at("pump"),
         .has_summary = !pump.at("state_digest").is_null(),
         .has_state = pump.at("state_digest") == result.at("state_digest"),
         .has_table = pump.at("summary_digest") == result.at("state_digest"),
         .has_checked_table = pump.at("has_checked_table"),
         .has_same_devices = pump.at("has_same_devices"),
         .was_silent = pump.at("silent_before_order"),
         .is_informed = pump.at("informed"),
         .heard_at = decode_uptime(pump.at("heard_ms")),
         .challenged_at = decode_uptime(pump.at("challenged_ms")),
         .unreachable_since = decode_uptime(pump.at("unreachable_ms")),
         .table_received_at = Uptime{pump.at("table_received_ms").get<std::int64_t>()}});
  }
  return summaries;
}

}  // namespace fieldmesh::client
