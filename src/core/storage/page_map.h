// Wear levelling across the logs. Each log has a fixed range of logical pages, and each logical
// page moves to another physical page whenever it is erased, so a busy log also uses the pages that
// the others leave free.
//
// The map is not stored: the checksum of every record covers its logical address.
#pragma once

#include <array>
#include <bitset>
#include <optional>

#include "core/platform/flash.h"

namespace fieldmesh {

/// In the long run, no page gets more than one in this many erases. Each page of orders after the
/// first lowers the count by one, because its records do not move.
inline constexpr std::size_t kLevelledPageCount = 115;

/// A Flash with logical addresses. A page without a physical one reads as zeros until it is erased.
class PageMap final : public Flash {
 public:
  /// Finds the pages of the logs in `flash`. It erases only pages that no log can use.
  explicit PageMap(Flash& flash);

  void read_bytes(std::size_t address, MutableByteView output) override;
  bool write_bytes(std::size_t address, ByteView bytes) override;
  EraseProgress step_erase(std::size_t page_index) override;
  bool sync_writes() override { return flash_.sync_writes(); }
  void release_page(std::size_t page_index) override;

 private:
  using PageOwners = std::array<std::optional<std::uint8_t>, kFlashPageCount>;

  std::size_t get_physical_address(std::size_t address) const;
  void load_pages(std::size_t end_offset);
  void load_newer_pages();
  /// Maps the oldest page of the log in `region`, if it looks discarded but cannot be. `owners` has
  /// the logical page of the records in each physical page that no log uses.
  void load_first_page(FlashRegion region, const PageOwners& owners);
  [[nodiscard]] bool erase_stale_pages();
  void map_page(std::size_t page_index, std::size_t physical_page);
  void allocate_page(std::size_t page_index);
  void rotate_erased_pages(std::size_t page_index);

  Flash& flash_;
  // By logical page.
  std::bitset<kFlashPageCount> is_mapped_;
  std::bitset<kFlashPageCount> is_erased_;
  std::array<std::uint8_t, kFlashPageCount> physical_pages_{};
  /// By physical page.
  std::bitset<kFlashPageCount> is_allocated_;
  /// Discarded pages of a log that may restart its numbers. Nothing is written while one remains.
  std::bitset<kFlashPageCount> is_stale_;
  /// Where the search for a free page starts. All logs share it, so they use the pages in turn.
  std::optional<std::size_t> allocation_cursor_;
};

}  // namespace fieldmesh
