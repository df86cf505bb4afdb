#include "client/pump_summaries.h"

namespace fieldmesh::client {
namespace {

std::optional<Uptime> decode_uptime(const Json& json) {
  return json.is_null() ? std::nullopt : std::optional(Uptime{json.get<std::int64_t>()});
}

std::optional<Timestamp> decode_optional_timestamp(const Json& json) {
  return json.is_null() ? std::nullopt : std::optional(decode_timestamp(json));
}

}  // namespace

Result<PumpSummaries> fetch_summaries(const RequestSender& send_request, Json parameters) {
  parameters["method"] = "summaries";
  FIELDMESH_TRY_ASSIGN(const Json result, send_request(parameters));
  if (!result.contains("uptime_ms"))
    return make_failure("fieldmeshd is older than this program; restart it to finish the upgrade");
  PumpSummaries summaries{.time = decode_timestamp(result.at("time_us")),
                          .uptime = Uptime{result.at("uptime_ms").get<std::int64_t>()},
                          .timeout = Uptime{result.at("timeout_ms").get<std::int64_t>()},
                          .silence_time = Uptime{result.at("silence_ms").get<std::int64_t>()},
                          .revision = result.at("revision"),
                          .epoch = result.at("epoch"),
                          .state_digest = result.at("state_digest"),
                          .may_be_behind = result.at("may_be_behind")};
  for (const Json& pump : result.at("pumps")) {
    summaries.pumps.push_back(
        {.id = pump.at("pump"),
         .has_summary = !pump.at("state_digest").is_null(),
         .has_state = pump.at("state_digest") == result.at("state_digest"),
         .has_table = pump.at("summary_digest") == result.at("state_digest"),
         .has_checked_table = pump.at("has_checked_table"),
         .state_changed_at = decode_optional_timestamp(pump.at("state_changed_us")),
         .listening_since = decode_optional_timestamp(pump.at("listening_since_us")),
         .heard_at = decode_uptime(pump.at("heard_ms")),
         .challenged_at = decode_uptime(pump.at("challenged_ms")),
         .unreachable_since = decode_uptime(pump.at("unreachable_ms")),
         .table_received_at = Uptime{pump.at("table_received_ms").get<std::int64_t>()}});
  }
  return summaries;
}

}  // namespace fieldmesh::client
