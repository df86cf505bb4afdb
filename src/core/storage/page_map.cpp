#include "core/storage/page_map.h"

#include <algorithm>
#include <numeric>
#include <tuple>

#include "core/storage/record_number.h"

namespace fieldmesh {

PageMap::PageMap(Flash& flash) : flash_(flash) {
  std::iota(physical_pages_.begin(), physical_pages_.end(), 0);
  load_pages(kFlashWordBytes);
  load_pages(kFlashPageBytes);  // Any record identifies a page whose header is corrupt.
  load_newer_pages();
  std::ignore = erase_stale_pages();  // The next write retries it.
}

void PageMap::read_bytes(std::size_t address, MutableByteView output) {
  if (is_mapped_[address / kFlashPageBytes]) {
    flash_.read_bytes(get_physical_address(address), output);
  } else {
    std::ranges::fill(output, 0);
  }
}

bool PageMap::write_bytes(std::size_t address, ByteView bytes) {
  const std::size_t page_index = address / kFlashPageBytes;
  is_erased_[page_index] = false;
  return is_mapped_[page_index] && erase_stale_pages() &&
         flash_.write_bytes(get_physical_address(address), bytes);
}

EraseProgress PageMap::step_erase(std::size_t page_index) {
  is_erased_[page_index] = false;
  if (!is_mapped_[page_index]) allocate_page(page_index);
  if (is_erased_[page_index]) return EraseProgress::kComplete;
  const EraseProgress progress = flash_.step_erase(physical_pages_[page_index]);
  if (progress != EraseProgress::kComplete) return progress;
  if (!flash_.sync_writes()) return EraseProgress::kFailed;
  rotate_erased_pages(page_index);
  is_erased_[page_index] = true;
  return progress;
}

void PageMap::release_page(std::size_t page_index) {
  if (!is_mapped_[page_index]) return;
  is_erased_[page_index] = false;
  is_mapped_[page_index] = false;
  is_allocated_[physical_pages_[page_index]] = false;
}

std::size_t PageMap::get_physical_address(std::size_t address) const {
  return physical_pages_[address / kFlashPageBytes] * kFlashPageBytes + address % kFlashPageBytes;
}

void PageMap::load_pages(std::size_t end_offset) {
  for (std::size_t physical_page = 0; physical_page < kFlashPageCount; ++physical_page) {
    if (is_allocated_[physical_page]) continue;
    const auto page_index = find_logical_page(flash_, physical_page, end_offset);
    if (page_index && !is_mapped_[*page_index]) map_page(*page_index, physical_page);
  }
}

/// A corrupt header can look discarded or erased.
void PageMap::load_newer_pages() {
  constexpr std::array kNumberedRegions{kKeyRegion, kOutboxRegion, kInboxControlRegion,
                                        kInboxApplicationRegion};
  std::array<std::optional<std::uint64_t>, kNumberedRegions.size()> lowest_numbers;
  std::ranges::transform(kNumberedRegions, lowest_numbers.begin(),
                         [this](FlashRegion region) { return find_lowest_number(*this, region); });
  PageOwners owners;
  for (std::size_t physical_page = 0; physical_page < kFlashPageCount; ++physical_page) {
    if (is_allocated_[physical_page]) continue;
    const auto page_index = find_record_owner(flash_, physical_page);
    if (!page_index) continue;
    owners[physical_page] = static_cast<std::uint8_t>(*page_index);
    for (std::size_t index = 0; index < kNumberedRegions.size(); ++index) {
      const auto [first_page, page_count] = kNumberedRegions[index];
      if (*page_index < first_page || *page_index >= first_page + page_count) continue;
      if (has_newer_record(flash_, physical_page, *page_index, lowest_numbers[index])) {
        if (!is_mapped_[*page_index]) map_page(*page_index, physical_page);
      } else if (!lowest_numbers[index] && first_page != kKeyRegion.first_page) {
        // The log may restart its numbers, and a later boot would take this page for a newer one.
        is_stale_[physical_page] = true;
      }
    }
  }
  for (const FlashRegion region : kNumberedRegions) load_first_page(region, owners);
}

void PageMap::load_first_page(FlashRegion region, const PageOwners& owners) {
  const auto candidate_count = std::ranges::count_if(owners, [region](auto owner) {
    return owner >= region.first_page && owner < region.first_page + region.page_count;
  });
  if (candidate_count == 0) return;
  const RecordLog log(*this, region, /*spare_page_count=*/0);
  const bool is_empty = log.get_end() == 0;
  // Of a log that has lost several pages, the remaining ones may all have been discarded.
  if (!log.may_lack_first_page() || (is_empty && candidate_count > 1)) return;
  const std::size_t page_index =
      region.first_page + (is_empty ? 0 : (get_page(log.get_begin()) - 1) % region.page_count);
  if (is_mapped_[page_index]) return;
  const auto get_number = [&](std::size_t page) {
    return find_first_number(flash_, page, page_index);
  };
  std::optional<std::size_t> newest;
  for (std::size_t page = 0; page < kFlashPageCount; ++page) {
    if (owners[page] == page_index && (!newest || get_number(page) > get_number(*newest)))
      newest = page;
  }
  if (!newest) return;
  map_page(page_index, *newest);
  is_stale_[*newest] = false;
}

bool PageMap::erase_stale_pages() {
  for (std::size_t physical_page = 0; is_stale_.any(); ++physical_page) {
    if (!is_stale_[physical_page]) continue;
    if (!erase_page(flash_, physical_page)) return false;
    is_stale_[physical_page] = false;
  }
  return true;
}

void PageMap::map_page(std::size_t page_index, std::size_t physical_page) {
  physical_pages_[page_index] = static_cast<std::uint8_t>(physical_page);
  is_mapped_[page_index] = true;
  is_allocated_[physical_page] = true;
}

/// There are as many physical pages as logical ones, so one is free.
void PageMap::allocate_page(std::size_t page_index) {
  // After a boot, the log's previous page approximates where the cursor was.
  std::size_t physical_page = allocation_cursor_.value_or(
      physical_pages_[(page_index + kFlashPageCount - 1) % kFlashPageCount]);
  while (is_allocated_[physical_page]) physical_page = (physical_page + 1) % kFlashPageCount;
  allocation_cursor_ = (physical_page + 1) % kFlashPageCount;
  map_page(page_index, physical_page);
  is_erased_[page_index] = measure_written_bytes(flash_, physical_page) == 0;
}

/// Erased pages are interchangeable, so the spare pages of an idle log can share the wear.
void PageMap::rotate_erased_pages(std::size_t page_index) {
  for (std::size_t other_index = 0; other_index < kFlashPageCount; ++other_index) {
    if (is_erased_[other_index])
      std::swap(physical_pages_[page_index], physical_pages_[other_index]);
  }
}

}  // namespace fieldmesh
