#include "client/protocol_json.h"

#include <charconv>

#include "core/transport/stream_clock.h"
#include "host/json_document.h"
#include "host/text.h"

namespace fieldmesh::client {
namespace {

constexpr std::size_t kHexDigitCount = 16;

/// Indexed by MessageState, MessageKind and the alternatives of EventDetail.
constexpr std::array kStateNames{"unknown", "queued", "acknowledged", "failed", "unordered"};
constexpr std::array kKindNames{"application", "valve", "unordered", "standby"};
constexpr std::array kEventNames{"epoch", "retire", "revocation", "route", "settled", "gap"};
static_assert(kEventNames.size() == std::variant_size_v<EventDetail>);

template <typename Integer>
std::optional<Integer> parse_integer(std::string_view text, int base) {
  Integer value{};
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value, base);
  if (error != std::errc{} || end != text.end()) return std::nullopt;
  return value;
}

[[noreturn]] void reject_value(const Json& value) {
  throw std::invalid_argument("unexpected value " + value.dump());
}

template <typename T>
T parse_string(const Json& text, std::optional<T> (*parse)(std::string_view)) {
  auto value = parse(text.get<std::string>());
  if (!value) reject_value(text);
  return *std::move(value);
}

template <typename Enum>
Enum parse_name(const Json& name, std::span<const char* const> names) {
  const auto found = std::find(names.begin(), names.end(), name.get<std::string>());
  if (found == names.end()) reject_value(name);
  return static_cast<Enum>(found - names.begin());
}

Role parse_role(const Json& name) {
  return name.get<std::string>() == get_role_name(Role::kPump) ? Role::kPump : Role::kController;
}

KeyId parse_key_id(const Json& text) {
  const ByteVector bytes = parse_string(text, decode_hex);
  KeyId key_id{};
  if (bytes.size() != key_id.size()) reject_value(text);
  std::copy(bytes.begin(), bytes.end(), key_id.begin());
  return key_id;
}

Timestamp parse_time(const Json& object) {
  return Timestamp{std::chrono::microseconds{object.at("time_us").get<std::int64_t>()}};
}

Json encode_detail(const EpochEvent& event) {
  return {{"epoch", event.epoch}, {"key_id", encode_hex(event.key_id)}};
}
Json encode_detail(const RetireEvent& event) { return {{"epoch", event.epoch}}; }
Json encode_detail(const RevocationEvent& event) { return {{"revoked", event.revoked}}; }
Json encode_detail(const RouteEvent& event) { return {{"reachable", event.is_reachable}}; }
Json encode_detail(const CompletedEvent& event) {
  return {{"destination", event.destination},
          {"receiver", event.receiver},
          {"message_id", format_message_id(event.message_id)},
          {"state", get_state_name(event.state)}};
}
Json encode_detail(const GapEvent& /*event*/) { return Json::object(); }

EventDetail parse_detail(const Json& json) {
  const Json& name = json.at("event");
  if (name == "epoch") return EpochEvent{json.at("epoch"), parse_key_id(json.at("key_id"))};
  if (name == "retire") return RetireEvent{json.at("epoch")};
  if (name == "revocation") return RevocationEvent{json.at("revoked").get<std::vector<NodeId>>()};
  if (name == "route") return RouteEvent{json.at("reachable")};
  if (name == "gap") return GapEvent{};
  if (name != "settled") reject_value(name);
  return CompletedEvent{json.at("destination"),
                        parse_string(json.at("message_id"), parse_message_id),
                        parse_message_state(json.at("state")), json.at("receiver")};
}

}  // namespace

std::string format_message_id(MessageId id) {
  return fmt::format("{:016x}-{}", to_underlying(id.stream), to_underlying(id.sequence));
}

std::optional<MessageId> parse_message_id(std::string_view text) {
  if (text.find('-') != kHexDigitCount) return std::nullopt;
  const auto stream = parse_integer<std::uint64_t>(text.substr(0, kHexDigitCount), 16);
  const auto sequence = parse_integer<std::uint32_t>(text.substr(kHexDigitCount + 1), 10);
  if (!stream || !sequence) return std::nullopt;
  return MessageId{StreamId{*stream}, SequenceNumber{*sequence}};
}

std::string format_boot_id(BootId id) { return fmt::format("{:016x}", to_underlying(id)); }

std::optional<BootId> parse_boot_id(std::string_view text) {
  const auto value = parse_integer<std::uint64_t>(text, 16);
  if (!value || text.size() != kHexDigitCount) return std::nullopt;
  return BootId{*value};
}

std::string_view get_state_name(MessageState state) { return kStateNames.at(to_underlying(state)); }

MessageState parse_message_state(const Json& name) {
  return parse_name<MessageState>(name, kStateNames);
}

void to_json(Json& json, const RequestError& error) {
  json = {{"code", error.code}, {"message", error.message}};
}

void from_json(const Json& json, RequestError& error) {
  error = {json.at("code"), json.at("message")};
}

void to_json(Json& json, const Greeting& greeting) {
  const auto accepted =
      std::chrono::floor<std::chrono::microseconds>(greeting.accepted_at.time.time_since_epoch());
  json = {{"protocol", kProtocolVersion},
          {"node", greeting.node},
          {"role", get_role_name(greeting.role)},
          {"boot", format_boot_id(greeting.boot)},
          {"root_key", encode_hex(greeting.root_key)},
          {"host_boot", format_boot_id(greeting.accepted_at.host_boot)},
          {"accepted_us", accepted.count()}};
}

void from_json(const Json& json, Greeting& greeting) {
  if (json.at("protocol") != kProtocolVersion) {
    throw std::invalid_argument(fmt::format("the node uses protocol version {}, expected {}",
                                            json.at("protocol").dump(), kProtocolVersion));
  }
  const std::chrono::microseconds accepted(json.at("accepted_us").get<std::int64_t>());
  greeting = {json.at("node"),
              parse_role(json.at("role")),
              parse_string(json.at("boot"), parse_boot_id),
              parse_hex_field<RootPublicKey>(json, "root_key"),
              {parse_string(json.at("host_boot"), parse_boot_id),
               std::chrono::steady_clock::time_point(accepted)}};
}

void to_json(Json& json, const SendResult& result) {
  json = {{"destination", result.destination},
          {"receiver", result.receiver},
          {"message_id", format_message_id(result.message_id)},
          {"time_us", to_microseconds(result.time)}};
}

void from_json(const Json& json, SendResult& result) {
  result = {json.at("destination"), parse_string(json.at("message_id"), parse_message_id),
            parse_time(json), json.at("receiver")};
}

Json encode_time(PumpTime time) {
  return time == PumpTime{} ? Json() : Json(to_unix_time(time).count());
}

Json encode_sent_error(const InboxMessage& message) {
  if (message.sent_at == PumpTime{} || message.sent_error.count() == 0) return nullptr;
  return Duration{message.sent_error}.count();
}

void to_json(Json& json, const InboxItem& item) {
  json = {{"cursor", item.message.cursor},
          {"source", item.message.source},
          {"message_id", format_message_id(item.message.id)},
          {"kind", kKindNames.at(to_underlying(item.message.kind))},
          {"payload", encode_hex(item.message.payload)},
          {"sent_us", encode_time(item.message.sent_at)},
          {"sent_error_us", encode_sent_error(item.message)},
          {"time_us", to_microseconds(item.time)}};
  if (item.skipped_count > 0) json["skipped_count"] = item.skipped_count;
}

void from_json(const Json& json, InboxItem& item) {
  const ByteVector payload = parse_string(json.at("payload"), decode_hex);
  if (payload.size() > kMaxPayloadBytes) reject_value(json.at("payload"));
  item.message = {.cursor = json.at("cursor"),
                  .source = json.at("source"),
                  .id = parse_string(json.at("message_id"), parse_message_id),
                  .kind = parse_name<MessageKind>(json.at("kind"), kKindNames),
                  .payload = Payload(payload)};
  if (const Json sent_us = json.value("sent_us", Json()); !sent_us.is_null()) {
    item.message.sent_at = to_pump_time(Duration{sent_us.get<std::int64_t>()});
  }
  if (const Json error_us = json.value("sent_error_us", Json()); !error_us.is_null()) {
    item.message.sent_error = std::chrono::ceil<decltype(InboxMessage::sent_error)>(
        Duration{error_us.get<std::int64_t>()});
  }
  item.time = parse_time(json);
  item.skipped_count = json.value("skipped_count", std::uint64_t{0});
}

void to_json(Json& json, const InboxResult& result) {
  json = {{"cursor", result.cursor}};
  if (result.skipped_count > 0) json["skipped_count"] = result.skipped_count;
}

void from_json(const Json& json, InboxResult& result) {
  json.at("cursor").get_to(result.cursor);
  result.skipped_count = json.value("skipped_count", std::uint64_t{0});
}

void to_json(Json& json, const SubmitResult& result) {
  json = {{"outcome", result.is_applied ? "applied" : "redundant"},
          {"epoch", result.epoch},
          {"revoked_count", result.revoked_count},
          {"rotation_count", result.rotation_count},
          {"newly_revoked", result.newly_revoked},
          {"stored_by", result.stored_by},
          {"time_us", to_microseconds(result.time)}};
}

void from_json(const Json& json, SubmitResult& result) {
  result = {.is_applied = json.at("outcome") == "applied",
            .epoch = json.at("epoch"),
            .revoked_count = json.at("revoked_count"),
            .rotation_count = json.at("rotation_count"),
            .time = parse_time(json),
            .newly_revoked = json.at("newly_revoked"),
            .stored_by = json.at("stored_by")};
}

void to_json(Json& json, const Route& route) {
  json = {{"pump", route.pump},
          {"next_hop", route.next_hop},
          {"expected_transmissions", route.expected_transmissions}};
}

void from_json(const Json& json, Route& route) {
  route = {json.at("pump"), json.at("next_hop"), json.at("expected_transmissions")};
}

void to_json(Json& json, const RouteSuspect& suspect) {
  json = {{"node", suspect.node}, {"reporters", suspect.reporters}};
}

void from_json(const Json& json, RouteSuspect& suspect) {
  suspect = {json.at("node"), json.at("reporters")};
}

void to_json(Json& json, const Status& status) {
  json = {{"node", status.node},
          {"role", get_role_name(status.role)},
          {"pump", status.pump ? Json(*status.pump) : Json()},
          {"uptime_s", status.uptime_s},
          {"epoch", status.epoch},
          {"key_id", status.key_id ? Json(encode_hex(*status.key_id)) : Json()},
          {"key_final", status.is_key_final},
          {"revoked_count", status.revoked_count},
          {"rotation_count", status.rotation_count},
          {"reconciled", status.is_reconciled},
          {"key_suspect", status.key_suspect == kNoNode ? Json() : Json(status.key_suspect)},
          {"route_suspects", status.route_suspects},
          {"missing_orders", status.is_missing_orders},
          {"quarantined", status.is_quarantined},
          {"revocations_unconfirmed", status.are_revocations_unconfirmed},
          {"witness_count", status.witness_count},
          {"required_witness_count", status.required_witness_count},
          {"restored", status.is_restored},
          {"neighbor_count", status.neighbor_count},
          {"routes", status.routes},
          {"queued_packet_count", status.queued_packet_count},
          {"queued_message_count", status.queued_message_count},
          {"last_inbox_cursor", status.last_inbox_cursor},
          {"drop_counts", status.drop_counts},
          {"storage_error", status.storage_error ? Json(*status.storage_error) : Json()}};
  if (const auto& key = status.duty_key) {
    json["duty_key"] = {{"serial", key->serial},           {"id_limit", key->id_limit},
                        {"used_count", key->used_count},   {"closed", key->is_closed},
                        {"void_serial", key->void_serial}, {"closed_serial", key->closed_serial},
                        {"unproven", key->unproven_ids}};
  }
}

void from_json(const Json& json, Status& status) {
  status = {.node = json.at("node"),
            .role = parse_role(json.at("role")),
            .uptime_s = json.at("uptime_s"),
            .epoch = json.at("epoch"),
            .is_key_final = json.at("key_final"),
            .revoked_count = json.at("revoked_count"),
            .rotation_count = json.at("rotation_count"),
            .is_reconciled = json.at("reconciled"),
            .key_suspect =
                json.at("key_suspect").is_null() ? kNoNode : json.at("key_suspect").get<NodeId>(),
            .route_suspects = json.at("route_suspects"),
            .neighbor_count = json.at("neighbor_count"),
            .routes = json.at("routes"),
            .queued_packet_count = json.at("queued_packet_count"),
            .queued_message_count = json.at("queued_message_count"),
            .last_inbox_cursor = json.at("last_inbox_cursor"),
            .drop_counts = json.at("drop_counts"),
            .is_missing_orders = json.at("missing_orders"),
            .is_quarantined = json.at("quarantined"),
            .are_revocations_unconfirmed = json.at("revocations_unconfirmed"),
            .witness_count = json.at("witness_count"),
            .required_witness_count = json.at("required_witness_count"),
            .is_restored = json.at("restored")};
  if (const Json& pump = json.at("pump"); !pump.is_null()) status.pump = pump.get<NodeId>();
  if (const Json& key = json.at("key_id"); !key.is_null()) status.key_id = parse_key_id(key);
  if (const Json& error = json.at("storage_error"); !error.is_null()) {
    status.storage_error = error.get<std::string>();
  }
  if (const auto key = json.find("duty_key"); key != json.end())
    status.duty_key = {key->at("serial"),  key->at("id_limit"),    key->at("used_count"),
                       key->at("closed"),  key->at("void_serial"), key->at("closed_serial"),
                       key->at("unproven")};
}

void to_json(Json& json, const Event& event) {
  json = {{"event", kEventNames.at(event.detail.index())},
          {"boot", format_boot_id(event.position.boot.value())},
          {"sequence", event.position.sequence},
          {"time_us", to_microseconds(event.time)}};
  json.update(std::visit([](const auto& detail) { return encode_detail(detail); }, event.detail));
}

void from_json(const Json& json, Event& event) {
  event.position = {parse_string(json.at("boot"), parse_boot_id), json.at("sequence")};
  event.time = parse_time(json);
  event.detail = parse_detail(json);
}

}  // namespace fieldmesh::client
