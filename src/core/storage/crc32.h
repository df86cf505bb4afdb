#pragma once

#include "core/base/bytes.h"

namespace fieldmesh {

/// CRC-32 (IEEE 802.3). To continue a checksum over more bytes, pass it as `previous`.
std::uint32_t compute_crc32(ByteView bytes, std::uint32_t previous = 0);

/// Returns the only 4 bytes that have the CRC-32 `checksum` when `suffix` follows them.
Bytes<4> solve_crc32_prefix(ByteView suffix, std::uint32_t checksum);

}  // namespace fieldmesh
