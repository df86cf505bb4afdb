#include "core/valve/valve_message.h"

#include "core/transport/field_codec.h"

namespace fieldmesh {
namespace {

constexpr std::uint8_t kVersion = 2;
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
      .write_u8(kVersion)
      .write_u8(to_underlying(command.action))
      .write_u32(static_cast<std::uint32_t>(command.duration.count()))
      .write_u32(static_cast<std::uint32_t>(command.expiry.count()))
      .write_bytes(encode_request_tag(command.request_tag));
  if (command.times) {
    Writer(bytes)
        .write_bytes(encode_instant(command.times->accepted_at))
        .write_bytes(encode_instant(command.times->expires_at))
        .write_u8(command.times->may_precede_handover);
  }
  return bytes;
}

std::optional<ValveCommand> parse_valve_command(ByteView bytes) {
  Reader reader(bytes);
  const std::uint8_t version = reader.read_u8();
  ValveCommand command{ValveAction{reader.read_u8()}, std::chrono::seconds{reader.read_u32()},
                       std::chrono::seconds{reader.read_u32()}};
  const auto tag = read_request_tag(reader, version);
  if (reader.get_remaining_size() > 0)
    command.times = {read_instant(reader), read_instant(reader), reader.read_u8() != 0};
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
      report.outcome == ValveOutcome::kUnreportedClosed ||
      (report.outcome != ValveOutcome::kNone && report.outcome <= ValveOutcome::kDuplicate);
  if (!tag || !reader.is_complete() || report.action > ValveAction::kOpen || !is_reportable)
    return std::nullopt;
  report.request_tag = *tag;
  return report;
}

}  // namespace fieldmesh
