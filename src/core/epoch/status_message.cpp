#include "core/epoch/status_message.h"

#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

constexpr unsigned kQueryFlag = 0x01;
constexpr unsigned kKeyFlag = 0x02;
constexpr unsigned kUnconfirmedFlag = 0x04;
constexpr unsigned kFinalKeyOrderFlag = 0x08;
constexpr unsigned kRestartRadiusShift = 4;

}  // namespace

LinkPayload encode_status(const StatusMessage& status) {
  LinkPayload payload;
  Writer writer(payload);
  const unsigned flags = (status.is_query ? kQueryFlag : 0) | (status.key ? kKeyFlag : 0) |
                         (status.is_unconfirmed ? kUnconfirmedFlag : 0) |
                         (status.has_final_key_order ? kFinalKeyOrderFlag : 0) |
                         unsigned{status.restart_radius} << kRestartRadiusShift;
  writer.write_u8(static_cast<std::uint8_t>(flags))
      .write_u8(static_cast<std::uint8_t>(status.snr_db))
      .write_u32(status.boot_id)
      .write_u32(status.beacon_counter)
      .write_u24(to_underlying(status.epoch))
      .write_bytes(status.digest);
  if (status.restart_radius > 0) writer.write_u8(status.restart_age_s);
  if (status.key) writer.write_bytes(status.key->commitment).write_bytes(status.key->wrap);
  return payload;
}

std::optional<StatusMessage> parse_status(ByteView payload) {
  Reader reader(payload);
  const unsigned flags = reader.read_u8();
  StatusMessage status{.is_query = (flags & kQueryFlag) != 0,
                       .snr_db = static_cast<std::int8_t>(reader.read_u8()),
                       .boot_id = reader.read_u32(),
                       .beacon_counter = reader.read_u32(),
                       .epoch = Epoch{reader.read_u24()},
                       .digest = reader.read_array<StateDigest>(),
                       .is_unconfirmed = (flags & kUnconfirmedFlag) != 0,
                       .has_final_key_order = (flags & kFinalKeyOrderFlag) != 0,
                       .restart_radius = static_cast<std::uint8_t>(flags >> kRestartRadiusShift)};
  if (status.restart_radius > 0) status.restart_age_s = reader.read_u8();
  if ((flags & kKeyFlag) != 0) {
    status.key = {reader.read_array<KeyCommitment>(), reader.read_array<KeyWrap>()};
  }
  if (!reader.is_complete()) return std::nullopt;
  return status;
}

}  // namespace fieldmesh
