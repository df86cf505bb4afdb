#include "core/valve/valve_message.h"

#include "core/transport/field_codec.h"

namespace fieldmesh {
namespace {

constexpr std::uint8_t kVersion = 2;
/// The format version of a command whose tag is followed by flags and valve versions.
constexpr std::uint8_t kConditionalVersion = 3;
constexpr std::uint8_t kHasIfVersion = 0x01;
constexpr std::uint8_t kHasMinVersion = 0x02;
/// Stored commands and reports may have this version.
constexpr std::uint8_t kUntaggedVersion = 1;

/// Returns nullopt if `version` is unknown.
std::optional<RequestTag> read_request_tag(Reader& reader, std::uint8_t version) {
  if (version == kUntaggedVersion) return RequestTag{};
  if (version == kVersion) return RequestTag{reader.read_u64()};
  return std::nullopt;
}

}  // namespace

ByteBuffer<8> encode_request_tag(RequestTag tag) {
  ByteBuffer<8> bytes;
  Writer(bytes).write_u64(to_underlying(tag));
  return bytes;
}

bool ValveCommand::is_valid() const {
  if (expiry < 1s || expiry > kMaxValveExpiry) return false;
  if (action == ValveAction::kClose) return duration == 0s;
  return action == ValveAction::kOpen && duration >= 1s && duration <= kMaxValveDuration;
}

Payload encode_valve_command(const ValveCommand& command) {
  Payload bytes;
  Writer(bytes)
      .write_u8(kConditionalVersion)
      .write_u8(to_underlying(command.action))
      .write_u32(static_cast<std::uint32_t>(command.duration.count()))
      .write_u32(static_cast<std::uint32_t>(command.expiry.count()))
      .write_bytes(encode_request_tag(command.request_tag))
      .write_u8(static_cast<std::uint8_t>((command.if_version ? kHasIfVersion : 0) |
                                          (command.min_version ? kHasMinVersion : 0)));
  for (const auto& version : {command.if_version, command.min_version}) {
    if (version) Writer(bytes).write_bytes(encode_valve_version(*version));
  }
  return bytes;
}

std::optional<ValveCommand> parse_valve_command(ByteView bytes) {
  Reader reader(bytes);
  const std::uint8_t version = reader.read_u8();
  ValveCommand command{ValveAction{reader.read_u8()}, std::chrono::seconds{reader.read_u32()},
                       std::chrono::seconds{reader.read_u32()}};
  const bool has_flags = version == kConditionalVersion;
  const auto tag = read_request_tag(reader, has_flags ? kVersion : version);
  const std::uint8_t flags = has_flags ? reader.read_u8() : 0;
  if (flags & kHasIfVersion) command.if_version = read_valve_version(reader);
  if (flags & kHasMinVersion) command.min_version = read_valve_version(reader);
  if (!tag || !reader.is_complete() || !command.is_valid()) return std::nullopt;
  command.request_tag = *tag;
  return command;
}

Payload encode_valve_report(const ValveReport& report) {
  Payload bytes;
  Writer(bytes)
      .write_u8(kVersion)
      .write_bytes(encode_message_id(report.command_id))
      .write_u8(to_underlying(report.action))
      .write_u8(to_underlying(report.outcome))
      .write_bytes(encode_request_tag(report.request_tag));
  return bytes;
}

std::optional<ValveReport> parse_valve_report(ByteView bytes) {
  Reader reader(bytes);
  const std::uint8_t version = reader.read_u8();
  ValveReport report{read_message_id(reader), ValveAction{reader.read_u8()},
                     ValveOutcome{reader.read_u8()}};
  const auto tag = read_request_tag(reader, version);
  const bool is_reportable =
      report.outcome == ValveOutcome::kUnknownClosed ||
      (report.outcome != ValveOutcome::kNone && report.outcome <= ValveOutcome::kDuplicate);
  if (!tag || !reader.is_complete() || report.action > ValveAction::kOpen || !is_reportable)
    return std::nullopt;
  report.request_tag = *tag;
  return report;
}

}  // namespace fieldmesh
