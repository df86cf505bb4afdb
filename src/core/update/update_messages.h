// The messages that discover and fetch updates. They are frozen; see docs/updates.md.
#pragma once

#include <variant>

#include "core/update/manifest.h"

namespace fieldmesh {

/// The chunks that answer one request.
inline constexpr std::size_t kUpdateBurstChunkCount = 8;
inline constexpr std::size_t kMaxUpdateMessageBytes = 3 + sizeof(UpdateChunk);

struct UpdatePosition {
  Revision revision{};
  std::uint16_t chunk_count = 0;

  auto operator<=>(const UpdatePosition&) const = default;
};

/// How much of each kind a node holds.
struct UpdateProgress {
  std::array<UpdatePosition, kUpdateKinds.size()> positions{};

  UpdatePosition& operator[](UpdateKind kind) { return positions[to_underlying(kind)]; }
  const UpdatePosition& operator[](UpdateKind kind) const { return positions[to_underlying(kind)]; }
  /// Returns the first kind of which this node has something that `other` lacks.
  std::optional<UpdateKind> find_lead_over(const UpdateProgress& other) const {
    for (const UpdateKind kind : kUpdateKinds) {
      if ((*this)[kind] > other[kind]) return kind;
    }
    return std::nullopt;
  }
  bool operator==(const UpdateProgress&) const = default;
};

struct UpdateStatus {
  UpdateProgress progress;
  /// The sender asks for what it lacks, or else for a status. In an advert, it asks for adverts.
  bool is_request = false;
  /// The sender has refused a request because it serves others.
  bool is_busy = false;
  /// The requester has found no source that is not busy.
  bool is_urgent = false;
};

struct ChunkMessage {
  UpdateKind kind{};
  std::uint16_t index = 0;
  UpdateChunk chunk{};
};

using UpdateMessage = std::variant<UpdateStatus, UpdateManifest, ChunkMessage>;
using EncodedUpdateMessage = ByteBuffer<kMaxUpdateMessageBytes>;

EncodedUpdateMessage encode_update_message(const UpdateStatus& status);
EncodedUpdateMessage encode_update_message(const UpdateManifest& manifest);
EncodedUpdateMessage encode_update_message(const ChunkMessage& message);
/// Ignores bytes after a status, which a later version may add.
[[nodiscard]] std::optional<UpdateMessage> parse_update_message(ByteView bytes);

}  // namespace fieldmesh
