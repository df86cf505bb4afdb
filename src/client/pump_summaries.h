// The result of the local socket's method `summaries`.
#pragma once

#include <functional>
#include <set>

#include "client/protocol_json.h"
#include "host/result.h"

namespace fieldmesh::client {

/// Sends one request to a pump's fieldmeshd.
using RequestSender = std::function<Result<Json>(const Json& request)>;

/// Since the start of the pump that is asked.
using Uptime = std::chrono::milliseconds;

struct PumpSummary {
  NodeId id{};
  /// The pump has a summary at all, has the state of the asked pump, and has a table for that.
  bool has_summary = false;
  bool has_state = false;
  bool has_table = false;
  bool has_checked_table = false;
  bool has_same_devices = false;
  /// As in SilenceProof.
  bool was_silent = false;
  bool is_informed = false;
  /// As in PumpContact.
  std::optional<Uptime> heard_at;
  std::optional<Uptime> challenged_at;
  std::optional<Uptime> unreachable_since;
  Uptime table_received_at{};
};

struct PumpSummaries {
  Timestamp time;
  Uptime uptime{};
  /// The longest time that the answer to a challenge takes.
  std::chrono::milliseconds timeout{};
  /// Until then, devices that a healed partition had cut off may still appear.
  Uptime settled_at{};
  /// An answer that excuses a larger share of the controllers waits until then.
  std::size_t regional_percent = 0;
  /// This boot has stored the state.
  bool has_new_state = false;
  /// SilenceProof::is_complete.
  bool has_all_contacts = false;
  /// SilenceProof::settled_ids.
  std::optional<std::set<NodeId>> settled_ids;
  std::uint64_t revision = 0;
  Epoch epoch{};
  std::string state_digest;
  bool may_be_behind = false;
  /// The first is the asked pump.
  std::vector<PumpSummary> pumps;

  std::optional<Timestamp> to_timestamp(std::optional<Uptime> instant) const {
    return instant ? std::optional(time - (uptime - *instant)) : std::nullopt;
  }
};

inline Timestamp decode_timestamp(const Json& json) {
  return Timestamp{Timestamp::duration{json.get<std::int64_t>()}};
}

inline std::optional<Timestamp> decode_optional_timestamp(const Json& json) {
  return json.is_null() ? std::nullopt : std::optional(decode_timestamp(json));
}

/// `parameters` are those of the method.
[[nodiscard]] Result<PumpSummaries> fetch_summaries(const RequestSender& send_request,
                                                    Json parameters = Json::object());

}  // namespace fieldmesh::client
