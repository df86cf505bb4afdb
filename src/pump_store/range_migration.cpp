#include "pump_store/range_migration.h"

#include <fmt/format.h>

#include <functional>
#include <set>

#include "host/text.h"
#include "pump_store/legacy_record.h"
#include "pump_store/range_table.h"

namespace fieldmesh {
namespace {

/// No controller's log holds more messages.
constexpr std::size_t kMaxLogMessageCount = 13'000;
/// No commit held more messages of one controller.
constexpr std::size_t kMaxCommitMessageCount = 32;
/// The inbox rows that are read to date the ranges, for all controllers together.
constexpr std::size_t kMaxSampleCount = 200'000;

/// Disjoint spans of sequence numbers: the end of each by its begin.
using Spans = std::map<SequenceNumber, SequenceNumber>;
using StreamSpans = std::map<StreamId, Spans>;

void add_span(Spans& spans, SequenceNumber begin, SequenceNumber end) {
  if (begin >= end) return;
  for (auto next = spans.upper_bound(end);
       next != spans.begin() && std::prev(next)->second >= begin;) {
    begin = std::min(begin, std::prev(next)->first);
    end = std::max(end, std::prev(next)->second);
    spans.erase(std::prev(next));
  }
  spans[begin] = end;
}

void remove_spans(Spans& spans, const Spans& removed) {
  for (const auto& [begin, end] : removed) {
    add_span(spans, begin, end);
    const auto [first, last] = *std::prev(spans.upper_bound(begin));
    spans.erase(first);
    add_span(spans, first, begin);
    add_span(spans, end, last);
  }
}

void add_ranges(StreamSpans& streams, const std::vector<LegacyRange>& ranges) {
  for (const auto& [first, end] : ranges) add_span(streams[first.stream], first.sequence, end);
}

/// What the newest records show, for the versions that did not record a revocation.
struct LatestContact {
  Epoch epoch{};
  WallTime time{};

  /// A revoked controller stays behind the epoch of the others, unless the pump has heard none of
  /// them since.
  bool may_be_revoked(const ControllerRecord& record) const {
    return record.epoch < epoch || record.last_seen_at + 1s >= time;
  }
};

/// A row of the inbox.
struct InboxSample {
  std::uint64_t cursor = 0;
  MessageId id;
  MessageKind kind{};
  PumpTime sent_at{};
};

/// Converts the rows of one controller.
class SourceMigration {
 public:
  SourceMigration(const Database& database, int version, NodeId source, const LegacyRecord& legacy)
      : database_(database), version_(version), source_(source), legacy_(legacy) {
    add_ranges(stored_, legacy.stored_ranges);
    add_ranges(unordered_, legacy.unordered_ranges);
    for (const auto& [first, end] : legacy.accounted_ranges)
      add_span(accounted_, first.sequence, end);
    for (Query row =
             database.start_query("SELECT stream, begin_sequence, ordered_end, end_sequence "
                                  "FROM closed_streams WHERE source = ?",
                                  source);
         row.fetch_row();) {
      const auto stream = row.get_integer<StreamId>(0);
      const auto begin = row.get_integer<SequenceNumber>(1);
      const auto end = row.get_integer<SequenceNumber>(3);
      add_span(stored_[stream], begin, end);
      add_span(unordered_[stream], std::max(begin, row.get_integer<SequenceNumber>(2)), end);
    }
  }

  void append_statements(std::size_t max_sample_count, bool is_pruned, const LatestContact& latest,
                         std::string& sql) {
    // A damaged page of the inbox must not keep the pump from starting.
    try_store_access([this] { recover_unrecorded_ranges(); });
    create_ranges();
    try_store_access([&] { remove_discarded_messages(is_pruned, latest); });
    try_store_access([&] {
      sample_inbox(INT64_MAX, max_sample_count,
                   [this](const InboxSample& sample) { record_sample(sample); });
    });
    for (const auto& [id, range] : ranges_) {
      fmt::format_to(std::back_inserter(sql),
                     "INSERT INTO ranges VALUES ({},{},{},{},{},0,{},{},0);", source_,
                     static_cast<std::int64_t>(id.stream), to_underlying(id.sequence),
                     to_underlying(range.end), to_underlying(range.state),
                     to_column_time(range.first_sent_at).time_since_epoch().count(),
                     to_column_time(range.last_sent_at).time_since_epoch().count());
    }
    if (is_pruned) append_pruned_prefixes(sql);
  }

 private:
  template <typename... Values>
  Query query_rows(std::string_view clauses, const Values&... values) const {
    return database_.start_query(
        fmt::format("SELECT cursor, stream, sequence, kind, {} FROM inbox WHERE source = ?1 {}",
                    version_ >= 2 ? "sent_at_ms" : "NULL", clauses),
        source_, values...);
  }

  static std::optional<InboxSample> fetch_sample(Query& row) {
    if (!row.fetch_row()) return std::nullopt;
    return InboxSample{row.get_integer<std::uint64_t>(0),
                       {row.get_integer<StreamId>(1), row.get_integer<SequenceNumber>(2)},
                       row.get_integer<MessageKind>(3),
                       from_column_time(row.get_time(4))};
  }

  std::optional<InboxSample> find_first_after(std::uint64_t cursor) const {
    Query row = query_rows("AND cursor > ?2 ORDER BY cursor", cursor);
    return fetch_sample(row);
  }

  std::optional<InboxSample> find_last_through(std::uint64_t cursor) const {
    Query row = query_rows("AND cursor <= ?2 ORDER BY cursor DESC", cursor);
    return fetch_sample(row);
  }

  /// Returns the cursor before the source's last kMaxLogMessageCount rows, or 0 if it has no more.
  std::uint64_t find_cursor_before_tail() const {
    return database_.query_integer<std::uint64_t>(
        "SELECT cursor FROM inbox WHERE source = ? ORDER BY cursor DESC LIMIT 1 OFFSET ?", source_,
        kMaxLogMessageCount);
  }

  /// True if a stored span continues no other, and does not begin with `first_stored`.
  bool has_skip(MessageId first_stored) const {
    std::set ends{SequenceNumber{}};
    for (const auto& [stream, spans] : stored_) {
      for (const auto& [begin, end] : spans) ends.insert(end);
    }
    for (const auto& [stream, spans] : stored_) {
      for (const auto& [begin, end] : spans) {
        if (!ends.contains(begin) && MessageId{stream, begin} != first_stored) return true;
      }
    }
    return false;
  }

  /// Version 0.1.0, whose rows have no send time, forgot what it had stored before a skip. The pump
  /// would store those messages again if the controller's log still holds them.
  void recover_unrecorded_ranges() {
    const std::optional<InboxSample> first = find_first_after(0);
    if (!first || first->sent_at != PumpTime{} || !has_skip(first->id)) return;
    Query row = query_rows("AND cursor > ?2 ORDER BY cursor", find_cursor_before_tail());
    std::optional<InboxSample> sample = fetch_sample(row);
    if (sample && sample->sent_at != PumpTime{}) return;
    for (; sample; sample = fetch_sample(row)) {
      const auto [stream, sequence] = sample->id;
      add_span(stored_[stream], sequence, sequence + 1);
      if (sample->kind == MessageKind::kUnordered)
        add_span(unordered_[stream], sequence, sequence + 1);
    }
  }

  void insert_ranges(StreamId stream, const Spans& spans, RangeState state) {
    for (const auto& [begin, end] : spans)
      ranges_[{stream, begin}] = {.first = {stream, begin}, .end = end, .state = state};
  }

  void create_ranges() {
    ranges_.clear();
    Spans migrated = accounted_;
    for (const auto& [stream, spans] : stored_) {
      Spans ordered = spans;
      remove_spans(ordered, unordered_[stream]);
      Spans unordered = spans;
      remove_spans(unordered, ordered);
      insert_ranges(stream, ordered, RangeState::kStored);
      insert_ranges(stream, unordered, RangeState::kUnordered);
      remove_spans(migrated, spans);
    }
    insert_ranges(kUnknownStream, migrated, RangeState::kMigrated);
  }

  ReadingRange* find_range(MessageId id) {
    const auto next = ranges_.upper_bound(id);
    if (next == ranges_.begin()) return nullptr;
    ReadingRange& range = std::prev(next)->second;
    return range.first.stream == id.stream && id.sequence < range.end ? &range : nullptr;
  }

  /// True if LegacyRecord::last_received has no inbox row, and pruning cannot have deleted one.
  bool is_last_message_discarded(bool is_pruned) {
    const ReadingRange* const range = find_range(legacy_.last_received);
    if (range == nullptr || !range->is_stored()) return false;
    bool has_earlier_row = false;
    std::size_t row_count = 0;
    Query row = query_rows("ORDER BY cursor DESC LIMIT ?2", kMaxLogMessageCount);
    for (; const auto sample = fetch_sample(row); ++row_count) {
      if (sample->id == legacy_.last_received) return false;
      // Other rows can be of a later backfill.
      has_earlier_row |= range->state == RangeState::kStored
                             ? sample->kind != MessageKind::kUnordered
                             : find_range(sample->id) == range;
    }
    return has_earlier_row || (!is_pruned && row_count < kMaxLogMessageCount);
  }

  /// True if the last message of a backfill has no inbox row, and the source's last commit can
  /// have held it.
  bool lacks_backfill_end() const {
    StreamSpans recent;
    Query row = query_rows("ORDER BY cursor DESC LIMIT ?2", kMaxLogMessageCount);
    while (const auto sample = fetch_sample(row))
      add_span(recent[sample->id.stream], sample->id.sequence, sample->id.sequence + 1);
    const auto backfills = std::span(legacy_.stored_ranges).first(legacy_.stored_ranges.size() - 1);
    return std::ranges::any_of(backfills, [&](const LegacyRange& range) {
      Spans absent{{range.first.sequence, range.end}};
      remove_spans(absent, recent[range.first.stream]);
      if (absent.empty()) return false;
      const auto [begin, end] = *absent.rbegin();
      return end == range.end && end - begin <= kMaxCommitMessageCount;
    });
  }

  /// Versions up to 0.3.0 discarded the uncommitted messages of a controller at its revocation, but
  /// committed the ranges that include them. Its ranges keep what the inbox or pruning accounts
  /// for.
  void remove_discarded_messages(bool is_pruned, const LatestContact& latest) {
    if (!legacy_.is_revoked.value_or(true)) return;
    const bool is_last_discarded = is_last_message_discarded(is_pruned);
    // A backfill adds stored ranges to that of the open stream.
    const bool may_lack_backfill =
        legacy_.stored_ranges.size() > 1 &&
        (legacy_.is_revoked.has_value() ||
         (latest.may_be_revoked(legacy_.record) && lacks_backfill_end()));
    if (!is_last_discarded && !may_lack_backfill) return;

    StreamSpans proven;
    const std::uint64_t before_tail = find_cursor_before_tail();
    sample_inbox(before_tail, kMaxLogMessageCount, [&](const InboxSample& sample) {
      if (const ReadingRange* const range = find_range(sample.id))
        add_span(proven[sample.id.stream], range->first.sequence, sample.id.sequence + 1);
    });
    Query row = query_rows("AND cursor > ?2 ORDER BY cursor", before_tail);
    while (const auto sample = fetch_sample(row))
      add_span(proven[sample->id.stream], sample->id.sequence, sample->id.sequence + 1);

    for (const auto& [id, range] : ranges_) {
      if (!is_pruned || !range.is_stored()) continue;
      // Pruning accounts for the messages before the first proven one.
      Spans unproven{{id.sequence, range.end}};
      remove_spans(unproven, proven[id.stream]);
      if (!unproven.contains(id.sequence)) continue;
      const SequenceNumber end = unproven.at(id.sequence);
      if (!is_last_discarded || end < range.end || find_range(legacy_.last_received) != &range)
        add_span(proven[id.stream], id.sequence, end);
    }
    stored_ = std::move(proven);
    create_ranges();
  }

  void record_sample(const InboxSample& sample) {
    ReadingRange* const range = find_range(sample.id);
    if (range == nullptr) return;
    if (sample.id == range->first) range->first_sent_at = sample.sent_at;
    if (sample.id.sequence + 1 == range->end) range->last_sent_at = sample.sent_at;
    // The later messages of an ordered range have later cursors, so pruning has kept them too.
    if (range->state != RangeState::kStored) return;
    InboxSample& first_kept = first_kept_.try_emplace(range->first, sample).first->second;
    if (sample.id < first_kept.id) first_kept = sample;
  }

  /// Bisects the source's rows through `last_cursor` for the ends of its ranges, newest first.
  void sample_inbox(std::uint64_t last_cursor, std::size_t max_sample_count,
                    const std::function<void(const InboxSample&)>& handle_sample) {
    std::vector<std::pair<InboxSample, InboxSample>> sections;
    const auto add_section = [&](const std::optional<InboxSample>& first,
                                 const std::optional<InboxSample>& last) {
      if (!first || !last) return;
      handle_sample(*first);
      handle_sample(*last);
      if (find_range(first->id) != find_range(last->id)) sections.emplace_back(*first, *last);
    };
    add_section(find_first_after(0), find_last_through(last_cursor));
    for (std::size_t count = 2; count < max_sample_count && !sections.empty(); count += 2) {
      const auto [first, last] = sections.back();
      sections.pop_back();
      const std::uint64_t middle = first.cursor + (last.cursor - first.cursor) / 2;
      add_section(first, find_last_through(middle));
      add_section(find_first_after(middle), last);
    }
  }

  /// A message counts as pruned unless a sample proves that it is kept.
  void append_pruned_prefixes(std::string& sql) const {
    PrunedPrefixes prefixes;
    for (const auto& [id, range] : ranges_) {
      PrunedPrefix prefix{range.end};
      if (const auto kept = first_kept_.find(id); kept != first_kept_.end())
        prefix = {kept->second.id.sequence, kept->second.sent_at};
      if (range.is_stored() && prefix.end > id.sequence) prefixes[get_series(id.stream)] = prefix;
    }
    for (const auto& [series, prefix] : prefixes) {
      fmt::format_to(std::back_inserter(sql), "INSERT INTO pruned_series VALUES ({},{},{},{});",
                     source_, static_cast<std::int64_t>(series), to_underlying(prefix.end),
                     to_column_time(prefix.last_sent_at).time_since_epoch().count());
    }
  }

  const Database& database_;
  int version_;
  NodeId source_;
  const LegacyRecord& legacy_;
  StreamSpans stored_;
  StreamSpans unordered_;
  Spans accounted_;
  /// Both by ReadingRange::first.
  std::map<MessageId, ReadingRange> ranges_;
  std::map<MessageId, InboxSample> first_kept_;
};

}  // namespace

std::string make_range_migration(const Database& database, int version) {
  const auto last_pruned =
      database.query_integer<std::int64_t>("SELECT last_pruned_cursor FROM inbox_pruning");
  std::map<NodeId, LegacyRecord> records;
  LatestContact latest;
  for (Query row = database.start_query("SELECT id, state FROM controllers"); row.fetch_row();) {
    const auto source = row.get_integer<NodeId>(0);
    const std::optional<LegacyRecord> legacy = parse_legacy_record(row.get_blob(1));
    if (!legacy) {
      throw CorruptDatabaseError(fmt::format("{}: the record of controller {} is malformed",
                                             sqlite3_db_filename(database.get_handle(), "main"),
                                             source));
    }
    latest = {std::max(latest.epoch, legacy->record.epoch),
              std::max(latest.time, legacy->record.last_seen_at)};
    records.emplace(source, *legacy);
  }
  std::string sql;
  for (const auto& [source, legacy] : records) {
    SourceMigration(database, version, source, legacy)
        .append_statements(kMaxSampleCount / records.size(), last_pruned > 0, latest, sql);
    fmt::format_to(std::back_inserter(sql),
                   "UPDATE controllers SET state = x'{:02x}' WHERE id = {};",
                   fmt::join(encode_controller_row(source, legacy.record).bytes, ""), source);
  }
  sql += "DROP TABLE closed_streams;";
  // On a full disk, further pruning can precede these statements and outdate the samples.
  return sql + fmt::format(
                   "REPLACE INTO pruned_series SELECT source, stream >> {0} << {0} AS series, "
                   "max(end_sequence), 0 FROM ranges, inbox_pruning "
                   "WHERE last_pruned_cursor != {1} GROUP BY source, series;",
                   kStreamIndexBitCount, last_pruned);
}

}  // namespace fieldmesh
