#include "core/update/update_messages.h"

#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

constexpr std::uint8_t kUpdateStatusType = 1;
constexpr std::uint8_t kManifestType = 2;
/// Plus the UpdateKind.
constexpr std::uint8_t kFirstChunkType = 3;
constexpr unsigned kUpdateRequestFlag = 1;
constexpr unsigned kUpdateBusyFlag = 2;
constexpr unsigned kUpdateUrgentFlag = 4;

}  // namespace

EncodedUpdateMessage encode_update_message(const UpdateStatus& status) {
  EncodedUpdateMessage bytes;
  Writer writer(bytes);
  writer.write_u8(kUpdateStatusType)
      .write_u8((status.is_request ? kUpdateRequestFlag : 0) |
                (status.is_busy ? kUpdateBusyFlag : 0) |
                (status.is_urgent ? kUpdateUrgentFlag : 0));
  for (const UpdatePosition& position : status.progress.positions)
    writer.write_u64(to_underlying(position.revision)).write_u16(position.chunk_count);
  return bytes;
}

EncodedUpdateMessage encode_update_message(const UpdateManifest& manifest) {
  EncodedUpdateMessage bytes;
  Writer(bytes).write_u8(kManifestType).write_bytes(encode_manifest(manifest));
  return bytes;
}

EncodedUpdateMessage encode_update_message(const ChunkMessage& message) {
  EncodedUpdateMessage bytes;
  Writer(bytes)
      .write_u8(kFirstChunkType + to_underlying(message.kind))
      .write_u16(message.index)
      .write_bytes(message.chunk);
  return bytes;
}

std::optional<UpdateMessage> parse_update_message(ByteView bytes) {
  Reader reader(bytes);
  const std::uint8_t type = reader.read_u8();
  if (type == kUpdateStatusType) {
    const unsigned flags = reader.read_u8();
    UpdateStatus status{.is_request = (flags & kUpdateRequestFlag) != 0,
                        .is_busy = (flags & kUpdateBusyFlag) != 0,
                        .is_urgent = (flags & kUpdateUrgentFlag) != 0};
    for (UpdatePosition& position : status.progress.positions)
      position = {Revision{reader.read_u64()}, reader.read_u16()};
    if (reader.is_valid()) return status;
  } else if (type == kManifestType) {
    if (const auto manifest = parse_manifest(reader.read_remaining())) return *manifest;
  } else if (type >= kFirstChunkType && type < kFirstChunkType + kUpdateKinds.size()) {
    const ChunkMessage message{static_cast<UpdateKind>(type - kFirstChunkType), reader.read_u16(),
                               reader.read_array<UpdateChunk>()};
    if (reader.is_complete()) return message;
  }
  return std::nullopt;
}

}  // namespace fieldmesh
