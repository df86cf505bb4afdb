// Fills a database in $TMPDIR with one pump's day of readings (2.5 GB), then times its operations.
#include "pump_store/inbox_query.h"
#include "support/pump_store_fixture.h"

namespace fieldmesh {
namespace {

constexpr std::uint32_t kControllerCount = 3333;
constexpr std::uint32_t kReadingsPerDay = 9'600'000;
constexpr auto kReadingInterval = 9ms;

std::size_t commit_readings(SqliteFixture& fixture, std::uint32_t count, std::uint32_t batch_size) {
  const std::string payload(kMaxPayloadBytes, 'x');
  auto cursor = static_cast<std::uint32_t>(fixture.store->get_last_inbox_cursor());
  for (std::uint32_t index = 0; index < count; index += batch_size) {
    PumpBatch batch;
    while (batch.messages.size() < batch_size) {
      const std::uint32_t source = 2 + ++cursor % kControllerCount * 1009 % kControllerCount;
      batch.messages.push_back(make_message(cursor, source, payload));
      batch.controllers.push_back(
          {NodeId{source}, std::vector(128, static_cast<std::uint8_t>(cursor))});
    }
    fixture.clock.time += batch_size * kReadingInterval;
    if (!fixture.store->commit_batch(batch)) throw DatabaseError(fixture.store->get_commit_error());
  }
  return count;
}

void time_operation(std::string_view name, const std::function<std::size_t()>& operation) {
  const auto start = std::chrono::steady_clock::now();
  const std::size_t row_count = operation();
  const std::chrono::duration<double, std::milli> elapsed =
      std::chrono::steady_clock::now() - start;
  fmt::print("{:<32}{:>9} rows{:>12.2f} ms\n", name, row_count, elapsed.count());
}

void run_benchmark() {
  SqliteFixture fixture;
  time_operation("fill", [&] { return commit_readings(fixture, kReadingsPerDay, 6400); });
  time_operation("reopen", [&] {
    fixture.reopen_store();
    return 0;
  });
  fmt::print("{} bytes a reading\n", std::filesystem::file_size(fixture.path) / kReadingsPerDay);
  time_operation("commit 1 at a time", [&] { return commit_readings(fixture, 2000, 1); });
  time_operation("commit 10 at a time", [&] { return commit_readings(fixture, 2000, 10); });

  const Database reader(fixture.path, Database::Access::kReadOnly);
  const TimeRange hour{kStartTime + 12h, kStartTime + 13h};
  const std::pair<std::string_view, InboxFilter> queries[] = {
      {"page after a cursor", {.after = InboxCursor{kReadingsPerDay / 3}}},
      {"page in an hour", {.received = hour}},
      {"controller's newest", {.sources = {NodeId{7}}, .is_newest_first = true, .max_count = 1}},
      {"controller's hour", {.sources = {NodeId{8}}, .received = hour}},
      {"controller's day", {.sources = {NodeId{9}}, .max_count = SIZE_MAX}}};
  for (const auto& query : queries) {
    time_operation(query.first, [&] { return query_inbox(reader, query.second).size(); });
  }
  time_operation("prune", [&] {
    return fixture.store->prune_inbox(InboxCursor{kReadingsPerDay}, 1000).value();
  });
}

}  // namespace
}  // namespace fieldmesh

int main() {  // NOLINT(bugprone-exception-escape): the default handler prints the error.
  fieldmesh::run_benchmark();
}
