// The virtual time and current that a node's CPU and storage operations take. The CPU costs are
// estimates from instruction counts of the Cortex-M4 image at 64 MHz, and one may fall only when
// the image has become that much cheaper.
#pragma once

#include <cstddef>

#include "core/base/time.h"
#include "core/epoch/order.h"

namespace fieldmesh::harness {

/// Computations are summed before they are rounded to the simulator's microseconds.
using CpuTime = std::chrono::nanoseconds;

// ---- A controller's computations ----

inline constexpr CpuTime kSignatureCheckCost = 28ms;
inline constexpr CpuTime kX25519Cost = 26ms;
inline constexpr CpuTime kAeadBaseCost = 38us;
inline constexpr CpuTime kAesBlockCost = 17us;
inline constexpr CpuTime kHashBaseCost = 72us;
inline constexpr CpuTime kHashBlockCost = 110us;
// One call of each method of Node, without its cryptography and flash operations.
inline constexpr CpuTime kHandleFrameCost = 183us;
inline constexpr CpuTime kHandleTransmitResultCost = 68us;
inline constexpr CpuTime kRunTimersCost = 225us;
// Flash::read_bytes(), with the checksum and decoding that its caller does with the bytes.
inline constexpr CpuTime kFlashReadCallCost = 4us;
inline constexpr CpuTime kFlashReadByteCost = 500ns;
/// A read of one revoked id, with the work of locating it.
inline constexpr CpuTime kRevokedIdReadCost = 25us;
/// A read of the header of a chunk of packed ids, with the work of decoding a full chunk.
inline constexpr CpuTime kPackedChunkReadCost = 450us;
/// Adding a stored id to the filter and the checksums.
inline constexpr CpuTime kLoadedIdCost = 7us;
/// Verifying, counting, indexing and loading a newly revoked id.
inline constexpr CpuTime kNewIdCost = 17us;
/// Enumerating a revoked id for a hash chain.
inline constexpr CpuTime kScannedIdCost = 1500ns;

constexpr std::int64_t count_blocks(std::size_t byte_count, std::size_t block_bytes) {
  return static_cast<std::int64_t>((byte_count + block_bytes - 1) / block_bytes);
}

/// CCM encrypts one block for the nonce and one for the tag. It authenticates the associated data
/// with its 2-byte length, and both authenticates and encrypts the text.
constexpr CpuTime get_aead_cost(std::size_t associated_bytes, std::size_t text_bytes) {
  constexpr std::size_t kAesBlockBytes = 16;
  return kAeadBaseCost + kAesBlockCost * (2 + count_blocks(associated_bytes + 2, kAesBlockBytes) +
                                          2 * count_blocks(text_bytes, kAesBlockBytes));
}

/// A key takes one block of its own.
constexpr CpuTime get_hash_cost(std::size_t input_bytes, bool is_keyed) {
  constexpr std::size_t kHashBlockBytes = 128;
  return kHashBaseCost +
         kHashBlockCost * (count_blocks(input_bytes, kHashBlockBytes) + (is_keyed ? 1 : 0));
}

constexpr CpuTime get_flash_read_cost(std::size_t byte_count) {
  if (byte_count == kRevokedIdBytes) return kRevokedIdReadCost;
  if (byte_count == kRiceHeaderBytes) return kPackedChunkReadCost;
  return kFlashReadCallCost + kFlashReadByteCost * static_cast<std::int64_t>(byte_count);
}

// ---- What differs between a controller and a pump ----

struct CostModel {
  /// Divides the cost of each computation.
  int speedup = 1;
  Duration word_write;
  Duration erase_step;
  Duration page_erase;
  /// One flash sync or PumpStore commit.
  Duration commit;
};

inline constexpr CostModel kControllerCosts{
    .word_write = 41us, .erase_step = 2ms, .page_erase = 85ms};
inline constexpr CostModel kPumpCosts{.speedup = 20, .commit = 5ms};

/// Drawn during CPU and flash operations, in addition to the radio's current.
inline constexpr double kCpuCurrentMa = 3.3;

}  // namespace fieldmesh::harness
