// The root's signed description of an image or an activation, and the hash chain that ties each
// chunk of its content to the signature. Both formats are frozen; see docs/updates.md.
#pragma once

#include <optional>

#include "core/base/static_vector.h"
#include "core/platform/crypto.h"
#include "core/platform/update_platform.h"

namespace fieldmesh {

/// In the order in which they are fetched.
enum class UpdateKind : std::uint8_t { kActivation, kImage };
inline constexpr std::array kUpdateKinds{UpdateKind::kActivation, UpdateKind::kImage};

using ChunkHash = Bytes<16>;
inline constexpr std::size_t kChunkContentBytes = 208;
/// The hash of the next chunk, or zeros in the last one, and then the content, padded with zeros.
using UpdateChunk = Bytes<sizeof(ChunkHash) + kChunkContentBytes>;

constexpr std::size_t count_chunks(std::size_t content_bytes) {
  return (content_bytes + kChunkContentBytes - 1) / kChunkContentBytes;
}

inline constexpr std::size_t kManifestBytes = 124;
using EncodedManifest = Bytes<kManifestBytes>;

struct UpdateManifest {
  UpdateKind kind{};
  /// From 1. The authority raises it with each manifest.
  std::uint32_t serial = 0;
  /// An image without content cancels all earlier ones.
  std::uint32_t content_bytes = 0;
  ChunkHash first_hash{};
  // The next three fields are zero in an activation.
  UpdateName board{};
  UpdateName version{};
  /// A new image that does not confirm itself this long after its boot is restarted.
  std::uint16_t trial_seconds = 0;
  Signature signature{};

  Revision get_revision() const;
  std::size_t get_chunk_count() const { return count_chunks(content_bytes); }
};

EncodedManifest encode_manifest(const UpdateManifest& manifest);
/// Does not check the signature.
[[nodiscard]] std::optional<UpdateManifest> parse_manifest(ByteView bytes);
/// Returns what the root signs: a domain label and every field but the signature.
ByteBuffer<kManifestBytes> build_signed_message(const UpdateManifest& manifest);
[[nodiscard]] bool verify_manifest(Crypto& crypto, const RootPublicKey& root_key,
                                   const UpdateManifest& manifest);

ChunkHash hash_chunk(Crypto& crypto, std::uint32_t serial, std::size_t chunk_index,
                     const UpdateChunk& chunk);
inline ByteView get_content(const UpdateChunk& chunk) {
  return ByteView(chunk).subspan(sizeof(ChunkHash));
}

/// Builds the chunks of `content_bytes` of content from the last to the first, and returns the hash
/// of the first. `read(offset, output)` supplies the content, and `visit(index, chunk)` takes each
/// chunk.
template <typename Read, typename Visitor>
ChunkHash build_chunks(Crypto& crypto, std::uint32_t serial, std::size_t content_bytes, Read read,
                       Visitor visit) {
  ChunkHash hash{};
  for (std::size_t index = count_chunks(content_bytes); index-- > 0;) {
    UpdateChunk chunk{};
    std::ranges::copy(hash, chunk.begin());
    const std::size_t offset = index * kChunkContentBytes;
    read(offset, MutableByteView(chunk).subspan(
                     sizeof(ChunkHash), std::min(kChunkContentBytes, content_bytes - offset)));
    visit(index, chunk);
    hash = hash_chunk(crypto, serial, index, chunk);
  }
  return hash;
}

}  // namespace fieldmesh
