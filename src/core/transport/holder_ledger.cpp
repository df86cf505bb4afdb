#include "core/transport/holder_ledger.h"

#include <utility>

namespace fieldmesh {
namespace {

/// An entry is a pump index, the pump's id at its first use, and a distance in LEB128.
using EncodedEntry = ByteBuffer<1 + 3 + 5>;
using PumpIds = StaticVector<NodeId, LedgerRecord::capacity() / 5>;

/// The record begins with these unused bytes.
using LedgerHeader = Bytes<5>;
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

}  // namespace

HolderLedger::HolderLedger(MessageStore& store, const RevocationLog& revocations,
                           NodeId provisioned_pump_id)
    : store_(store) {
  if (const auto record = store.read_ledger_record(LedgerKind::kHolders)) parse_record(*record);
  const SequenceNumber first_queued = store.get_outbox_range().first_queued;
  const std::optional<SequenceNumber> last_begin =
      empty() ? std::nullopt : std::optional((entries_.end() - 1)->begin);
  const PumpHistory& history = store.get_pump_history();
  for (const PumpInterval* interval = history.begin(); interval != history.end(); ++interval) {
    const SequenceNumber end = interval + 1 == history.end() ? kNoEnd : (interval + 1)->begin;
    // A stored ledger gives a revoked pump's messages to its successor.
    if (interval->begin > last_begin && interval->begin < std::min(end, first_queued) &&
        (!last_begin || !revocations.is_revoked(interval->pump_id))) {
      assign_range(interval->begin, end, interval->pump_id);
    }
  }
  // The log has recorded no pump, and the identity may be a new one, so its holder is unknown.
  if (empty() && history.empty() && first_queued > SequenceNumber{})
    assign_range(first_queued, kNoEnd, provisioned_pump_id);
}

HolderLedger::Interval HolderLedger::find_interval(SequenceNumber sequence) const {
  const Entry* next = std::ranges::upper_bound(entries_, sequence, {}, &Entry::begin);
  return {next == entries_.begin() ? kNoNode : (next - 1)->pump_id,
          next == entries_.end() ? kNoEnd : next->begin};
}

void HolderLedger::assign_range(SequenceNumber begin, SequenceNumber end, NodeId pump_id) {
  const Interval current = find_interval(begin);
  if (begin >= end || (current.pump_id == pump_id && current.end >= end)) return;
  while (entries_.size() + 2 > entries_.capacity()) entries_.erase(entries_.begin());
  const NodeId next_pump_id = find_interval(end).pump_id;
  for (Entry* entry = entries_.begin(); entry != entries_.end();) {
    entry = entry->begin >= begin && entry->begin <= end ? entries_.erase(entry) : entry + 1;
  }
  if (find_interval(begin).pump_id != pump_id) insert_entry({begin, pump_id});
  if (end != kNoEnd && next_pump_id != pump_id) insert_entry({end, next_pump_id});
  has_changes_ = true;
}

bool HolderLedger::save_changes() {
  while (has_changes_) {
    if (const auto record = encode_record()) {
      has_changes_ = !store_.save_ledger_record(LedgerKind::kHolders, *record);
      break;
    }
    entries_.erase(entries_.begin());
  }
  return !has_changes_;
}

void HolderLedger::parse_record(ByteView record) {
  Reader reader(record);
  reader.read_array<LedgerHeader>();
  PumpIds pump_ids;
  SequenceNumber begin{};
  while (reader.get_remaining_size() > 0 && !entries_.full()) {
    const std::size_t index = reader.read_u8();
    if (index == pump_ids.size() && !pump_ids.full()) pump_ids.push_back(reader.read_node_id());
    const SequenceNumber next_begin = begin + read_distance(reader);
    if (index >= pump_ids.size() || next_begin < begin || !reader.is_valid()) break;
    begin = next_begin;
    entries_.push_back({begin, pump_ids[index]});
  }
}

std::optional<LedgerRecord> HolderLedger::encode_record() const {
  LedgerRecord record(LedgerHeader{});
  Writer writer(record);
  PumpIds pump_ids;
  SequenceNumber previous_begin{};
  for (const auto& [begin, pump_id] : entries_) {
    const NodeId* known_id = std::ranges::find(pump_ids, pump_id);
    EncodedEntry bytes;
    bytes.push_back(static_cast<std::uint8_t>(known_id - pump_ids.begin()));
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
