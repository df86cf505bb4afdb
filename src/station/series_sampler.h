// Selects the readings of a chart.
#pragma once

#include "station/codec_set.h"
#include "station/reading_query.h"

namespace fieldmesh::station {

/// About one for each pixel of a chart.
inline constexpr std::size_t kMaxSampleCount = 1000;

struct SeriesSample {
  /// The send time, or else the receive time.
  WallTime time;
  std::vector<DecodedValue> values;
};

struct DeviceSeries {
  /// By time.
  std::vector<SeriesSample> samples;
  /// The period has more readings than `samples`.
  bool is_sampled = false;
};

/// Returns the readings of `device` that `query` selects and whose time is in `times`, or
/// kMaxSampleCount evenly spaced ones of them. For a long period it reads only a few thousand,
/// because a pump's controllers interleave, so that each is on another page of the database.
DeviceSeries sample_series(const Database& database, const SiteIndex& sites, const CodecSet& codecs,
                           const ReadingQuery& query, NodeId device, TimeRange times);

}  // namespace fieldmesh::station
