// The decoded values of the stored readings: the latest of each controller, and one site's series.
#pragma once

#include "station/codec_set.h"
#include "station/reading_query.h"

namespace fieldmesh::station {

/// Returns the last ordered reading of each controller whose device is not replaced, ordered by id.
/// Like a series, it omits the copies that this pump has taken as a standby.
Json query_latest_readings(const Database& database, const SiteIndex& sites,
                           const CodecSet& codecs);

/// `parameters` are `site`, and optionally `from` and `to`.
Json query_series(const Database& database, const SiteIndex& sites, const CodecSet& codecs,
                  const QueryParameters& parameters, WallTime now);

}  // namespace fieldmesh::station
