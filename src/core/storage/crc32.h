#pragma once

#include "core/base/bytes.h"

namespace fieldmesh {

/// CRC-32 (IEEE 802.3). To continue a checksum over more bytes, pass it as `previous`.
std::uint32_t compute_crc32(ByteView bytes, std::uint32_t previous = 0);

}  // namespace fieldmesh
