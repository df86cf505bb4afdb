#include "harness/report/history_file.h"

#include <fstream>

namespace fieldmesh::harness {
namespace {

/// Indexed by EventType.
constexpr std::array<std::string_view, 10> kEventNames{
    "send", "refuse", "deliver", "ack", "fail", "submit", "revocation", "epoch", "retire", "route"};

// These lines are formatted directly, because a JSON value for each of millions is too slow.
std::string format_event_fields(const Evidence& evidence, const HistoryEvent& event) {
  const History& history = evidence.run.get_history();
  const std::string_view kind = event.kind == TrafficKind::kReading ? "reading" : "command";
  switch (event.type) {
    case EventType::kSend:
      return fmt::format(R"("destination":{},"message":{},"digest":"{:016x}","kind":"{}")",
                         event.peer, event.value, event.detail, kind);
    case EventType::kRefuse: {
      const Json reason = event.is_unconfirmed ? "the node stopped before it answered"
                                               : history.get_refusal_reason(event);
      return fmt::format(R"("destination":{},"message":{},"kind":"{}","reason":{})", event.peer,
                         event.value, kind, reason.dump());
    }
    case EventType::kDeliver:
      return fmt::format(R"("source":{},"message":{},"digest":"{:016x}"{})", event.peer,
                         event.value, event.detail, event.is_standby ? R"(,"standby":true)" : "");
    case EventType::kAck:
    case EventType::kFail:
      return fmt::format(R"("destination":{},"message":{})", event.peer, event.value);
    case EventType::kSubmit:
    case EventType::kRevocation:
      return fmt::format(R"("revoked":[{}])", fmt::join(history.get_revoked_ids(event), ","));
    case EventType::kEpoch:
      return fmt::format(R"("epoch":{},"key_id":"{:016x}")", event.value, event.detail);
    case EventType::kRetire:
      return fmt::format(R"("epoch":{})", event.value);
    default:
      return fmt::format(R"("reachable":{})", event.value != 0);
  }
}

std::string format_event(const Evidence& evidence, HistoryEvent event) {
  if (event.type == EventType::kFault) {
    const Step& step = evidence.run.get_steps()[event.value];
    return step.is_implicit ? "" : describe_step(evidence.field, step).dump() + '\n';
  }
  if (event.is_unconfirmed && !evidence.messages[event.value].is_accepted()) {
    event.type = EventType::kRefuse;
  }
  return fmt::format("{{\"t\":{:.6f},\"event\":\"{}{}\",\"node\":{},{}}}\n", to_seconds(event.time),
                     kEventNames[to_underlying(event.type)], event.is_unordered ? "_unordered" : "",
                     evidence.field.get_id(event.node), format_event_fields(evidence, event));
}

Json describe_interference(const radio::Interference& interference) {
  Json channels = Json::array();
  for (std::size_t channel = 0; channel < kChannelCount; ++channel) {
    if (interference.channels[channel]) channels.push_back(channel);
  }
  const Position& min = interference.min;
  const Position& max = interference.max;
  return {{"rect", {min.x_m, min.y_m, max.x_m, max.y_m}},
          {"channels", channels},
          {"snr_db", interference.snr_db},
          {"duty", interference.duty},
          {"burst_ms", 1000 * to_seconds(interference.burst_duration)}};
}

}  // namespace

Json describe_step(const Field& field, const Step& step) {
  Json json{{"t", to_seconds(step.time)},
            {"event", "fault"},
            {"action", kActionNames[to_underlying(step.action)]},
            {"nodes", field.get_ids(step.nodes)},
            {"at_s", to_seconds(step.scheduled_time)}};
  if (step.has_via()) json["via"] = field.get_ids(step.via);
  if (step.action == Action::kUpdate) json["size_kib"] = step.image_bytes / 1024;
  if (step.action == Action::kRestart) json["disk"] = kDiskModeNames[to_underlying(step.disk)];
  if (step.action == Action::kSetLoss) json["loss"] = step.loss;
  if (step.action == Action::kBlockLinks) json["link_count"] = step.links.size();
  if (step.action == Action::kInterfere) json.update(describe_interference(step.interference));
  if (step.action == Action::kSteal) json["attacks"] = Json::array();
  for (const Attack attack : step.attacks) {
    json["attacks"].push_back(kAttackNames[to_underlying(attack)]);
  }
  if (step.uses_duty_key) json["duty_key"] = true;
  if (step.pump_id != kNoNode) json["pump_id"] = step.pump_id;
  if (step.move_to) json["move_to"] = {step.move_to->x_m, step.move_to->y_m};
  return json;
}

Result<> write_history_file(const Evidence& evidence, const std::filesystem::path& path) {
  std::ofstream file(path);
  for (const HistoryEvent& event : evidence.events) {
    if (!(file << format_event(evidence, event))) break;
  }
  file.close();
  if (!file) return make_failure("cannot write {}: {}", path.native(), describe_errno());
  return {};
}

}  // namespace fieldmesh::harness
