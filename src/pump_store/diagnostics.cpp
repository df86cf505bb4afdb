#include "pump_store/diagnostics.h"

#include <fmt/format.h>

#include "client/firmware_progress.h"

namespace fieldmesh {
namespace {

double get_expected_transmissions(const LinkReport& link) {
  return static_cast<double>(link.cost) / LinkReport::kUnitCost;
}

}  // namespace

std::optional<Diagnostics> make_diagnostics(const ControllerRecord& record) {
  if (record.report.boot_id == 0) return std::nullopt;
  Diagnostics diagnostics{
      .report = record.report, .reported_at = record.reported_at, .cloned_at = record.cloned_at};
  DeviceReport& report = diagnostics.report;
  const SequenceNumber position = record.readings.request.position.sequence;
  if (position >= report.first_queued && report.queued_count > 0) {
    const std::size_t remaining_count =
        report.queued_count -
        std::min<std::size_t>(position - report.first_queued, report.queued_count);
    report.outbox_percent =
        static_cast<std::uint8_t>(report.outbox_percent * remaining_count / report.queued_count);
    report.queued_count = static_cast<std::uint16_t>(remaining_count);
  }
  return diagnostics;
}

client::Json encode_device_report_json(const DeviceReport& report) {
  client::Json json{{"next_hop", report.uplink.neighbor},
                    {"route_cost", get_expected_transmissions(report.uplink)},
                    {"snr_db", report.uplink.snr_db}};
  if (report.uplink.neighbor == kNoNode) {
    for (client::Json& value : json) value = nullptr;
  }
  json.update({{"outbox_count", report.queued_count},
               {"outbox_percent", report.outbox_percent},
               {"key_suspect",
                report.key_suspect == kNoNode ? client::Json() : client::Json(report.key_suspect)},
               {"firmware", client::encode_firmware_report(report.firmware)},
               {"restart_count", std::max(report.boot_count - 1, 0)},
               {"software_version", fmt::format("{}", fmt::join(report.software_version, "."))}});
  return json;
}

client::Json encode_diagnostics(const Diagnostics& diagnostics) {
  client::Json json = encode_device_report_json(diagnostics.report);
  json["refill_count"] = diagnostics.refill_count;
  json["reported_us"] = client::encode_time(diagnostics.reported_at);
  return json;
}

client::Json encode_neighbors(const LinkReports& links) {
  client::Json neighbors = client::Json::array();
  for (const LinkReport& link : links) {
    neighbors.push_back({{"id", link.neighbor},
                         {"snr_db", link.snr_db},
                         {"link_cost", get_expected_transmissions(link)}});
  }
  return neighbors;
}

}  // namespace fieldmesh
