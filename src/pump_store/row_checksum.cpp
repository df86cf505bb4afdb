#include "pump_store/row_checksum.h"

#include "core/storage/crc32.h"
#include "core/wire/codec.h"

namespace fieldmesh {

std::int32_t compute_row_checksum(std::span<sqlite3_value* const> values) {
  std::uint32_t checksum = 0;
  for (sqlite3_value* value : values) {
    const int type = sqlite3_value_type(value);
    ByteView contents;
    if (type != SQLITE_INTEGER) {
      const auto* data = static_cast<const std::uint8_t*>(sqlite3_value_blob(value));
      contents = {data, static_cast<std::size_t>(sqlite3_value_bytes(value))};
    }
    ByteBuffer<12> header;
    Writer(header).write_u32(type).write_u64(type == SQLITE_INTEGER ? sqlite3_value_int64(value)
                                                                    : std::ssize(contents));
    checksum = compute_crc32(contents, compute_crc32(header, checksum));
  }
  return static_cast<std::int32_t>(checksum);
}

int register_row_checksum(sqlite3* connection) {
  return sqlite3_create_function(
      connection, "row_checksum", -1, SQLITE_UTF8 | SQLITE_DETERMINISTIC, nullptr,
      [](sqlite3_context* context, int count, sqlite3_value** values) {
        sqlite3_result_int(context,
                           compute_row_checksum({values, static_cast<std::size_t>(count)}));
      },
      nullptr, nullptr);
}

}  // namespace fieldmesh
