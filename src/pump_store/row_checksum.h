// The checksum of a row's values. SQLite itself notices only damage to the structure of a page.
#pragma once

#include <sqlite3.h>

#include <cstdint>
#include <span>

namespace fieldmesh {

/// The CRC-32 of the types and contents of `values`. It is signed, so SQLite stores it in 4 bytes.
std::int32_t compute_row_checksum(std::span<sqlite3_value* const> values);

/// Defines compute_row_checksum() as the SQL function `row_checksum(...)`. Returns SQLite's status.
int register_row_checksum(sqlite3* connection);

}  // namespace fieldmesh
