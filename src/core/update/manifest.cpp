#include "core/update/manifest.h"

#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

constexpr std::uint8_t kManifestFormat = 1;

}  // namespace

Revision UpdateManifest::get_revision() const {
  return Revision{std::uint64_t{serial} << 32U | Reader(first_hash).read_u32()};
}

EncodedManifest encode_manifest(const UpdateManifest& manifest) {
  ByteBuffer<kManifestBytes> buffer;
  Writer(buffer)
      .write_u8(kManifestFormat)
      .write_u8(to_underlying(manifest.kind))
      .write_u32(manifest.serial)
      .write_u32(manifest.content_bytes)
      .write_bytes(manifest.first_hash)
      .write_bytes(manifest.board)
      .write_bytes(manifest.version)
      .write_u16(manifest.trial_seconds)
      .write_bytes(manifest.signature);
  return Reader(buffer).read_array<EncodedManifest>();
}

std::optional<UpdateManifest> parse_manifest(ByteView bytes) {
  Reader reader(bytes);
  const std::uint8_t format = reader.read_u8();
  const UpdateManifest manifest{.kind = UpdateKind{reader.read_u8()},
                                .serial = reader.read_u32(),
                                .content_bytes = reader.read_u32(),
                                .first_hash = reader.read_array<ChunkHash>(),
                                .board = reader.read_array<UpdateName>(),
                                .version = reader.read_array<UpdateName>(),
                                .trial_seconds = reader.read_u16(),
                                .signature = reader.read_array<Signature>()};
  if (!reader.is_complete() || format != kManifestFormat || manifest.kind > UpdateKind::kImage ||
      manifest.serial == 0)
    return std::nullopt;
  return manifest;
}

ByteBuffer<kManifestBytes> build_signed_message(const UpdateManifest& manifest) {
  const EncodedManifest encoded = encode_manifest(manifest);
  ByteBuffer<kManifestBytes> message;
  Writer(message)
      .write_bytes(to_bytes(manifest.kind == UpdateKind::kImage ? "fieldmesh update image:"
                                                                : "fieldmesh update activation:"))
      .write_bytes(ByteView(encoded).first(kManifestBytes - sizeof(Signature)));
  return message;
}

bool verify_manifest(Crypto& crypto, const RootPublicKey& root_key,
                     const UpdateManifest& manifest) {
  return crypto.verify_signature(root_key, build_signed_message(manifest), manifest.signature);
}

ChunkHash hash_chunk(Crypto& crypto, std::uint32_t serial, std::size_t chunk_index,
                     const UpdateChunk& chunk) {
  return take_prefix<ChunkHash>(
      crypto.compute_hash({to_bytes("fieldmesh update chunk:"), encode_integer<4>(serial),
                           encode_integer<2>(chunk_index), chunk}));
}

}  // namespace fieldmesh
