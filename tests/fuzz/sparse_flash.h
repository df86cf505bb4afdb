#pragma once

#include <map>

#include "core/platform/flash.h"

namespace fieldmesh::fuzz {

/// An update flash that costs only the bytes that are written. It never fails.
class SparseFlash final : public Flash {
 public:
  void read_bytes(std::size_t address, MutableByteView output) override {
    std::ranges::fill(output, UINT8_MAX);
    for (auto entry = bytes_.lower_bound(address);
         entry != bytes_.end() && entry->first < address + output.size(); ++entry)
      output[entry->first - address] = entry->second;
  }
  bool write_bytes(std::size_t address, ByteView bytes) override {
    for (const std::uint8_t byte : bytes)
      bytes_.try_emplace(address++, UINT8_MAX).first->second &= byte;
    return true;
  }
  EraseProgress step_erase(std::size_t page_index) override {
    bytes_.erase(bytes_.lower_bound(page_index * kFlashPageBytes),
                 bytes_.lower_bound((page_index + 1) * kFlashPageBytes));
    return EraseProgress::kComplete;
  }
  bool sync_writes() override { return true; }

 private:
  std::map<std::size_t, std::uint8_t> bytes_;
};

}  // namespace fieldmesh::fuzz
