// Makes a flash look as if version 0.1.0 had written its orders.
#pragma once

#include "core/storage/crc32.h"
#include "core/storage/record_log.h"
#include "core/wire/codec.h"
#include "flash/memory_flash.h"

namespace fieldmesh {

/// Rewrites the header of each page of kOrderRegion with format version 1.
inline void downgrade_order_pages(MemoryFlash& flash) {
  for (std::size_t physical_page = 0; physical_page < kFlashPageCount; ++physical_page) {
    const auto page = find_logical_page(flash, physical_page, kPageHeaderBytes);
    if (!page || *page - kOrderRegion.first_page >= kOrderRegion.page_count) continue;
    Bytes<kPageHeaderBytes> stored;
    flash.read_bytes(physical_page * kFlashPageBytes, stored);
    Bytes<kPageHeaderBytes> header = stored;
    header[kRecordHeaderBytes] = 1;
    const std::uint32_t address_checksum =
        compute_crc32(encode_integer<4>(*page * kFlashPageBytes));
    const std::uint32_t checksum =
        compute_crc32(ByteView(header).first(kRecordHeaderBytes + header[1]), address_checksum);
    std::ranges::copy(encode_integer<4>(checksum), header.end() - 4);
    for (std::size_t offset = 0; offset < header.size(); ++offset)
      flash.corrupt_byte(physical_page * kFlashPageBytes + offset, stored[offset] ^ header[offset]);
  }
}

}  // namespace fieldmesh
