// The flash memories of the emulated controller, all in the PSRAM that QEMU maps to a file.
#pragma once

#include "core/identity/identity.h"
#include "core/update/program_store.h"
#include "core/wire/codec.h"

namespace fieldmesh::mps2 {

inline constexpr UpdateName kBoardName = to_update_name("mps2");

struct MemoryRange {
  std::uintptr_t address;
  std::size_t page_count;

  MutableByteView get_bytes() const {
    // NOLINTNEXTLINE(performance-no-int-to-ptr)
    return {reinterpret_cast<std::uint8_t*>(address), page_count * kFlashPageBytes};
  }
};

inline constexpr MemoryRange kDataMemory{0x21000000, kFlashPageCount};
/// The identity's size in one byte, and then the identity.
inline constexpr MemoryRange kIdentityMemory{0x21080000, 1};
/// tools/firmware/CMakeLists.txt links the bootloader's images for this address.
inline constexpr MemoryRange kProgramMemory{0x21100000, kProgramFlashPageCount};
inline constexpr MemoryRange kUpdateMemory{0x21200000, kUpdateFlashPageCount};

/// Returns nullopt unless the flash has a controller's identity.
inline std::optional<Identity> load_identity() {
  Reader reader(kIdentityMemory.get_bytes());
  const auto identity = decode_identity(reader.read_view(reader.read_u8()));
  return identity && !identity->is_pump() ? identity : std::nullopt;
}

}  // namespace fieldmesh::mps2
