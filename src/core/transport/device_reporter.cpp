#include "core/transport/device_reporter.h"

#include <cstdlib>
#include <utility>

#include "core/base/mix_bits.h"

namespace fieldmesh {
namespace {

/// Half an hour of readings.
constexpr int kReportedOutboxChangePercent = 5;

}  // namespace

DeviceReporter::DeviceReporter(const TransportContext& context, const MessageStore& store,
                               std::uint32_t boot_id)
    : context_(context),
      store_(store),
      report_{.boot_id = boot_id,
              .software_version = {FIELDMESH_VERSION_PARTS},
              .provisioned_pump_id = context.identity.pump_id} {}

DeviceReport DeviceReporter::build_report() const {
  const OutboxRange range = store_.get_outbox_range();
  DeviceReport report = report_;
  report.boot_count = store_.get_boot_count();
  report.uplink = context_.network.get_uplink(context_.pump_id);
  report.key_suspect = context_.network.get_key_suspect();
  report.firmware = context_.network.get_firmware_report();
  report.first_queued = range.first_queued;
  report.queued_count = static_cast<std::uint16_t>(range.end - range.first_queued);
  report.outbox_percent = store_.get_outbox_percent();
  return report;
}

DeviceReport DeviceReporter::take_report() {
  if (retry_interval_) {
    retry_interval_ = std::min(2 * *retry_interval_, kMaxReportInterval);
  } else if (has_urgent_change()) {
    retry_interval_ = kMinReportInterval;
  }
  is_report_due_ = is_report_requested_ = has_battery_changed_ = false;
  reported_at_ = context_.clock.get_time();
  report_ = build_report();
  schedule_check();
  return report_;
}

bool DeviceReporter::has_urgent_change() const {
  const FirmwareReport firmware = context_.network.get_firmware_report();
  // A pump's controllers all enter these two states within seconds, and leave them by themselves.
  const bool is_transient =
      firmware.state == ImageState::kFetching || firmware.state == ImageState::kActivating;
  return has_battery_changed_ || context_.network.get_key_suspect() != report_.key_suspect ||
         (firmware != report_.firmware && !is_transient);
}

bool DeviceReporter::is_report_outdated() const {
  return is_unconfirmed() || has_urgent_change() ||
         context_.network.get_firmware_report() != report_.firmware ||
         context_.clock.get_time() - reported_at_ > kReportRefreshInterval ||
         context_.network.get_uplink(context_.pump_id).neighbor != report_.uplink.neighbor ||
         std::abs(store_.get_outbox_percent() - report_.outbox_percent) >=
             kReportedOutboxChangePercent;
}

void DeviceReporter::confirm_report() {
  if (std::exchange(retry_interval_, std::nullopt)) schedule_check();
}

void DeviceReporter::run_timers() {
  const Instant now = context_.clock.get_time();
  if (is_report_due_) return;
  if (has_urgent_change() && immediate_reports_.try_consume_token(now)) {
    is_report_due_ = true;
  } else if (now >= next_check_at_) {
    // Reports that waited for a route would all be sent when an outage ends.
    is_report_due_ = context_.network.is_reachable(context_.pump_id) &&
                     (is_report_requested_ || is_report_outdated());
    schedule_check();
  }
}

void DeviceReporter::schedule_check() {
  const std::int64_t cost = report_.uplink.cost / LinkReport::kUnitCost;
  const Duration interval =
      std::clamp(cost * cost * kReportIntervalPerSquaredCost, kMinReportInterval,
                 retry_interval_.value_or(kMaxReportInterval));
  const Duration jitter{mix_bits(report_.boot_id + next_check_at_.time_since_epoch().count()) %
                        interval.count()};
  next_check_at_ = context_.clock.get_time() + interval / 2 + jitter;
}

}  // namespace fieldmesh
