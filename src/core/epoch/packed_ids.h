// The Rice code of the ids in one chunk of a packed order. Each chunk decodes by itself.
//
//   first id 3, its index in the order 2, id count 1, Rice parameter k 1, bits
//
// For each further id, the bits hold its distance from the previous one, minus 1: the quotient by
// 2^k as that many ones and a zero, then the k bits of the remainder. High bits come first.
#pragma once

#include <optional>

#include "core/base/static_vector.h"
#include "core/base/types.h"

namespace fieldmesh {

inline constexpr std::size_t kRevokedIdBytes = 3;
/// A node id as orders hold it. It is big-endian, so it sorts like the id.
using EncodedId = Bytes<kRevokedIdBytes>;
/// Consecutive ids of one chunk.
using IdRun = StaticVector<EncodedId, UINT8_MAX>;

constexpr NodeId decode_id(const EncodedId& id) {
  return NodeId{std::uint32_t{id[0]} << 16U | std::uint32_t{id[1]} << 8U | id[2]};
}
constexpr EncodedId encode_id(std::uint32_t id) {
  return {static_cast<std::uint8_t>(id >> 16U), static_cast<std::uint8_t>(id >> 8U),
          static_cast<std::uint8_t>(id)};
}

inline ByteView view_id_bytes(std::span<const EncodedId> ids) {
  return {reinterpret_cast<const std::uint8_t*>(ids.data()), ids.size_bytes()};
}

inline constexpr std::size_t kRiceHeaderBytes = 7;
using RiceHeader = Bytes<kRiceHeaderBytes>;

struct PackedSize {
  std::size_t id_count = 0;
  std::size_t byte_count = 0;
};

/// Packs as many of the strictly ascending `ids` from `first_index` on as fit in `output`, which
/// must be all zeros.
PackedSize pack_ids(std::span<const NodeId> ids, std::size_t first_index, MutableByteView output);

/// Returns the index of the first id in its order, or nullopt if `header` or `bits` is malformed.
/// The ids ascend strictly.
[[nodiscard]] std::optional<std::size_t> unpack_ids(const RiceHeader& header, ByteView bits,
                                                    IdRun& ids);

}  // namespace fieldmesh
