#include "core/epoch/lost_id_tracker.h"

#include "core/epoch/id_reader.h"

// The difference of a bucket is the XOR of its awaited sum and its present one. It covers the ids
// that are lost, and those that are newer than the awaited sum.

namespace fieldmesh {
namespace {

/// Only this many of the newest ids may count as newer than a sum: 32 in a wide bucket. The hashes
/// of twice as many would span every difference, and so hide every loss.
constexpr std::size_t kMaxSpannedIdCount = 8192;

/// Identifying a lost id takes up to 2 to the power of this many hash inversions.
constexpr std::size_t kMaxNewerIdCount = 8;

/// Bounds the ids that one update scans for buckets that stay ambiguous. The remaining buckets then
/// stay ambiguous without a scan.
constexpr std::size_t kMaxWastedScanIdCount = 4 * kMaxSpannedIdCount;

}  // namespace

void LostIdTracker::add_stored_id(NodeId id) {
  static_assert(WideIdChecksum::kBucketCount % IdChecksum::kBucketCount == 0);
  ++id_count_;
  const std::uint64_t hash = mix_bits(to_underlying(id));
  const std::size_t bucket = WideIdChecksum::get_bucket_of_hash(hash);
  wide_checksum_.sums[bucket] ^= hash;
  checksum_.sums[bucket % IdChecksum::kBucketCount] ^= hash;
}

void LostIdTracker::clear_stored_ids() {
  id_count_ = 0;
  checksum_ = {};
  wide_checksum_ = {};
}

WideIdChecksum LostIdTracker::compute_wide_checksum() const {
  WideIdChecksum checksum = awaited_wide_checksum_;
  for (std::size_t bucket = 0; bucket < WideIdChecksum::kBucketCount; ++bucket) {
    std::uint64_t& sum = checksum.sums[bucket];
    if (!is_ambiguous_sum(sum)) sum ^= wide_checksum_.sums[bucket];
  }
  return checksum;
}

void LostIdTracker::await_wide_checksum(const WideIdChecksum& checksum) {
  awaited_wide_checksum_ = checksum;
  has_awaited_ids_ = true;
}

bool LostIdTracker::has_wide_sums_of_lost_ids() const {
  IdChecksum uncovered = awaited_checksum_;
  for (std::size_t bucket = 0; bucket < WideIdChecksum::kBucketCount; ++bucket) {
    if (awaited_wide_checksum_.sums[bucket] != 0)
      uncovered.sums[bucket % IdChecksum::kBucketCount] = 0;
  }
  return uncovered.sums == IdChecksum{}.sums;
}

bool LostIdTracker::has_ambiguous_buckets() const {
  return has_awaited_ids_ && std::ranges::any_of(awaited_wide_checksum_.sums, is_ambiguous_sum);
}

/// Calls `visit` with the ids in `bucket`, newest order first, until it returns false.
template <typename Checksum, typename Visitor>
void LostIdTracker::visit_newest_ids(std::size_t bucket, std::size_t skipped_order_count,
                                     Visitor visit) const {
  // Orders may repeat ids, so a state within the limit can list more.
  std::size_t remaining_count = id_count_ <= kMaxSpannedIdCount ? SIZE_MAX : kMaxSpannedIdCount;
  for (std::size_t age = skipped_order_count; age < store_.get_order_count(); ++age) {
    const StoredOrder order = store_.get_order(store_.get_order_count() - 1 - age);
    for (IdReader reader(order); reader.has_id(); reader.skip_id()) {
      const NodeId id = decode_id(reader.peek_id());
      if ((Checksum::get_bucket(id) == bucket && !visit(id)) || --remaining_count == 0) return;
    }
  }
}

template <typename Checksum>
IdSpan LostIdTracker::span_newest_ids(std::size_t bucket, std::size_t skipped_order_count) const {
  IdSpan span;
  std::size_t rank = 0;
  visit_newest_ids<Checksum>(bucket, skipped_order_count, [&](NodeId id) {
    if (span.add_id(id)) ++rank;
    return rank < IdSpan::kMaxRank;
  });
  return span;
}

bool LostIdTracker::has_only_newer_ids(std::size_t bucket, std::uint64_t difference) const {
  // The newest order may be the lost one, whose ids then displace the newer ones.
  return span_newest_ids<WideIdChecksum>(bucket).contains_sum(difference) ||
         (id_count_ > kMaxSpannedIdCount &&
          span_newest_ids<WideIdChecksum>(bucket, 1).contains_sum(difference));
}

/// Returns the only id that `bucket` has lost. Returns kNoNode if it has lost several, or if more
/// than kMaxNewerIdCount of its ids are newer than the awaited sum.
NodeId LostIdTracker::find_lost_id(std::size_t bucket, std::uint64_t difference) const {
  IdSpan span;
  StaticVector<std::uint64_t, kMaxNewerIdCount> newest_hashes;
  visit_newest_ids<WideIdChecksum>(bucket, 0, [&](NodeId id) {
    if (span.add_id(id)) newest_hashes.push_back(mix_bits(to_underlying(id)));
    return !newest_hashes.full();
  });
  // A Gray code enumerates the subsets of the newest ids.
  for (unsigned step = 1;; ++step) {
    const NodeId id = WideIdChecksum::decode_sum(difference);
    if (is_absent_id(bucket, id)) return id;
    if (step == 1U << newest_hashes.size()) return kNoNode;
    difference ^= newest_hashes[std::countr_zero(step)];
  }
}

bool LostIdTracker::is_absent_id(std::size_t bucket, NodeId id) const {
  return id != kNoNode && WideIdChecksum::get_bucket(id) == bucket && !store_.contains_id(id);
}

bool LostIdTracker::is_lost_id(NodeId id) const {
  if (!is_in_awaited_bucket(id)) return false;
  const std::uint64_t sum = awaited_wide_checksum_.get_sum(id);
  if (!is_ambiguous_sum(sum)) return id == WideIdChecksum::decode_sum(sum);
  // Each frame would cause two long scans, and the node only exchanges orders with `id` anyway.
  if (id_count_ > kMaxSpannedIdCount) return false;
  const std::size_t bucket = WideIdChecksum::get_bucket(id);
  const std::uint64_t difference = sum ^ wide_checksum_.sums[bucket];
  // If `id` is one of two lost ids, removing it from the difference identifies the other.
  if (find_lost_id(bucket, difference ^ mix_bits(to_underlying(id))) != kNoNode) return true;
  IdSpan span = span_newest_ids<WideIdChecksum>(bucket);
  if (span.contains_sum(difference)) return false;  // update_sums() has not scanned the bucket.
  span.add_id(id);
  return span.contains_sum(difference);
}

void LostIdTracker::update_sums() {
  if (has_awaited_ids_) update_wide_sums();
  for (std::size_t bucket = 0; bucket < IdChecksum::kBucketCount; ++bucket) {
    std::uint64_t& sum = awaited_checksum_.sums[bucket];
    if (sum != 0 && span_newest_ids<IdChecksum>(bucket).contains_sum(sum ^ checksum_.sums[bucket]))
      sum = 0;
  }
}

void LostIdTracker::update_wide_sums() {
  has_awaited_ids_ = false;
  std::size_t wasted_id_count = 0;
  for (std::size_t bucket = 0; bucket < WideIdChecksum::kBucketCount; ++bucket) {
    std::uint64_t& sum = awaited_wide_checksum_.sums[bucket];
    const std::uint64_t difference = sum ^ wide_checksum_.sums[bucket];
    if (sum == 0 || difference == 0) {
      sum = 0;
      continue;
    }
    const NodeId different_id = WideIdChecksum::decode_sum(difference);
    if (const NodeId id = WideIdChecksum::decode_sum(sum); id != kNoNode) {
      if (store_.contains_id(id)) sum = 0;
    } else if (different_id != kNoNode && WideIdChecksum::get_bucket(different_id) == bucket) {
      sum = store_.contains_id(different_id) ? 0 : difference;
    } else if (wasted_id_count < kMaxWastedScanIdCount) {
      if (has_only_newer_ids(bucket, difference)) {
        sum = 0;
      } else if (const NodeId lost_id = find_lost_id(bucket, difference); lost_id != kNoNode) {
        sum = mix_bits(to_underlying(lost_id));
      } else {
        wasted_id_count += id_count_;
      }
    }
    has_awaited_ids_ |= sum != 0;
  }
}

}  // namespace fieldmesh
