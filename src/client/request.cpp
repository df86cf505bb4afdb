#include "client/request.h"

#include <cmath>

namespace fieldmesh::client {
namespace {

constexpr std::size_t kMaxFieldCount = 16;

const char* get_error_code(SendError error) {
  switch (error) {
    case SendError::kPayloadTooLarge:
      return "payload_too_large";
    case SendError::kInvalidDestination:
      return "invalid_destination";
    case SendError::kDestinationRevoked:
      return "destination_revoked";
    case SendError::kSenderRevoked:
      return "sender_revoked";
    case SendError::kOutboxFull:
      return "outbox_full";
    case SendError::kIdentityCloned:
      return "identity_cloned";
    case SendError::kInvalidValveCommand:
      return kBadRequest;
    case SendError::kStandbyOnly:
      return "standby_only";
    case SendError::kVersionConflict:
      return kVersionConflict;
    case SendError::kOutcomeUnknown:
      return "outcome_unknown";
    case SendError::kStorageFailure:
      break;
  }
  return kStorageFailure;
}

[[noreturn]] void reject_field(const char* name, std::string_view expected) {
  throw RequestFailure(kBadRequest, fmt::format("{} must be {}", name, expected));
}

template <typename T>
T parse_string_field(const char* name, const Json& field,
                     std::optional<T> (*parse)(std::string_view), std::string_view expected) {
  auto value = field.is_string() ? parse(field.get_ref<const std::string&>()) : std::nullopt;
  if (!value) reject_field(name, expected);
  return *std::move(value);
}

/// JSON has one type of number, so 1200.0 and 1.2e3 are integers too.
std::optional<std::uint64_t> convert_whole_number(const Json& field) {
  if (field.is_number_unsigned()) return field.get<std::uint64_t>();
  if (!field.is_number_float()) return std::nullopt;
  constexpr double kFirstInexactInteger = 0x1p53;
  const double value = field;
  if (value < 0 || value >= kFirstInexactInteger || value != std::floor(value)) return std::nullopt;
  return static_cast<std::uint64_t>(value);
}

}  // namespace

RequestFailure::RequestFailure(const char* code, std::string_view message)
    : std::runtime_error(fmt::format("{:.4096}", message)), code_(code) {}

RequestFailure::RequestFailure(SendError error)
    : RequestFailure(get_error_code(error), describe_send_error(error)) {}

Request::Request(std::string_view line, std::chrono::steady_clock::time_point connection_time,
                 InboxCursor read_cursor)
    : connection_time_(connection_time), read_cursor_(read_cursor) {
  // The parser takes a NUL byte for the end of its input.
  if (line.find('\0') != std::string_view::npos) reject_field("a request", "valid JSON");
  // Checking the shape during the parse bounds the time and memory that one line can take.
  std::size_t field_count = 0;
  const auto check_shape = [&field_count](int depth, Json::parse_event_t event, Json& /*value*/) {
    using ParseEvent = Json::parse_event_t;
    if (event == ParseEvent::key) ++field_count;
    if (event == ParseEvent::array_start || (event == ParseEvent::object_start && depth > 0) ||
        (event == ParseEvent::value && depth == 0) || field_count > kMaxFieldCount) {
      reject_field("a request", fmt::format("an object of at most {} scalars", kMaxFieldCount));
    }
    return true;
  };
  fields_ = Json::parse(line, check_shape, /*allow_exceptions=*/false);
  if (fields_.is_discarded()) reject_field("a request", "valid JSON");
}

void Request::reject_unknown_fields() const {
  if (fields_.empty()) return;
  throw RequestFailure(kBadRequest, "unknown parameter " + fields_.begin().key());
}

void Request::convert_field(const char* name, const Json& field, bool& value) {
  if (!field.is_boolean()) reject_field(name, "true or false");
  field.get_to(value);
}

void Request::convert_field(const char* name, const Json& field, std::uint64_t& value) {
  // A time that was computed from seconds may have a fraction of a microsecond.
  const bool is_rounded = field.is_number_float() && std::string_view(name).ends_with("_us");
  const auto number =
      convert_whole_number(is_rounded ? Json(std::floor(field.get<double>())) : field);
  if (!number) reject_field(name, "an unsigned 64-bit integer");
  value = *number;
}

void Request::convert_field(const char* name, const Json& field, std::chrono::seconds& value) {
  const auto number = convert_whole_number(field);
  if (!number) reject_field(name, "a positive integer");
  value = std::chrono::seconds{std::min<std::uint64_t>(*number, INT32_MAX)};
}

void Request::convert_field(const char* name, const Json& field, std::string& value) {
  if (!field.is_string()) reject_field(name, "a string");
  field.get_to(value);
}

void Request::convert_field(const char* name, const Json& field, ByteVector& value) {
  value = parse_string_field(name, field, decode_hex, "a string of hexadecimal digit pairs");
}

void Request::convert_field(const char* name, const Json& field, NodeId& value) {
  const std::optional<NodeId> id =
      parse_node_id(fmt::to_string(convert_whole_number(field).value_or(0)));
  if (!id) reject_field(name, fmt::format("a node id from 1 to {}", kMaxNodeId));
  value = *id;
}

void Request::convert_field(const char* name, const Json& field, MessageId& value) {
  value = parse_string_field(name, field, parse_message_id, "an id that send returned");
}

void Request::convert_field(const char* name, const Json& field, BootId& value) {
  value = parse_string_field(name, field, parse_boot_id, "16 hexadecimal digits");
}

}  // namespace fieldmesh::client
