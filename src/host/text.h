// Conversions between text and bytes, ids and roles.
#pragma once

#include <fmt/format.h>

#include <optional>
#include <string>
#include <vector>

#include "core/base/types.h"

namespace fieldmesh {

using ByteVector = std::vector<std::uint8_t>;

inline std::string_view to_string_view(ByteView bytes) {
  return {reinterpret_cast<const char*>(bytes.data()), bytes.size()};
}

std::string encode_hex(ByteView bytes);
[[nodiscard]] std::optional<ByteVector> decode_hex(std::string_view text);

/// The standard alphabet of RFC 4648, with padding.
std::string encode_base64(ByteView bytes);
/// Ignores whitespace.
[[nodiscard]] std::optional<ByteVector> decode_base64(std::string_view text);

/// Accepts decimal digits for a value from 1 to kMaxNodeId.
[[nodiscard]] std::optional<NodeId> parse_node_id(std::string_view text);

/// The parts refer to `text`. An empty `text` has one empty part.
std::vector<std::string_view> split_text(std::string_view text, char separator);

/// Returns "controller" or "pump".
std::string_view get_role_name(Role role);

/// Removes ASCII whitespace, no-break spaces and byte order marks from both ends.
std::string_view trim_whitespace(std::string_view text);

/// Converts ASCII letters only.
std::string to_lower_case(std::string_view text);

/// Returns the key by which site names are compared. It ignores letter case, accents and
/// apostrophes, and the kind and number of spaces and dashes, as web/shared/search.js does. `name`
/// is UTF-8; if it is invalid, the key matches no valid name.
std::wstring fold_name(std::string_view name);
/// As fold_name(), but a name of which nothing would remain, such as "-", matches only itself.
std::wstring fold_lookup_name(std::string_view name);
/// As fold_name(), but accents and apostrophes count, because B and B' may be different blocks.
std::wstring fold_block_name(std::string_view name);

}  // namespace fieldmesh

template <>
struct fmt::formatter<fieldmesh::NodeId> : fmt::formatter<std::uint32_t> {
  template <typename Context>
  auto format(fieldmesh::NodeId id, Context& context) const {
    return formatter<std::uint32_t>::format(fieldmesh::to_underlying(id), context);
  }
};
