// The JSON form of the protocol's values. A from_json() throws std::exception on bad input.
#pragma once

#include <nlohmann/json.hpp>

#include "client/protocol.h"

namespace fieldmesh::client {

using Json = nlohmann::ordered_json;

/// The stream in 16 hex digits, a hyphen and the decimal sequence number.
std::string format_message_id(MessageId id);
[[nodiscard]] std::optional<MessageId> parse_message_id(std::string_view text);

std::string format_boot_id(BootId id);
[[nodiscard]] std::optional<BootId> parse_boot_id(std::string_view text);

inline std::int64_t to_microseconds(Timestamp time) { return time.time_since_epoch().count(); }
/// Returns microseconds, or null if `time` is unknown.
Json encode_time(PumpTime time);
/// In microseconds, or null if it or the send time is unknown.
Json encode_sent_error(const InboxMessage& message);

std::string_view get_state_name(MessageState state);
MessageState parse_message_state(const Json& name);

void to_json(Json& json, const RequestError& error);
void to_json(Json& json, const Greeting& greeting);
void to_json(Json& json, const SendResult& result);
void to_json(Json& json, const InboxItem& item);
void to_json(Json& json, const InboxResult& result);
void to_json(Json& json, const SubmitResult& result);
void to_json(Json& json, const Route& route);
void to_json(Json& json, const RouteSuspect& suspect);
void to_json(Json& json, const Status& status);
void to_json(Json& json, const Event& event);

void from_json(const Json& json, RequestError& error);
void from_json(const Json& json, Greeting& greeting);
void from_json(const Json& json, SendResult& result);
void from_json(const Json& json, InboxItem& item);
void from_json(const Json& json, InboxResult& result);
void from_json(const Json& json, SubmitResult& result);
void from_json(const Json& json, Route& route);
void from_json(const Json& json, RouteSuspect& suspect);
void from_json(const Json& json, Status& status);
void from_json(const Json& json, Event& event);

}  // namespace fieldmesh::client
