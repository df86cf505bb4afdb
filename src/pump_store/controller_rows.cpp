#include "pump_store/controller_rows.h"

#include <utility>

#include "core/storage/crc32.h"
#include "core/wire/codec.h"
#include "host/text.h"
#include "pump_store/migrations.h"
#include "pump_store/stored_coverage.h"

namespace fieldmesh {
namespace {

constexpr std::size_t kChecksumBytes = 4;
constexpr std::size_t kTrailerBytes = 3 + 8 + kChecksumBytes;

struct StoredRow {
  ControllerRow row;
  /// The id in the trailer.
  NodeId written_id{};
  InboxCursor last_cursor{};
};

std::vector<std::uint8_t> append_trailer(NodeId id, ByteView record, InboxCursor last_cursor) {
  ByteBuffer<kTrailerBytes> trailer;
  Writer(trailer).write_u24(to_underlying(id)).write_u64(to_underlying(last_cursor));
  Writer(trailer).write_u32(compute_crc32(trailer, compute_crc32(record)));
  std::vector<std::uint8_t> state(record.begin(), record.end());
  state.insert(state.end(), trailer.begin(), trailer.end());
  return state;
}

bool has_trailers(const Database& database) {
  return database.query_integer<int>("PRAGMA user_version") >= kFirstChecksumVersion;
}

/// `row` has the columns `id` and `state`. Returns nullopt if the checksum is wrong.
std::optional<StoredRow> parse_stored_row(const Query& row, bool has_trailer) {
  const auto id = row.get_integer<NodeId>(0);
  const ByteView state = row.get_blob(1);
  if (!has_trailer) return StoredRow{{id, {state.begin(), state.end()}}, id};
  if (state.size() < kTrailerBytes) return std::nullopt;
  Reader trailer(state.last(kTrailerBytes));
  const StoredRow stored{{id, {state.begin(), state.end() - kTrailerBytes}},
                         NodeId{trailer.read_u24()},
                         InboxCursor{trailer.read_u64()}};
  if (trailer.read_u32() != compute_crc32(state.first(state.size() - kChecksumBytes)))
    return std::nullopt;
  return stored;
}

std::string describe_damaged_row(NodeId id) {
  return fmt::format("the record of controller {} is damaged", id);
}

/// A copy of another controller's row is valid, but a row whose own id has changed is not.
bool is_misplaced(const Database& database, const StoredRow& stored) {
  return stored.written_id != stored.row.id &&
         !database.query_integer<bool>("SELECT 1 FROM controllers WHERE id = ?", stored.written_id);
}

std::optional<StoredRow> find_stored_row(const Database& database, NodeId id, bool has_trailer) {
  Query row = database.start_query("SELECT id, state FROM controllers WHERE id = ?", id);
  if (!row.fetch_row()) return std::nullopt;
  std::optional<StoredRow> stored = parse_stored_row(row, has_trailer);
  if (!stored || is_misplaced(database, *stored)) database.throw_damage(describe_damaged_row(id));
  if (stored->written_id != id) stored->last_cursor = {};
  return stored;
}

void scan_rows(const Database& database, std::string_view order, bool has_trailer,
               std::map<NodeId, ControllerRow>& rows) {
  for (Query row = database.start_query(
           fmt::format("SELECT id, state FROM controllers ORDER BY id {}", order));
       row.fetch_row();) {
    const auto id = row.get_integer<NodeId>(0);
    std::optional<StoredRow> stored = parse_stored_row(row, has_trailer);
    if (!stored || is_misplaced(database, *stored)) {
      database.record_damage(describe_damaged_row(stored ? stored->written_id : id));
    } else if (!rows.emplace(id, std::move(stored->row)).second) {
      // A damaged pointer leads to a page twice, in place of another one.
      database.throw_damage("a page of controllers is damaged");
    }
  }
}

/// A message that has a checksum was committed together with a row of its source.
bool has_written_row(const Database& database, NodeId source) {
  return database.query_integer<bool>(
      "SELECT checksum IS NOT NULL FROM inbox_details "
      "WHERE cursor = (SELECT max(cursor) FROM inbox WHERE source = ?)",
      source);
}

}  // namespace

std::vector<ControllerRow> load_controller_rows(const Database& database) {
  const ReadSnapshot snapshot(database);
  const bool has_trailer = has_trailers(database);
  std::map<NodeId, ControllerRow> rows_by_id;
  try {
    scan_rows(database, "ASC", has_trailer, rows_by_id);
  } catch (const CorruptDatabaseError&) {
    // The other end, and then each controller whose position matters, lead past the damaged pages.
    try_store_access([&] { scan_rows(database, "DESC", has_trailer, rows_by_id); });
    for (const NodeId id : list_range_sources(database, kNoNode, SIZE_MAX)) {
      try_store_access([&] {
        if (const auto stored = find_stored_row(database, id, has_trailer))
          rows_by_id.emplace(id, stored->row);
      });
    }
    if (rows_by_id.empty()) throw;
  }
  std::vector<ControllerRow> rows;
  rows.reserve(rows_by_id.size());
  for (auto& [id, row] : rows_by_id) rows.push_back(std::move(row));
  return rows;
}

std::optional<ControllerRow> find_controller_row(const Database& database, NodeId id) {
  const ReadSnapshot snapshot(database);
  std::optional<StoredRow> stored = find_stored_row(database, id, has_trailers(database));
  if (!stored) return std::nullopt;
  return std::move(stored->row);
}

InboxCursor find_last_source_cursor(const Database& database, NodeId source) {
  const ReadSnapshot snapshot(database);
  if (!has_trailers(database)) return {};
  return find_stored_row(database, source, true).value_or(StoredRow{}).last_cursor;
}

ControllerRowWriter::ControllerRowWriter(Database& database, const PumpBatch& batch)
    : database_(database) {
  for (const ControllerRow& row : batch.controllers) {
    if (const auto stored = find_stored_row(database, row.id, true)) {
      last_cursors_[row.id] = stored->last_cursor;
    } else if (has_written_row(database, row.id)) {
      database.throw_damage(describe_damaged_row(row.id));
    }
  }
}

InboxCursor ControllerRowWriter::record_message(const InboxMessage& message) {
  return std::exchange(last_cursors_[message.source], message.cursor);
}

void ControllerRowWriter::write_row(const ControllerRow& row) {
  database_.execute_statement("REPLACE INTO controllers VALUES (?, ?)", row.id,
                              append_trailer(row.id, row.bytes, last_cursors_[row.id]));
}

std::string make_trailer_migration(Database& database) {
  sqlite3_create_function(
      database.get_handle(), "append_trailer", 2, SQLITE_UTF8, nullptr,
      [](sqlite3_context* context, int /*count*/, sqlite3_value** values) {
        const auto* record = static_cast<const std::uint8_t*>(sqlite3_value_blob(values[1]));
        const std::vector<std::uint8_t> state =
            append_trailer(NodeId{static_cast<std::uint32_t>(sqlite3_value_int(values[0]))},
                           {record, static_cast<std::size_t>(sqlite3_value_bytes(values[1]))}, {});
        sqlite3_result_blob64(context, state.data(), state.size(),
                              SQLITE_TRANSIENT);  // NOLINT(performance-no-int-to-ptr)
      },
      nullptr, nullptr);
  return "UPDATE controllers SET state = append_trailer(id, state);";
}

}  // namespace fieldmesh
