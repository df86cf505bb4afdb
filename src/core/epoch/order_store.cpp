#include "core/epoch/order_store.h"

#include <bitset>
#include <utility>

#include "core/epoch/id_reader.h"
#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

static_assert(kOrderRegion.page_count * kFlashPageBytes / kFlashWordBytes <= UINT16_MAX);

constexpr std::size_t count_pages(std::size_t chunk_count) {
  return (chunk_count + kChunksPerPage - 1) / kChunksPerPage;
}

constexpr std::size_t kMaxOrderPageCount =
    count_pages(OrderLayout(OrderLayout::kMaxWordCount).get_chunk_count());
/// New orders leave these pages free, so that compaction can always copy the orders of one page.
constexpr std::size_t kReservedPageCount = kMaxOrderPageCount + 2;
/// Room for the largest order, and for a single-chunk order that interrupts it.
constexpr std::size_t kSparePageCount = kMaxOrderPageCount + 1;
constexpr std::size_t kTargetFreePageCount = kReservedPageCount + kSparePageCount;
static_assert(kMaxStoredOrderBytes / (kPageCapacityBytes - kMaxChunkRecordBytes) + 2 <=
                  kOrderRegion.page_count - kTargetFreePageCount,
              "compaction must reach its target after copying each order once");

std::uint16_t to_head_word(LogPosition position) {
  return static_cast<std::uint16_t>(position / kFlashWordBytes);
}

}  // namespace

OrderStore::OrderStore(Flash& flash, IdBitmap& indexed_ids)
    : log_(flash, kOrderRegion, kSparePageCount), indexed_ids_(&indexed_ids) {
  load_orders();
}

OrderStore::OrderStore(Flash& flash, LogPosition end) : log_(flash, kOrderRegion, kSparePageCount) {
  load_orders(end);
}

bool OrderStore::has_unindexed_ids() const {
  return std::ranges::any_of(entries_,
                             [](const IndexEntry& entry) { return entry.has_unindexed_ids; });
}

bool OrderStore::contains_id(NodeId id) const {
  if (IdBitmap::can_hold_id(id)) return indexed_ids_->contains_id(id);
  for (std::size_t order_index = 0; order_index < get_order_count(); ++order_index) {
    if (has_unindexed_ids(order_index) && get_order(order_index).contains_id(encode_node_id(id)))
      return true;
  }
  return false;
}

StoredOrder OrderStore::get_order(std::size_t order_index) const {
  return {log_, get_head_position(order_index)};
}

std::optional<std::size_t> OrderStore::find_order(const OrderId& id) const {
  for (std::size_t order_index = get_order_count(); order_index-- > 0;) {
    if (entries_[order_index].id_prefix == id[0] && get_order(order_index).read_order_id() == id) {
      return order_index;
    }
  }
  return std::nullopt;
}

std::size_t OrderStore::count_covered_orders(const StoredOrder& order) const {
  std::size_t covered_count = 0;
  for (std::size_t order_index = 0; order_index < get_order_count(); ++order_index) {
    if (order.covers_order(get_order(order_index))) ++covered_count;
  }
  return covered_count;
}

bool OrderStore::has_capacity_for(const StoredOrder& order) const {
  std::size_t order_count = get_order_count() + 1;
  std::size_t stored_bytes = stored_bytes_ + order.count_stored_bytes();
  const auto is_within_limits = [&] {
    return order_count <= kMaxStoredOrderCount && stored_bytes <= kMaxStoredOrderBytes;
  };
  for (std::size_t order_index = 0; order_index < get_order_count() && !is_within_limits();
       ++order_index) {
    const StoredOrder stored = get_order(order_index);
    if (!order.covers_order(stored)) continue;
    --order_count;
    stored_bytes -= stored.count_stored_bytes();
  }
  return is_within_limits();
}

bool OrderStore::begin_order(std::size_t chunk_count) {
  abandon_order();
  while (log_.get_free_page_count() < kReservedPageCount + count_pages(chunk_count)) {
    if (!step_compaction()) return false;
  }
  relocation_.reset();  // The chunks of an order must be consecutive.
  return true;
}

bool OrderStore::append_chunk(ByteView chunk) {
  const auto head_position = append_order_chunk(log_, new_head_position_, chunk);
  new_head_position_ = head_position ? std::optional(*head_position) : std::nullopt;
  return head_position.has_value();
}

StoredOrder OrderStore::view_new_order(ByteView last_chunk) const {
  return {log_, *new_head_position_, last_chunk};
}

void OrderStore::finish_order(bool has_stored_ids) {
  index_order(*new_head_position_, has_stored_ids);
  new_head_position_.reset();
  unchecked_count_ = get_order_count();
  release_unused_pages();
}

void OrderStore::drop_order(std::size_t order_index) {
  stored_bytes_ -= get_order(order_index).count_stored_bytes();
  entries_.erase(&entries_[order_index]);
  unchecked_count_ = std::min(unchecked_count_, get_order_count());
  relocation_.reset();
}

void OrderStore::drop_corrupt_orders() {
  for (std::size_t order_index = 0; order_index < get_order_count(); ++order_index) {
    if (!get_order(order_index).is_intact()) return load_orders();
  }
}

void OrderStore::check_newest_orders() {
  const std::size_t unchecked_count = std::exchange(unchecked_count_, get_order_count());
  step_check();
  unchecked_count_ = std::min(unchecked_count_, unchecked_count);
}

void OrderStore::step_check() {
  for (std::size_t byte_count = 0; unchecked_count_ > 0 && byte_count < kFlashPageBytes;) {
    const StoredOrder order = get_order(--unchecked_count_);
    if (!order.is_intact()) return load_orders();
    byte_count += order.count_stored_bytes();
  }
}

bool OrderStore::step_maintenance() {
  step_check();
  if (unchecked_count_ > 0) return true;
  if (log_.step_maintenance()) return true;
  if (new_head_position_ || log_.get_free_page_count() >= kTargetFreePageCount) return false;
  return step_compaction();
}

LogPosition OrderStore::get_head_position(std::size_t order_index) const {
  const auto word_offset =
      static_cast<std::uint16_t>(entries_[order_index].head_word - to_head_word(log_.get_begin()));
  return log_.get_begin() + word_offset * kFlashWordBytes;
}

void OrderStore::load_orders(std::optional<LogPosition> end) {
  ++load_count_;
  entries_.clear();
  stored_bytes_ = 0;
  unchecked_count_ = 0;
  relocation_.reset();
  if (indexed_ids_ != nullptr) indexed_ids_->clear();
  bool has_all_orders = true;
  for (auto record = log_.find_record(0); record; record = log_.find_record(record->get_end())) {
    if (end && record->position >= *end) return;
    if (record->type == RecordType::kOrderHead && StoredOrder(log_, record->position).is_intact()) {
      has_all_orders &= index_order(record->position, /*has_stored_ids=*/std::nullopt);
    }
  }
  if (!has_all_orders && indexed_ids_ != nullptr) rebuild_indexed_ids();
  release_unused_pages();
}

bool OrderStore::index_order(LogPosition head_position, std::optional<bool> has_stored_ids) {
  const StoredOrder order(log_, head_position);
  bool has_unindexed_ids = false;
  bool has_known_id = false;
  visit_order_ids(order, [&](NodeId id) {
    if (indexed_ids_ == nullptr || !IdBitmap::can_hold_id(id)) {
      has_unindexed_ids = true;
    } else if (!indexed_ids_->insert_id(id)) {
      has_known_id = true;
    }
  });
  const OrderKind kind = order.get_header().kind;
  const bool is_loading = !has_stored_ids;
  for (std::size_t order_index = get_order_count(); order_index-- > 0;) {
    const IndexEntry entry = entries_[order_index];
    const bool may_share_ids =
        has_stored_ids.value_or(has_known_id || (has_unindexed_ids && entry.has_unindexed_ids));
    const OrderKind stored_kind = get_order_kind(order_index);
    if ((entry.has_ids && !may_share_ids) ||
        (stored_kind != OrderKind::kRoot && stored_kind != kind))
      continue;
    const StoredOrder stored = get_order(order_index);
    // A corrupt order may only seem covered. It stays until step_check() reports it.
    if (!order.covers_order(stored) || (!is_loading && !stored.is_intact())) continue;
    stored_bytes_ -= stored.count_stored_bytes();
    entries_.erase(&entries_[order_index]);
  }
  // The index can be full only after corruption, of such an order or of one that had dropped
  // others.
  if (entries_.full()) return false;
  entries_.push_back({to_head_word(head_position), order.read_order_id()[0],
                      order.get_id_count() != 0, has_unindexed_ids,
                      static_cast<std::uint8_t>(to_underlying(kind) & 3U)});
  stored_bytes_ += order.count_stored_bytes();
  return true;
}

void OrderStore::rebuild_indexed_ids() {
  indexed_ids_->clear();
  for (std::size_t order_index = 0; order_index < get_order_count(); ++order_index) {
    visit_order_ids(get_order(order_index), [this](NodeId id) {
      if (IdBitmap::can_hold_id(id)) indexed_ids_->insert_id(id);
    });
  }
}

std::size_t OrderStore::find_first_in_log() const {
  std::size_t first_index = 0;
  for (std::size_t order_index = 1; order_index < get_order_count(); ++order_index) {
    if (get_head_position(order_index) < get_head_position(first_index)) first_index = order_index;
  }
  return first_index;
}

void OrderStore::release_unused_pages() {
  log_.release_pages_before(entries_.empty() ? new_head_position_.value_or(log_.get_end())
                                             : get_head_position(find_first_in_log()));
}

bool OrderStore::step_compaction() {
  if (relocation_) return copy_next_chunk();

  // Abandoned orders and interrupted copies at the end of the log may occupy the reserved pages.
  const std::size_t free_page_count = log_.get_free_page_count();
  LogPosition used_end = 0;
  for (std::size_t order_index = 0; order_index < get_order_count(); ++order_index) {
    used_end = std::max(used_end, get_order(order_index).get_end());
  }
  release_unused_pages();
  if (!log_.discard_pages_after(used_end)) return false;
  if (log_.get_free_page_count() != free_page_count) return true;
  // Successful copies between failed ones would use up the reserve before the oldest page is free.
  if (const auto position = find_rollback_position()) {
    may_have_failed_copies_ = !log_.discard_pages_after(*position, RecordLog::Disposal::kErase);
    load_orders();
    return !may_have_failed_copies_;
  }
  relocation_ = Relocation{find_first_in_log()};
  return true;
}

LogPosition OrderStore::find_originals_end() const {
  std::bitset<kMaxStoredOrderCount> is_found;
  LogPosition end = 0;
  for (auto record = log_.find_record(0); record; record = log_.find_record(record->get_end())) {
    if (record->type != RecordType::kOrderHead) continue;
    const StoredOrder order(log_, record->position);
    const auto order_index = order.is_intact() ? find_order(order.read_order_id()) : std::nullopt;
    if (!order_index || is_found[*order_index] || !order.covers_order(get_order(*order_index)))
      continue;
    is_found[*order_index] = true;
    end = order.get_end();
  }
  return is_found.count() == get_order_count() ? end : log_.get_end();
}

std::optional<LogPosition> OrderStore::find_rollback_position() const {
  if (!may_have_failed_copies_ || log_.get_free_page_count() >= kReservedPageCount)
    return std::nullopt;
  const std::size_t head_bytes =
      get_order(find_first_in_log()).read_chunk(0).value_or(OrderChunk{}).size();
  const LogPosition head_position = get_append_position(log_.get_end(), head_bytes);
  if (head_position == log_.get_end()) return std::nullopt;
  const LogPosition end = find_originals_end();
  return get_page(head_position) > get_page(end - 1) + 1 ? std::optional(end) : std::nullopt;
}

bool OrderStore::copy_next_chunk() {
  const auto [order_index, chunk_index, copy_position] = *relocation_;
  relocation_.reset();
  const StoredOrder order = get_order(order_index);
  const std::optional<OrderChunk> chunk = order.read_chunk(chunk_index);
  if (!chunk) {
    load_orders();
    return true;
  }
  const auto head_position = append_order_chunk(log_, copy_position, *chunk);
  may_have_failed_copies_ |= !head_position;
  if (!head_position) return false;
  if (chunk_index + 1 < order.get_chunk_count()) {
    relocation_ = Relocation{order_index, chunk_index + 1, *head_position};
  } else {
    entries_[order_index].head_word = to_head_word(*head_position);
    release_unused_pages();
  }
  return true;
}

}  // namespace fieldmesh
