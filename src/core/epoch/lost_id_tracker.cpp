#include "core/epoch/lost_id_tracker.h"

#include <utility>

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

/// The sums of this many orders span another with probability 2^-32.
constexpr std::size_t kMaxSpannedOrderCount = 32;

/// Not inlined, so that the span is on the stack only during this call.
[[gnu::noinline]] bool is_sum_spanned(std::uint64_t sum, std::span<const std::uint64_t> sums) {
  IdSpan span;
  for (const std::uint64_t entry : sums) span.add_sum(entry);
  return span.contains_sum(sum);
}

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
  if (id_count_ > kMaxSpannedIdCount && has_ambiguous_buckets() && add_newer_orders())
    update_wide_sums();
  for (std::size_t bucket = 0; bucket < IdChecksum::kBucketCount; ++bucket) {
    std::uint64_t& sum = awaited_checksum_.sums[bucket];
    if (sum != 0 && span_newest_ids<IdChecksum>(bucket).contains_sum(sum ^ checksum_.sums[bucket]))
      sum = 0;
  }
}

[[gnu::noinline]] bool LostIdTracker::add_newer_orders() {
  auto& awaited_sums = awaited_wide_checksum_.sums;
  const std::size_t bucket =
      std::ranges::find_if(awaited_sums, is_ambiguous_sum) - awaited_sums.begin();
  const std::uint64_t difference = awaited_sums[bucket] ^ wide_checksum_.sums[bucket];
  const std::size_t count = std::min(store_.get_order_count(), kMaxSpannedOrderCount);
  std::array<std::uint64_t, kMaxSpannedOrderCount> order_sums{};
  // The first pass sums each order, and the second adds those that the difference needs.
  for (const bool is_adding : {false, true}) {
    for (std::size_t age = 0; age < count; ++age) {
      std::uint64_t& order_sum = order_sums[age];
      if (is_adding) {
        const std::uint64_t sum = std::exchange(order_sum, 0);
        if (is_sum_spanned(difference, order_sums)) continue;
        order_sum = sum;
      }
      const StoredOrder order = store_.get_order(store_.get_order_count() - 1 - age);
      for (IdReader reader(order); reader.has_id(); reader.skip_id()) {
        const std::uint64_t hash = mix_bits(to_underlying(decode_id(reader.peek_id())));
        const std::size_t id_bucket = WideIdChecksum::get_bucket_of_hash(hash);
        if (!is_adding && id_bucket == bucket) order_sum ^= hash;
        if (is_adding && is_ambiguous_sum(awaited_sums[id_bucket])) awaited_sums[id_bucket] ^= hash;
      }
    }
    if (!is_sum_spanned(difference, order_sums)) return false;
  }
  return true;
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
