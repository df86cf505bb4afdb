// The content of an activation: the revision of one image, and then the nodes that start it.
#pragma once

#include "core/update/manifest.h"
#include "core/wire/codec.h"

namespace fieldmesh {

/// The revision and each range take this size, so none spans two chunks.
inline constexpr std::size_t kActivationEntryBytes = 8;
static_assert(kChunkContentBytes % kActivationEntryBytes == 0);

struct ActivationRange {
  /// A node ignores a range of any other type.
  enum class Type : std::uint16_t { kNodes = 1, kControllersOfPumps = 2 };

  Type type{};
  NodeId first_id{};
  NodeId last_id{};

  /// `owner_id` is kNoNode for a pump.
  bool contains_node(NodeId id, NodeId owner_id) const {
    if (type != Type::kNodes && type != Type::kControllersOfPumps) return false;
    const NodeId key = type == Type::kNodes ? id : owner_id;
    return key != kNoNode && first_id <= key && key <= last_id;
  }
  auto operator<=>(const ActivationRange&) const = default;
};

inline ByteBuffer<kActivationEntryBytes> encode_activation_range(const ActivationRange& range) {
  ByteBuffer<kActivationEntryBytes> bytes;
  Writer(bytes)
      .write_u16(to_underlying(range.type))
      .write_node_id(range.first_id)
      .write_node_id(range.last_id);
  return bytes;
}

inline ActivationRange read_activation_range(Reader& reader) {
  return {ActivationRange::Type{reader.read_u16()}, reader.read_node_id(), reader.read_node_id()};
}

}  // namespace fieldmesh
