// An order: the root's signed statement that a set of ids is revoked and that the rotation count
// is at least some value.
//
// An encoded order is a concatenation of chunks. The first, the head, carries the signature, and
// each chunk carries the hash of the next. A node therefore verifies every chunk on arrival and
// never holds a whole order in RAM. An order for one id has at most 74 bytes.
#pragma once

#include <optional>
#include <string_view>
#include <tl/expected.hpp>

#include "core/base/static_vector.h"
#include "core/base/types.h"
#include "core/limits.h"

namespace fieldmesh {

/// The first 8 bytes of the order's signature.
using OrderId = Bytes<8>;
using OrderChunk = ByteBuffer<kMaxOrderChunkBytes>;

enum class OrderError : std::uint8_t {
  kTruncated,
  kMalformed,
  kUnsupportedVersion,
  kBadSignature,  // Forged, damaged or signed by another network's root.
  kUnexpectedChunk,
  kLimitExceeded,
  kStorageFailure,
};

std::string_view describe_order_error(OrderError error);

/// A parsed, unverified head. It refers to the bytes that it was parsed from.
struct OrderHead {
  OrderId id{};
  std::uint32_t rotation_count = 0;
  std::size_t id_count = 0;
  std::size_t chunk_count = 0;  // Including the head.
  ByteView ids;                 // The head's share of the ids: 3 bytes each, ascending.
  ByteView bytes;

  /// Searches `ids`, which is complete only if chunk_count is 1.
  bool contains_id(NodeId node_id) const;
};

/// `bytes` is exactly one head.
[[nodiscard]] tl::expected<OrderHead, OrderError> parse_order_head(ByteView bytes);

}  // namespace fieldmesh
