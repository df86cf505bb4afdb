#include "core/routing/source_table.h"

namespace fieldmesh {
namespace {

/// A neighbour that has missed the retractions keeps an unused advert for two expiry intervals.
constexpr std::uint32_t kMaxSourceAge = 3;

}  // namespace

RouteSource* SourceTable::find_source(NodeId pump_id) {
  RouteSource* source = std::ranges::find_if(
      sources_, [pump_id](const RouteSource& entry) { return entry.get_pump_id() == pump_id; });
  return source == sources_.end() ? nullptr : source;
}

RouteSource* SourceTable::add_source(NodeId pump_id, Distance distance) {
  if (sources_.full()) {
    RouteSource* search = std::ranges::find(sources_, Distance{}, &RouteSource::distance);
    if (search == sources_.end() && distance == Distance{}) return nullptr;
    sources_.erase(search != sources_.end() ? search : sources_.begin());
  }
  RouteSource& source = sources_.push_back({});
  source.pump_id = to_underlying(pump_id) & 0xFFFFFFU;
  source.distance = distance;
  return &source;
}

void SourceTable::expire_sources(Instant now) {
  for (RouteSource* source = sources_.begin(); source != sources_.end();) {
    if (source->age < kMaxSourceAge) {
      ++source->age;
      ++source;
    } else {
      source = source->has_demand(now) ? source + 1 : sources_.erase(source);
    }
  }
}

}  // namespace fieldmesh
