#include "station/metrics.h"

#include "pump/pump_status.h"

namespace fieldmesh::station {
namespace {

/// Five keepalive intervals.
constexpr std::chrono::minutes kSilenceThreshold{5};

/// Label values are identifiers from the source code, so they need no escaping.
class MetricWriter {
 public:
  void start_family(std::string_view name, std::string_view help) {
    name_ = name;
    text_ += fmt::format("# HELP fieldmesh_{0} {1}\n# TYPE fieldmesh_{0} {2}\n", name, help,
                         name.ends_with("_total") ? "counter" : "gauge");
  }
  void add_sample(std::string_view label, std::string_view label_value, std::uint64_t value) {
    text_ += fmt::format("fieldmesh_{}{{{}=\"{}\"}} {}\n", name_, label, label_value, value);
  }
  void add_metric(std::string_view name, std::string_view help, std::uint64_t value) {
    start_family(name, help);
    text_ += fmt::format("fieldmesh_{} {}\n", name, value);
  }
  const std::string& get_text() const { return text_; }

 private:
  std::string_view name_;
  std::string text_;
};

void add_node_metrics(const client::Status& node, MetricWriter& writer) {
  writer.add_metric("node_uptime_seconds", "Time since fieldmeshd started.",
                    static_cast<std::uint64_t>(node.uptime_s));
  writer.add_metric("epoch", "The pump's epoch.", to_underlying(node.epoch));
  writer.add_metric("revoked_ids", "Revoked ids in the network.", node.revoked_count);
  writer.add_metric("neighbors", "The pump's radio neighbours.", node.neighbor_count);
  writer.add_metric("queued_packets", "Packets waiting for the radio.", node.queued_packet_count);
  writer.add_metric("queued_commands", "Unacknowledged commands.", node.queued_message_count);
  writer.start_family("dropped_frames_total", "Frames dropped since fieldmeshd started.");
  for (const auto& [reason, count] : node.drop_counts) writer.add_sample("reason", reason, count);
}

/// They start again at 0 when the pump learns that it has lost its disk. A lower value that did not
/// would be counted a second time.
void add_stored_counters(const Health& health, const ReadingLosses& losses, MetricWriter& writer) {
  // The disk may be an image, which no controller has revealed yet.
  if (health.node && health.node->is_quarantined && !health.node->is_restored) return;
  writer.add_metric("lost_messages_total", "Messages that could not be refilled.",
                    losses.lost_count);
  writer.add_metric("recovered_messages_total", "Lost messages that have arrived after all.",
                    losses.recovered_count);
  if (!health.node) return;
  const InboxCursor last = std::max(health.node->last_inbox_cursor, losses.last_kept_cursor);
  writer.add_metric("received_messages_total",
                    "Readings and valve reports stored since the last loss of the disk.",
                    to_underlying(last) - to_underlying(losses.last_kept_cursor));
}

void add_controller_metrics(const ControllerTable& table, WallTime now, MetricWriter& writer) {
  writer.start_family("controllers", "This pump's controllers by rotation state.");
  for (std::size_t index = 0; index < kControllerStateNames.size(); ++index) {
    writer.add_sample("state", kControllerStateNames[index],
                      table.count_entries(static_cast<ControllerState>(index)));
  }
  std::size_t silent_count = 0;
  std::size_t low_battery_count = 0;
  for (const auto& [id, entry] : table.entries) {
    if (entry.state == ControllerState::kRevoked || entry.is_stored_spare) continue;
    if (now - entry.last_seen_at.value_or(WallTime{}) > kSilenceThreshold) ++silent_count;
    if (is_battery_low(entry.battery_percent)) ++low_battery_count;
  }
  writer.add_metric("silent_controllers", "Controllers not heard for 5 minutes.", silent_count);
  writer.add_metric("low_battery_controllers", "Controllers below 20%.", low_battery_count);
}

}  // namespace

std::string format_metrics(const Health& health) {
  MetricWriter writer;
  writer.start_family("alarm", "1 while the alarm is active.");
  for (const Alarm& alarm : evaluate_alarms(health)) {
    if (!alarm.is_unknown()) writer.add_sample("code", alarm.code, alarm.message ? 1 : 0);
  }
  if (health.losses) {
    writer.add_metric("refill_backlog_messages", "Messages that controllers have yet to refill.",
                      count_refill_backlog(*health.losses));
    add_stored_counters(health, *health.losses, writer);
  }
  if (health.available_bytes) {
    writer.add_metric("database_bytes", "Size of the station database.", health.database_bytes);
    writer.add_metric("available_bytes", "Space for new readings.", *health.available_bytes);
  }
  if (health.node) add_node_metrics(*health.node, writer);
  if (health.controllers) add_controller_metrics(*health.controllers, health.time, writer);
  if (health.node && health.bridge) {
    const InboxCursor last = health.node->last_inbox_cursor;
    const InboxCursor published = std::min(last, health.bridge->published_cursor);
    writer.add_metric("mqtt_backlog_messages", "Messages that the broker has not acknowledged.",
                      to_underlying(last) - to_underlying(published));
  }
  return writer.get_text();
}

}  // namespace fieldmesh::station
