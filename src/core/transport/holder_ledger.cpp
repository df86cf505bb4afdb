#include "core/transport/holder_ledger.h"

#include <utility>

namespace fieldmesh {
namespace {

/// An entry is a pump index with kStandbyHolderFlag, the pump's id at its first use, and a distance
/// in LEB128.
using EncodedEntry = ByteBuffer<1 + 3 + 5>;
using PumpIds = StaticVector<NodeId, LedgerRecord::capacity() / 5>;

/// The record begins with these unused bytes.
using LedgerHeader = Bytes<5>;
constexpr std::uint8_t kStandbyHolderFlag = 0x80;
constexpr unsigned kDigitBitCount = 7;
constexpr std::uint32_t kContinuationFlag = 1U << kDigitBitCount;

void write_distance(std::uint32_t distance, EncodedEntry& bytes) {
  for (; distance >= kContinuationFlag; distance >>= kDigitBitCount)
    bytes.push_back(static_cast<std::uint8_t>(distance | kContinuationFlag));
  bytes.push_back(static_cast<std::uint8_t>(distance));
}

std::uint32_t read_distance(Reader& reader) {
  std::uint32_t distance = 0;
  for (unsigned shift = 0; shift < 32; shift += kDigitBitCount) {
    const std::uint32_t digit = reader.read_u8();
    distance |= digit % kContinuationFlag << shift;
    if (digit < kContinuationFlag) break;
  }
  return distance;
}

template <typename Entries>
Entries parse_entries(ByteView record) {
  Reader reader(record.subspan(std::min(record.size(), sizeof(LedgerHeader))));
  Entries entries;
  PumpIds pump_ids;
  SequenceNumber begin{};
  while (reader.get_remaining_size() > 0 && !entries.full()) {
    const std::uint8_t index_byte = reader.read_u8();
    const std::size_t index = index_byte % kStandbyHolderFlag;
    if (index == pump_ids.size() && !pump_ids.full()) pump_ids.push_back(reader.read_node_id());
    const SequenceNumber next_begin = begin + read_distance(reader);
    if (index >= pump_ids.size() || next_begin < begin || !reader.is_valid()) break;
    begin = next_begin;
    entries.push_back({begin, Holder(pump_ids[index], index_byte >= kStandbyHolderFlag)});
  }
  return entries;
}

template <typename Entries>
HolderLedger::Interval search_entries(const Entries& entries, SequenceNumber sequence) {
  const auto* next = std::ranges::upper_bound(entries, sequence, {}, &Entries::value_type::begin);
  const Holder holder = next == entries.begin() ? Holder{} : (next - 1)->holder;
  return {holder.get_pump_id(), next == entries.end() ? kNoEnd : next->begin, holder.is_standby()};
}

}  // namespace

HolderLedger::HolderLedger(MessageStore& store, const RevocationLog& revocations,
                           NodeId provisioned_pump_id)
    : store_(store), revocations_(revocations) {
  const auto record = store.read_ledger_record(LedgerKind::kHolders);
  if (record) entries_ = parse_entries<decltype(entries_)>(*record);
  for (auto spilled = store.read_spilled_ledger(SpilledLedger::kNewest); spilled;
       spilled = store.read_spilled_ledger(spilled->previous_position)) {
    add_spilled_pumps(parse_entries<SpilledEntries>(spilled->record));
  }
  has_changes_ = !record;  // An empty record shows later boots that no pump has answered yet.
  const SequenceNumber first_queued = store.get_outbox_range().first_queued;
  const std::optional<SequenceNumber> last_begin =
      empty() ? std::nullopt : std::optional((entries_.end() - 1)->begin);
  const PumpHistory& history = store.get_pump_history();
  for (const PumpInterval* interval = history.begin(); interval != history.end(); ++interval) {
    const SequenceNumber end = interval + 1 == history.end() ? kNoEnd : (interval + 1)->begin;
    // A stored ledger gives a revoked pump's messages to its successor.
    if (interval->begin > last_begin && interval->begin < std::min(end, first_queued) &&
        (!last_begin || !revocations.is_revoked(interval->pump_id))) {
      assign_range(interval->begin, end, Holder(interval->pump_id));
    }
  }
  // The log has recorded no pump, and the identity may be a new one, so its holder is unknown.
  if (!record && history.empty() && first_queued > SequenceNumber{})
    assign_range(first_queued, kNoEnd, Holder(provisioned_pump_id));
}

HolderLedger::Interval HolderLedger::find_interval(SequenceNumber sequence) const {
  Interval interval = search_entries(entries_, sequence);
  if (interval.pump_id != kNoNode || spilled_pump_ids_.empty()) return interval;
  // A dropped entry may have replaced a spilled one for an evicted message.
  const SequenceNumber oldest = store_.get_outbox_range().oldest;
  if (sequence < oldest) return {kNoNode, std::min(interval.end, oldest)};
  for (std::uint64_t position = SpilledLedger::kNewest; interval.pump_id == kNoNode;) {
    const auto spilled = store_.read_spilled_ledger(position);
    if (!spilled) break;
    position = spilled->previous_position;
    const auto [pump_id, end, is_standby] =
        search_entries(parse_entries<SpilledEntries>(spilled->record), sequence);
    interval = {pump_id, std::min(interval.end, end), is_standby};
  }
  return interval;
}

SequenceNumber HolderLedger::find_failover_begin() const {
  const Entry* entry = entries_.end();
  while (entry != entries_.begin() && (entry - 1)->holder.is_standby()) --entry;
  return entry == entries_.end() ? kNoEnd : entry->begin;
}

bool HolderLedger::has_holder_ending_in(SequenceNumber low, SequenceNumber high) const {
  for (std::size_t index = 1; index < entries_.size(); ++index) {
    const SequenceNumber end = entries_[index].begin;
    const auto later_entries = std::span(entries_).subspan(index);
    if (end >= low && end <= high &&
        std::ranges::count(later_entries, entries_[index - 1].holder, &Entry::holder) == 0) {
      return true;
    }
  }
  return false;
}

NodeId HolderLedger::find_next_holder(NodeId previous_id) const {
  NodeId next_id = kNoNode;
  const auto consider_id = [&](NodeId id) {
    if (id > previous_id && (next_id == kNoNode || id < next_id)) next_id = id;
  };
  for (const NodeId pump_id : spilled_pump_ids_) consider_id(pump_id);
  for (const Entry& entry : entries_) consider_id(entry.get_pump_id());
  return next_id;
}

void HolderLedger::assign_range(SequenceNumber begin, SequenceNumber end, Holder holder) {
  const Interval current = find_interval(begin);
  if (begin >= end || (current.get_holder() == holder && current.end >= end)) return;
  while (entries_.size() + 2 > entries_.capacity()) evict_oldest_entries();
  const Holder next_holder = search_entries(entries_, end).get_holder();
  for (Entry* entry = entries_.begin(); entry != entries_.end();) {
    entry = entry->begin >= begin && entry->begin <= end ? entries_.erase(entry) : entry + 1;
  }
  if (search_entries(entries_, begin).get_holder() != holder) insert_entry({begin, holder});
  if (end != kNoEnd && next_holder != holder) insert_entry({end, next_holder});
  has_changes_ = true;
}

bool HolderLedger::save_changes() {
  while (has_changes_) {
    if (const auto record = encode_record(entries_)) {
      has_changes_ = !store_.save_ledger_record(LedgerKind::kHolders, *record);
      break;
    }
    evict_oldest_entries();
  }
  return !has_changes_;
}

void HolderLedger::evict_oldest_entries() {
  static_assert(sizeof(LedgerHeader) + SpilledEntries::capacity() * EncodedEntry::capacity() <=
                kMaxSpilledLedgerBytes);
  std::size_t count = 1;
  if (entries_[0].holder != Holder{} && entries_[1].begin > store_.get_outbox_range().oldest) {
    SpilledEntries spilled{std::span(entries_).first(SpilledEntries::capacity())};
    spilled[spilled.size() - 1].holder = {};
    // A full outbox gains space only by completions, which wait for this ledger. So a failure drops
    // the entry.
    if (const auto record = encode_record(spilled);
        record && store_.append_spilled_ledger(*record)) {
      add_spilled_pumps(spilled);
      count = spilled.size() - 1;
    }
  }
  for (; count > 0; --count) entries_.erase(entries_.begin());
}

void HolderLedger::add_spilled_pumps(const SpilledEntries& entries) {
  for (const Entry& entry : entries) {
    const NodeId pump_id = entry.get_pump_id();
    if (pump_id == kNoNode || std::ranges::count(spilled_pump_ids_, pump_id) > 0) continue;
    const auto is_revoked = [this](NodeId id) { return revocations_.is_revoked(id); };
    if (!spilled_pump_ids_.full()) {
      spilled_pump_ids_.push_back(pump_id);
    } else if (NodeId* const revoked_id = std::ranges::find_if(spilled_pump_ids_, is_revoked);
               revoked_id != spilled_pump_ids_.end()) {
      *revoked_id = pump_id;
    }
  }
}

std::optional<LedgerRecord> HolderLedger::encode_record(std::span<const Entry> entries) const {
  LedgerRecord record(LedgerHeader{});
  Writer writer(record);
  PumpIds pump_ids;
  SequenceNumber previous_begin{};
  for (const auto& [begin, holder] : entries) {
    const NodeId pump_id = holder.get_pump_id();
    const NodeId* known_id = std::ranges::find(pump_ids, pump_id);
    EncodedEntry bytes;
    bytes.push_back(static_cast<std::uint8_t>(known_id - pump_ids.begin() +
                                              (holder.is_standby() ? kStandbyHolderFlag : 0)));
    if (known_id == pump_ids.end()) Writer(bytes).write_node_id(pump_ids.push_back(pump_id));
    write_distance(static_cast<std::uint32_t>(begin - std::exchange(previous_begin, begin)), bytes);
    if (bytes.size() > writer.get_remaining_size()) return std::nullopt;
    writer.write_bytes(bytes);
  }
  return record;
}

void HolderLedger::insert_entry(Entry entry) {
  entries_.push_back(entry);
  Entry* last = entries_.end() - 1;
  std::rotate(std::ranges::upper_bound(entries_.begin(), last, entry.begin, {}, &Entry::begin),
              last, entries_.end());
}

}  // namespace fieldmesh
