#include "harness/cluster/distributed/record_json.h"

#include "host/text.h"

namespace fieldmesh::cluster {
namespace {

/// Indexed by HostEvent::Type.
constexpr std::array<std::string_view, 5> kHostEventNames{"boot", "empty_boot", "heartbeat", "stop",
                                                          "crash"};

Json encode_detail(const SendRequest& request) {
  return {{"type", "send_request"},
          {"number", request.offer.number},
          {"destination_index", request.offer.destination},
          {"is_command", request.offer.kind == harness::TrafficKind::kCommand},
          {"payload", encode_hex(request.offer.payload)}};
}

Json encode_detail(const SendReply& reply) {
  return {{"type", "send_reply"},
          {"number", reply.number},
          {"destination", reply.destination},
          {"message_id", client::format_message_id(reply.id)},
          {"error", reply.error_code}};
}

Json encode_detail(const SubmitReply& reply) {
  return {{"type", "submit_reply"}, {"revoked", reply.revoked}, {"error", reply.error_code}};
}

Json encode_detail(const InboxRead& read) {
  return {{"type", "inbox"}, {"boot", client::format_boot_id(read.boot)}, {"item", read.item}};
}

Json encode_detail(const InboxLoss& loss) {
  return {{"type", "inbox_loss"}, {"read_time_us", loss.read_time.count()}};
}

Json encode_detail(const client::Event& event) { return {{"type", "event"}, {"event", event}}; }

Json encode_detail(const client::CompletedEvent& completed) {
  return {{"type", "await_reply"},
          {"destination", completed.destination},
          {"message_id", client::format_message_id(completed.message_id)},
          {"state", client::get_state_name(completed.state)}};
}

MessageId decode_message_id(const Json& json) {
  return client::parse_message_id(json.at("message_id").get<std::string>()).value();
}

harness::Offer decode_offer(const Json& json) {
  const ByteVector payload = decode_hex(json.at("payload").get<std::string>()).value();
  if (payload.size() > kMaxPayloadBytes) throw std::invalid_argument("payload is too long");
  const bool is_command = json.at("is_command");
  return {.node = json.at("node_index"),
          .destination = json.at("destination_index"),
          .number = json.at("number"),
          .kind = is_command ? harness::TrafficKind::kCommand : harness::TrafficKind::kReading,
          .payload = Payload(payload)};
}

Observation::Detail decode_detail(const std::string& type, const Json& json) {
  if (type == "send_request") return SendRequest{decode_offer(json)};
  if (type == "send_reply") {
    return SendReply{json.at("number"), json.at("destination"), decode_message_id(json),
                     json.at("error")};
  }
  if (type == "submit_reply") return SubmitReply{json.at("revoked"), json.at("error")};
  if (type == "inbox") {
    return InboxRead{client::parse_boot_id(json.at("boot").get<std::string>()).value(),
                     json.at("item")};
  }
  if (type == "inbox_loss") return InboxLoss{decode_time(json.at("read_time_us"))};
  if (type == "event") return json.at("event").get<client::Event>();
  if (type == "await_reply") {
    return client::CompletedEvent{json.at("destination"), decode_message_id(json),
                                  client::parse_message_state(json.at("state"))};
  }
  throw std::invalid_argument("unknown entry type " + type);
}

}  // namespace

Json encode_run_identity(const RunIdentity& identity) {
  return {{"scenario_digest", identity.scenario_digest}, {"start_time_s", identity.start_time_s}};
}

RunIdentity decode_run_identity(const Json& json) {
  return {json.at("scenario_digest"), json.at("start_time_s")};
}

Json encode_entry(const RecordEntry& entry) {
  if (const auto* event = std::get_if<HostEvent>(&entry)) {
    return {{"time_us", event->time.count()},
            {"type", kHostEventNames[to_underlying(event->type)]},
            {"step_count", event->step_count},
            {"node_indices", event->nodes}};
  }
  const auto& observation = std::get<Observation>(entry);
  Json json{{"time_us", observation.time.count()}, {"node_index", observation.node}};
  std::visit([&](const auto& detail) { json.update(encode_detail(detail)); }, observation.detail);
  return json;
}

RecordEntry decode_entry(const Json& json) {
  const ScenarioTime time = decode_time(json.at("time_us"));
  const std::string type = json.at("type");
  const auto* const name = std::ranges::find(kHostEventNames, type);
  if (name == kHostEventNames.end()) {
    return Observation{time, json.at("node_index"), decode_detail(type, json)};
  }
  return HostEvent{time, static_cast<HostEvent::Type>(name - kHostEventNames.begin()),
                   json.at("step_count"), json.at("node_indices")};
}

}  // namespace fieldmesh::cluster
