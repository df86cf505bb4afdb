// Compares the stored ids with the checksums of an earlier state, to find the buckets that have
// lost an id with a corrupt order. Such a bucket stays awaited until its ids provably return.
#pragma once

#include "core/epoch/id_checksum.h"
#include "core/epoch/order_store.h"

namespace fieldmesh {

class LostIdTracker {
 public:
  explicit LostIdTracker(const OrderStore& store) : store_(store) {}

  /// The caller reports each stored id once.
  void add_stored_id(NodeId id);
  void clear_stored_ids();
  const IdChecksum& get_id_checksum() const { return checksum_; }
  /// Covers the stored and the identified ids, and keeps the sums of the other awaited buckets.
  WideIdChecksum compute_wide_checksum() const;

  /// These replace the awaited sums. Call update_sums() afterwards.
  void await_checksum(const IdChecksum& checksum) { awaited_checksum_ = checksum; }
  void await_wide_checksum(const WideIdChecksum& checksum);
  /// Clears each awaited sum whose ids are stored, and identifies ids that are lost alone.
  void update_sums();

  /// These two concern the checksum of a key's record.
  bool has_awaited_sums() const { return awaited_checksum_.sums != IdChecksum{}.sums; }
  bool has_awaited_sum(NodeId id) const { return awaited_checksum_.get_sum(id) != 0; }
  /// False if that checksum proves a loss that the wide checksum does not cover.
  bool has_wide_sums_of_lost_ids() const;

  /// The following methods concern the wide checksum.
  bool has_awaited_ids() const { return has_awaited_ids_; }
  bool is_in_awaited_bucket(NodeId id) const {
    return has_awaited_ids_ && awaited_wide_checksum_.get_sum(id) != 0;
  }
  /// True if the bucket of `id` may have lost several ids.
  bool is_in_ambiguous_bucket(NodeId id) const {
    return has_awaited_ids_ && is_ambiguous_sum(awaited_wide_checksum_.get_sum(id));
  }
  bool has_ambiguous_buckets() const;
  /// True if the checksum proves that `id` is lost.
  bool is_lost_id(NodeId id) const;
  template <typename Visitor>
  void visit_identified_ids(Visitor visit) const {
    if (!has_awaited_ids_) return;
    for (const std::uint64_t sum : awaited_wide_checksum_.sums) {
      if (const NodeId id = WideIdChecksum::decode_sum(sum); id != kNoNode) visit(id);
    }
  }

 private:
  static bool is_ambiguous_sum(std::uint64_t sum) {
    return sum != 0 && WideIdChecksum::decode_sum(sum) == kNoNode;
  }
  template <typename Checksum, typename Visitor>
  void visit_newest_ids(std::size_t bucket, std::size_t skipped_order_count, Visitor visit) const;
  template <typename Checksum>
  IdSpan span_newest_ids(std::size_t bucket, std::size_t skipped_order_count = 0) const;
  bool has_only_newer_ids(std::size_t bucket, std::uint64_t difference) const;
  NodeId find_lost_id(std::size_t bucket, std::uint64_t difference) const;
  bool is_absent_id(std::size_t bucket, NodeId id) const;
  void update_wide_sums();
  /// Adds the ids of whole orders to the ambiguous sums, and returns true, if those orders account
  /// for the difference of the first such bucket. Stored ids never cancel a lost one.
  bool add_newer_orders();

  const OrderStore& store_;
  // Of the stored ids.
  std::size_t id_count_ = 0;
  IdChecksum checksum_;
  WideIdChecksum wide_checksum_;
  /// Zero in each bucket whose ids are all stored.
  IdChecksum awaited_checksum_;
  /// Also zero in such a bucket. If a bucket's only lost id is identified, the sum covers only it.
  WideIdChecksum awaited_wide_checksum_;
  bool has_awaited_ids_ = false;  // It has a sum that is not zero.
};

}  // namespace fieldmesh
