#include "harness/cluster/distributed/medium_record.h"

#include "harness/cluster/distributed/record_json.h"
#include "host/json_document.h"

namespace fieldmesh::cluster {
namespace {

constexpr DocumentFormat kMediumRecordFormat{"fieldmesh medium record", 2};

Json encode_sample(const harness::RadioSample& sample) {
  const radio::MediumCounters& counters = sample.counters;
  std::map<std::size_t, std::uint64_t> counts_by_type;
  for (std::size_t type = 0; type < counters.frame_count_by_type.size(); ++type) {
    if (const auto count = counters.frame_count_by_type[type]) counts_by_type[type] = count;
  }
  return {{"time_us", sample.time.count()},
          {"frame_count", counters.frame_count},
          {"collision_count", counters.collision_count},
          {"max_frame_bytes", counters.max_frame_bytes},
          {"counts_by_type", counts_by_type},
          {"transmit_time_us", sample.honest_consumption.transmit_time.count()},
          {"charge_millicoulombs", sample.honest_consumption.charge_millicoulombs}};
}

harness::RadioSample decode_sample(const Json& json) {
  radio::MediumCounters counters{json.at("frame_count"), json.at("collision_count"),
                                 json.at("max_frame_bytes")};
  for (const Json& entry : json.at("counts_by_type")) {
    counters.frame_count_by_type.at(entry.at(0)) = entry.at(1);
  }
  return {decode_time(json.at("time_us")),
          counters,
          {decode_time(json.at("transmit_time_us")), json.at("charge_millicoulombs")}};
}

MediumRecord decode_record(Json& json) {
  MediumRecord record{decode_run_identity(json.at("run"))};
  harness::Measurements& measurements = record.measurements;
  for (const Json& sample : json.at("samples")) {
    measurements.end_time = measurements.radio_samples.emplace_back(decode_sample(sample)).time;
  }
  for (const Json& charges : json.at("charges_millicoulombs")) {
    measurements.usage.push_back(
        {.charge_millicoulombs = charges.at("total"), .segment_charges = charges.at("segments")});
  }
  measurements.extra = json.at("extra");
  return record;
}

}  // namespace

Result<> save_medium_record(const std::filesystem::path& path, const MediumRecord& record) {
  Json json = create_document(kMediumRecordFormat);
  json["run"] = encode_run_identity(record.identity);
  json["extra"] = record.measurements.extra;
  json["samples"] = Json::array();
  json["charges_millicoulombs"] = Json::array();
  for (const harness::RadioSample& sample : record.measurements.radio_samples) {
    json["samples"].push_back(encode_sample(sample));
  }
  for (const harness::NodeUsage& usage : record.measurements.usage) {
    json["charges_millicoulombs"].push_back(
        {{"total", usage.charge_millicoulombs}, {"segments", usage.segment_charges}});
  }
  return write_file_atomically(path, json.dump() + '\n');
}

Result<MediumRecord> load_medium_record(const std::filesystem::path& path) {
  return load_document(path, kMediumRecordFormat, decode_record);
}

}  // namespace fieldmesh::cluster
