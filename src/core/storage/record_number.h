// Dates a page by its records, whatever its header reads.
//
// Keys and messages carry a number that never decreases along their log: an epoch, a sequence
// number or a cursor. Those logs discard their oldest page first. So a page with a number above one
// in the log is not discarded, and no torn erase gives a discarded page such a number.
#pragma once

#include "core/storage/record_log.h"

namespace fieldmesh {

/// Returns the lowest record number in the pages of `region` that have an intact header.
std::optional<std::uint64_t> find_lowest_number(Flash& flash, FlashRegion region);

/// Returns the first number among the records for `logical_page` in `page_index`.
std::optional<std::uint64_t> find_first_number(Flash& flash, std::size_t page_index,
                                               std::size_t logical_page);

/// True if `page_index` has a record for `logical_page` with a number above `lowest_number`.
/// Without `lowest_number` only a key counts: it is wiped before its page is discarded.
bool has_newer_record(Flash& flash, std::size_t page_index, std::size_t logical_page,
                      std::optional<std::uint64_t> lowest_number);

/// Returns the sequence number of the page with the head of the first order chunk in
/// `logical_page`.
std::optional<std::uint32_t> find_head_page(Flash& flash, std::size_t logical_page);

}  // namespace fieldmesh
