#pragma once

#include "core/base/bytes.h"

namespace fieldmesh {

inline constexpr std::size_t kFlashWordBytes = 4;
inline constexpr std::size_t kFlashPageBytes = 4096;
inline constexpr std::size_t kFlashPageCount = 128;

/// A range of logical pages that one store owns.
struct FlashRegion {
  std::size_t first_page;
  std::size_t page_count;
};

inline constexpr FlashRegion kKeyRegion{0, 4};
inline constexpr FlashRegion kOrderRegion{4, 40};
/// Unused on a pump, whose messages are in its PumpStore.
inline constexpr FlashRegion kMessageRegion{44, 84};

enum class EraseProgress : std::uint8_t { kInProgress, kComplete, kFailed };

/// NOR flash: an erased byte reads 0xFF and a write can only clear bits. Every call blocks.
/// Power loss may lose or tear whatever was written or erased since the last sync_writes().
class Flash {
 public:
  virtual void read_bytes(std::size_t address, MutableByteView output) = 0;
  /// `address` and bytes.size() are multiples of kFlashWordBytes. Returns false on an I/O error.
  [[nodiscard]] virtual bool write_bytes(std::size_t address, ByteView bytes) = 0;
  /// Runs at most 2 ms of the erase of one page, whose contents are undefined until kComplete.
  /// Progress is kept per page.
  [[nodiscard]] virtual EraseProgress step_erase(std::size_t page_index) = 0;
  /// Makes all earlier writes and erases durable. Returns false on an I/O error.
  [[nodiscard]] virtual bool sync_writes() = 0;
  /// The caller no longer needs the page, whose contents are undefined until its next erase.
  virtual void release_page(std::size_t /*page_index*/) {}

 protected:
  ~Flash() = default;
};

}  // namespace fieldmesh
