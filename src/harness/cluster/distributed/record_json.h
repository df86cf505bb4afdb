// The JSON form of record entries.
#pragma once

#include "client/protocol_json.h"
#include "harness/cluster/distributed/host_record.h"

namespace fieldmesh::cluster {

using client::Json;

Json encode_run_identity(const RunIdentity& identity);
Json encode_entry(const RecordEntry& entry);

/// These throw std::exception on invalid input.
inline ScenarioTime decode_time(const Json& microseconds) {
  return ScenarioTime(microseconds.get<ScenarioTime::rep>());
}
RunIdentity decode_run_identity(const Json& json);
RecordEntry decode_entry(const Json& json);

}  // namespace fieldmesh::cluster
