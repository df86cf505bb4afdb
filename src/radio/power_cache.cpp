#include "radio/power_cache.h"

#include <bit>
#include <cmath>
#include <numbers>

#include "host/parallel.h"

namespace fieldmesh::radio {
namespace {

constexpr float kDbPerNaturalLog = 10 / std::numbers::ln10_v<float>;
/// One entry for each receiver, within these bounds. More would miss the cache.
constexpr std::size_t kMinEntryCount = 512;
constexpr std::size_t kMaxEntryCount = 8192;

}  // namespace

float to_power(float snr_db) { return std::exp(snr_db / kDbPerNaturalLog); }

float to_snr_db(float power) { return kDbPerNaturalLog * std::log(power); }

PowerCache::PowerCache(const LinkTable& table)
    : table_(table),
      filters_(table.get_node_count()),
      entries_(
          std::bit_ceil(std::clamp(table.get_receiver_count(), kMinEntryCount, kMaxEntryCount))) {
  run_in_parallel(table.get_receiver_count(),
                  [this](NodeIndex receiver) { rebuild_filter(receiver); });
}

void PowerCache::handle_move(NodeIndex node) {
  std::ranges::fill(entries_, Entry{});
  rebuild_filter(node);
  for (const NodeIndex receiver : table_.find_candidates(node, kInterferenceSnrDb)) {
    filters_[receiver].add_sender(node);
  }
}

void PowerCache::rebuild_filter(NodeIndex receiver) {
  filters_[receiver] = {};
  for (const NodeIndex sender : table_.find_candidates(receiver, kInterferenceSnrDb)) {
    if (compute_power(sender, receiver) > 0) filters_[receiver].add_sender(sender);
  }
}

float PowerCache::find_or_compute(NodeIndex sender, NodeIndex receiver) {
  constexpr NodeIndex kHashMultiplier = 0x9E3779B9;
  Entry& entry = entries_[(sender * kHashMultiplier + receiver) & (entries_.size() - 1)];
  if (entry.sender != sender || entry.receiver != receiver) {
    entry = {sender, receiver, compute_power(sender, receiver)};
  }
  return entry.power;
}

float PowerCache::compute_power(NodeIndex sender, NodeIndex receiver) const {
  const float snr_db = table_.get_snr_db(sender, receiver);
  return snr_db < kInterferenceSnrDb ? 0 : to_power(snr_db);
}

}  // namespace fieldmesh::radio
