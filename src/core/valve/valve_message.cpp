#include "core/valve/valve_message.h"

#include "core/transport/field_codec.h"

namespace fieldmesh {
namespace {

constexpr std::uint8_t kVersion = 1;

}  // namespace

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
      .write_u32(static_cast<std::uint32_t>(command.expiry.count()));
  return bytes;
}

std::optional<ValveCommand> parse_valve_command(ByteView bytes) {
  Reader reader(bytes);
  if (reader.read_u8() != kVersion) return std::nullopt;
  const ValveCommand command{ValveAction{reader.read_u8()}, std::chrono::seconds{reader.read_u32()},
                             std::chrono::seconds{reader.read_u32()}};
  if (!reader.is_complete() || !command.is_valid()) return std::nullopt;
  return command;
}

Payload encode_valve_report(const ValveReport& report) {
  Payload bytes;
  Writer(bytes)
      .write_u8(kVersion)
      .write_bytes(encode_message_id(report.command_id))
      .write_u8(to_underlying(report.action))
      .write_u8(to_underlying(report.outcome));
  return bytes;
}

std::optional<ValveReport> parse_valve_report(ByteView bytes) {
  Reader reader(bytes);
  if (reader.read_u8() != kVersion) return std::nullopt;
  const ValveReport report{read_message_id(reader), ValveAction{reader.read_u8()},
                           ValveOutcome{reader.read_u8()}};
  if (!reader.is_complete() || report.action > ValveAction::kOpen ||
      report.outcome == ValveOutcome::kNone || report.outcome > ValveOutcome::kInterrupted) {
    return std::nullopt;
  }
  return report;
}

}  // namespace fieldmesh
