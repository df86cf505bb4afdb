#pragma once

#include <cstddef>
#include <cstdint>

namespace fieldmesh {

/// A hash of the client's request id, or 0 if there is none. It ends each valve message.
enum class RequestTag : std::uint64_t {};

/// A controller remembers this many, whatever else its log evicts.
inline constexpr std::size_t kRequestTagCount = 16;

}  // namespace fieldmesh
