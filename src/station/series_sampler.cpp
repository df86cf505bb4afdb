#include "station/series_sampler.h"

#include <numbers>
#include <numeric>

namespace fieldmesh::station {
namespace {

/// A reading that has waited in its controller's outbox is received after the period of its time.
/// Later ones are found if they follow without a long interruption.
constexpr std::chrono::days kUsualDeliveryLag{1};
/// An estimated send time can be after the receive time.
constexpr std::chrono::hours kMaxSendTimeLead{1};
/// Up to this many candidates are all read: a day and its kUsualDeliveryLag, at one in 30 s.
constexpr std::size_t kMaxExhaustiveCount = 6000;
/// Of more, it reads enough for this many matches, so that the samples are nearly evenly spaced.
constexpr std::size_t kMinMatchCount = 2 * kMaxSampleCount;
constexpr std::size_t kSeriesBatchSize = 256;

WallTime get_reading_time(const StoredMessage& reading) {
  return to_wall_time(reading.message.sent_at).value_or(reading.received_at);
}

/// Returns, in order, the cursors of the messages that `source` may have delivered in `received`.
std::vector<InboxCursor> list_received_cursors(const Database& database, NodeId source,
                                               TimeRange received, InboxCursor& end_cursor) {
  Query bounds = database.start_query(
      "SELECT first, coalesce((SELECT min(first_cursor) FROM inbox_minutes WHERE first_cursor > "
      "last), ?) "
      "FROM (SELECT min(first_cursor) AS first, max(first_cursor) AS last FROM inbox_minutes "
      "WHERE minute_ms >= ? AND minute_ms < ?) WHERE first IS NOT NULL",
      INT64_MAX, WallTime(std::chrono::floor<std::chrono::minutes>(received.begin)), received.end);
  if (!bounds.fetch_row()) {
    end_cursor = database.query_integer<InboxCursor>(
        "SELECT coalesce((SELECT first_cursor FROM inbox_minutes WHERE minute_ms >= ? "
        "ORDER BY minute_ms LIMIT 1), ?)",
        received.end, INT64_MAX);
    return {};
  }
  end_cursor = bounds.get_integer<InboxCursor>(1);
  std::vector<InboxCursor> cursors;
  // The index alone answers this.
  for (Query row = database.start_query("SELECT cursor FROM inbox WHERE source = ? AND cursor >= ? "
                                        "AND cursor < ? ORDER BY cursor",
                                        source, bounds.get_integer<InboxCursor>(0), end_cursor);
       row.fetch_row();) {
    cursors.push_back(row.get_integer<InboxCursor>(0));
  }
  return cursors;
}

/// Returns, in order, the cursors of the messages of `source` whose time may be in `times`.
std::vector<InboxCursor> list_candidate_cursors(const Database& database, NodeId source,
                                                TimeRange times) {
  InboxCursor end_cursor{};
  std::vector<InboxCursor> cursors = list_received_cursors(
      database, source, {times.begin - kMaxSendTimeLead, times.end + kUsualDeliveryLag},
      end_cursor);
  InboxFilter filter{.after = InboxCursor{to_underlying(end_cursor) - 1},
                     .sources = {source},
                     .max_count = kSeriesBatchSize};
  for (bool has_backlog = true; std::exchange(has_backlog, false);) {
    for (const StoredMessage& stored : query_inbox(database, filter)) {
      const WallTime time = get_reading_time(stored);
      has_backlog = has_backlog || time < times.end;
      if (times.contains_time(time)) cursors.push_back(stored.message.cursor);
      filter.advance_past(stored.message.cursor);
    }
  }
  return cursors;
}

/// Finds which candidates are readings of the series.
class SeriesSearch {
 public:
  using Predicate = std::function<bool(StoredMessage&)>;

  SeriesSearch(const Database& database, std::vector<InboxCursor> cursors, Predicate is_match)
      : database_(database),
        cursors_(std::move(cursors)),
        is_match_(std::move(is_match)),
        is_read_(cursors_.size()) {}

  /// Returns, by cursor, all matches, or at least kMinMatchCount with the first and the last.
  std::map<InboxCursor, StoredMessage> find_matches() && {
    const std::size_t count = cursors_.size();
    if (count <= kMaxExhaustiveCount) {
      for (std::size_t index = 0; index < count; ++index) queue_candidate(index);
      read_batch();
      return std::move(matches_);
    }
    // With a step near the golden section, every prefix of this permutation is evenly spread, and
    // follows no period of the readings.
    auto step = static_cast<std::size_t>(static_cast<double>(count) / std::numbers::phi);
    while (std::gcd(step, count) != 1) ++step;
    for (std::size_t index = 0; index < count && matches_.size() < kMinMatchCount; ++index)
      queue_candidate(index * step % count);
    read_batch();
    if (matches_.empty()) return {};
    const std::size_t first = find_index(matches_.begin()->first);
    const std::size_t last = find_index(matches_.rbegin()->first);
    for (std::size_t index = first; index > 0 && !is_read_[index - 1]; --index)
      queue_candidate(index - 1);
    for (std::size_t index = last + 1; index < count && !is_read_[index]; ++index)
      queue_candidate(index);
    read_batch();
    return std::move(matches_);
  }

 private:
  std::size_t find_index(InboxCursor cursor) const {
    return std::ranges::lower_bound(cursors_, cursor) - cursors_.begin();
  }

  void queue_candidate(std::size_t index) {
    is_read_[index] = true;
    batch_.push_back(cursors_[index]);
    if (batch_.size() == kSeriesBatchSize) read_batch();
  }

  void read_batch() {
    for (StoredMessage& stored : load_messages(database_, std::exchange(batch_, {}))) {
      if (is_match_(stored)) matches_.emplace(stored.message.cursor, stored);
    }
  }

  const Database& database_;
  std::vector<InboxCursor> cursors_;
  Predicate is_match_;
  std::vector<bool> is_read_;
  std::vector<InboxCursor> batch_;
  std::map<InboxCursor, StoredMessage> matches_;
};

/// Keeps one of each kMaxSampleCount-th of `samples`, with the first and the last. It prefers the
/// set of values that it has omitted longest, because a sensor may alternate between payloads.
std::vector<SeriesSample> select_even_samples(std::vector<SeriesSample> samples) {
  std::map<std::string, std::size_t> last_ranks;
  const auto get_last_selection = [&](std::size_t index) -> std::size_t& {
    std::string names;
    for (const DecodedValue& value : samples[index].values) (names += value.name) += '\n';
    return last_ranks[names];
  };
  const auto get_start = [&](std::size_t rank) {
    return std::min(rank * (samples.size() - 1) / (kMaxSampleCount - 1), samples.size());
  };
  std::vector<SeriesSample> selected;
  for (std::size_t rank = 0; rank < kMaxSampleCount; ++rank) {
    std::size_t best = get_start(rank);
    for (std::size_t index = best + 1; rank > 0 && index < get_start(rank + 1); ++index) {
      if (get_last_selection(index) < get_last_selection(best)) best = index;
    }
    get_last_selection(best) = rank + 1;
    selected.push_back(std::move(samples[best]));
  }
  return selected;
}

}  // namespace

DeviceSeries sample_series(const Database& database, const SiteIndex& sites, const CodecSet& codecs,
                           const ReadingQuery& query, NodeId device, TimeRange times) {
  const auto is_match = [&](StoredMessage& stored) {
    return times.contains_time(get_reading_time(stored)) &&
           select_reading(database, sites, query, stored);
  };
  std::vector<SeriesSample> samples;
  for (const auto& [cursor, stored] :
       SeriesSearch(database, list_candidate_cursors(database, device, times), is_match)
           .find_matches()) {
    samples.push_back({get_reading_time(stored), codecs.decode_message(stored.message).values});
  }
  std::ranges::stable_sort(samples, {}, &SeriesSample::time);
  if (samples.size() <= kMaxSampleCount) return {std::move(samples)};
  return {select_even_samples(std::move(samples)), /*is_sampled=*/true};
}

}  // namespace fieldmesh::station
