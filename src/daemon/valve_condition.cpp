#include "daemon/valve_condition.h"

#include <regex>

#include "pump_store/valve_json.h"

namespace fieldmesh::daemon {
namespace {

/// Also bounds the recursion of the regular expression.
constexpr std::size_t kMaxTokenLength = 96;

std::optional<ValveToken> parse_valve_token(const std::string& text) {
  static const std::regex kPattern(R"(([^@]*)@([0-9a-f]{16})\.([0-9]{1,18})\.([0-9]{1,18}))");
  std::smatch fields;
  if (text.size() > kMaxTokenLength || !std::regex_match(text, fields, kPattern))
    return std::nullopt;
  const ValveToken token{parse_valve_version(fields.str(1)),
                         StreamId{std::stoull(fields.str(2), nullptr, 16)},
                         std::stoull(fields.str(3)), Instant{Duration{std::stoll(fields.str(4))}}};
  if (!token.version && fields.length(1) > 0) return std::nullopt;
  return token;
}

}  // namespace

std::string format_valve_token(const ValveToken& token) {
  return fmt::format("{}@{:016x}.{}.{}", token.version ? format_valve_version(*token.version) : "",
                     to_underlying(token.boot_stream), token.command_count,
                     token.read_at.time_since_epoch().count());
}

void take_valve_condition(client::Request& request, ValveCommand& command, OpenOrigin& origin) {
  const bool is_open = command.action == ValveAction::kOpen;
  if (const auto time_us =
          is_open ? request.take_optional<std::uint64_t>("no_other_pump_since_us") : std::nullopt) {
    origin.no_other_pump_since = WallTime{std::chrono::milliseconds{*time_us / 1000}};
  }
  const auto text = request.take_optional<std::string>("if_version");
  if (!text) return;
  command.if_version = parse_valve_version(*text);
  if (is_open) origin.token = parse_valve_token(*text);
  if (command.if_version || origin.token) return;
  throw client::RequestFailure(client::kBadRequest,
                               fmt::format("if_version must be the {} of a valve_state",
                                           is_open ? "version or the version_token" : "version"));
}

}  // namespace fieldmesh::daemon
