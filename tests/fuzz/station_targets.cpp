// What an operator gives the station: a codec file, the definition of a program, and a command.
#include <cmath>

#include "client/request.h"
#include "fuzz/fuzz_target.h"
#include "host/duration_text.h"
#include "station/codec_set.h"
#include "station/command_parser.h"
#include "station/http_message.h"
#include "station/program.h"

namespace fieldmesh::fuzz {
namespace {

/// Returns nullopt if `parse` refuses its input with an error for the client.
auto try_parse_input(auto parse) -> std::optional<decltype(parse())> {
  try {
    return parse();
  } catch (const station::ServiceError&) {
    return std::nullopt;
  } catch (const client::RequestFailure&) {
    return std::nullopt;
  }
}

/// The input is a codec file, a zero byte and a payload.
void run_codec_input(ByteView input) {
  static const station::SiteIndex kSites({{.id = NodeId{2}, .block = "North"}});
  const std::size_t text_size = std::min(to_string_view(input).find('\0'), input.size());
  const auto codecs = try_parse_input(
      [&] { return station::CodecSet(to_string_view(input.first(text_size)), kSites); });
  if (!codecs) return;
  const ByteView payload = input.subspan(std::min(text_size + 1, input.size()));
  for (const NodeId id : {NodeId{2}, NodeId{3}, NodeId{4}}) {
    const station::PayloadCodec* codec = codecs->find_codec(id);
    if (codec == nullptr) continue;
    const station::DecodedPayload decoded = codec->decode_payload(payload);
    check_property(decoded.error.empty() || decoded.values.empty(), "an error has values");
    for (const station::DecodedValue& value : decoded.values)
      check_property(std::isfinite(value.value), "a value is not finite");
  }
}

Seeds generate_codec_seeds() {
  using namespace std::string_view_literals;
  Seeds seeds;
  seeds.add_text(
      R"({"codecs": [{"blocks": ["North"], "size": 8, "fields": [ // Probe
  {"name": "moisture", "offset": 0, "type": "u16be", "scale": 0.1, "add": -1, "unit": "%"},
  {"name": "flow", "offset": 2, "type": "f32le"}, {"name": "soil", "offset": 5, "type": "s24be"}]},
  {"controllers": [3], "format": "cayenne_lpp",
   "fields": [{"name": "moisture", "lpp": "analog_input_1", "unit": "%"}]}]})"
      "\0\x01\x02\x0c\x3a\x02\x67\x00\xd2"sv);
  return seeds;
}

void run_program_input(ByteView input) {
  const auto program =
      try_parse_input([&] { return station::parse_program(to_string_view(input)); });
  if (!program) return;
  const client::Json json = station::encode_program(*program);
  check_property(station::encode_program(station::parse_program(json.dump())) == json,
                 "a program does not survive a round trip");
  // Most time zones change their offset in these weeks.
  WallTime previous{std::chrono::sys_days{std::chrono::year{2027} / 3 / 10}};
  const auto occurrences = station::list_occurrences(*program, previous, previous + 28 * 24h);
  check_property(occurrences.size() >= 3, "a program does not start each week");
  for (const station::Occurrence& occurrence : occurrences)
    check_property(std::exchange(previous, occurrence.time) < occurrence.time, "a start repeats");
}

Seeds generate_program_seeds() {
  Seeds seeds;
  seeds.add_text(
      R"({"name": "night", "start": "02:30", "days": ["mon", "sun"], "time_zone": "Europe/Paris",
  "max_open": 24, "steps": [{"block": "North", "duration_s": 2400}, {"block": "S", "duration_s": 60}]})");
  return seeds;
}

/// The input is the target of an HTTP request, a line feed, and the body of an HTTP or MQTT
/// command.
void run_command_input(ByteView input) {
  const std::string_view text = to_string_view(input);
  const std::size_t target_size = std::min(text.find('\n'), text.size());
  station::HttpRequest request;
  request.set_target(text.substr(0, target_size));
  check_property(request.path.size() <= target_size, "a decoded path is longer than its target");
  for (const auto& [name, value] : request.parameters)
    check_property(parse_duration(value).value_or(0) >= 0, "a duration is negative");

  for (const std::optional<NodeId> controller : {std::optional<NodeId>{}, {NodeId{2}}}) {
    for (const MessageKind kind : {MessageKind::kValve, MessageKind::kApplication}) {
      const auto command = try_parse_input([&] {
        client::Request body(text.substr(target_size));
        return station::parse_command(kind, controller, body.take_optional<std::string>("id"),
                                      body);
      });
      if (!command) continue;
      client::Request node_request(command->request.dump());
      const auto method = node_request.take_required<std::string>("method");
      check_property(method != "valve_open" || controller || command->block,
                     "a command opens all valves");
    }
  }
}

Seeds generate_command_seeds() {
  Seeds seeds;
  for (const std::string_view body :
       {R"({"id": "a", "action": "open", "duration_s": 60, "expiry_s": 5, "if_version": "0-1"})",
        R"({"action": "cancel", "message_id": "0123456789abcdef-7", "block": "North"})",
        R"({"action": "close", "all": true})", R"({"payload": "00ff"})"}) {
    seeds.add_text(fmt::format("/api/v1/a%20b?site=Long+Acre&every=1h30.5m#top\n{}", body));
  }
  return seeds;
}

}  // namespace

const FuzzTarget kCodecTarget{"codec", run_codec_input, generate_codec_seeds};
const FuzzTarget kCommandTarget{"command", run_command_input, generate_command_seeds};
const FuzzTarget kProgramTarget{"program", run_program_input, generate_program_seeds};

}  // namespace fieldmesh::fuzz
