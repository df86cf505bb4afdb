#include "pump_store/inbox_checks.h"

#include <fmt/format.h>

#include "pump_store/controller_rows.h"

namespace fieldmesh {
namespace {

InboxCursor query_last_pruned_cursor(const Database& database) {
  return database.query_integer<InboxCursor>("SELECT last_pruned_cursor FROM inbox_pruning");
}

}  // namespace

void check_inbox_start(const Database& database) {
  const ReadSnapshot snapshot(database);
  const auto first = database.query_integer<std::uint64_t>("SELECT min(cursor) FROM inbox");
  const std::uint64_t expected = to_underlying(query_last_pruned_cursor(database)) + 1;
  if (first == 0 || first == expected) return;
  database.throw_damage(
      fmt::format("the first row of inbox has cursor={}, expected {}", first, expected));
}

void check_inbox_end(const Database& database) {
  const ReadSnapshot snapshot(database);
  InboxCursor expected{};
  try_store_access([&] { expected = find_last_written_cursor(database, std::nullopt); });
  // The rows of a page that has a damaged cursor are out of order.
  const auto [last, second_last] = [&] {
    Query row = database.start_query("SELECT cursor FROM inbox ORDER BY cursor DESC LIMIT 2");
    const auto read_cursor = [&] {
      return row.fetch_row() ? row.get_integer<std::uint64_t>(0) : 0;
    };
    const std::uint64_t cursor = read_cursor();
    return std::pair(cursor, cursor == 0 ? 0 : read_cursor());
  }();
  if (second_last != 0 && second_last + 1 != last) {
    database.throw_damage(
        fmt::format("the last rows of inbox have cursor={} and cursor={}", second_last, last));
  }
  if (expected > InboxCursor{last}) check_skipped_cursor(database, expected, std::nullopt);
}

InboxCursor find_last_written_cursor(const Database& database, std::optional<NodeId> source) {
  if (source) return find_last_source_cursor(database, *source);
  return database.query_integer<InboxCursor>(
      "SELECT cursor FROM inbox_details ORDER BY cursor DESC LIMIT 1");
}

void check_skipped_cursor(const Database& database, InboxCursor cursor,
                          std::optional<NodeId> source) {
  if (cursor <= query_last_pruned_cursor(database)) return;
  if (source && database.query_integer<bool>("SELECT source != ? FROM inbox WHERE cursor = ?",
                                             *source, cursor)) {
    return;
  }
  database.throw_damage(fmt::format("{} lacks the row with cursor={}",
                                    source ? "inbox_by_source" : "inbox", to_underlying(cursor)));
}

}  // namespace fieldmesh
