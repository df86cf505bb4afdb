#include "core/transport/holder_ledger.h"

#include <utility>

namespace fieldmesh {
namespace {

/// An entry is a pump index, the pump's id at its first use, and a distance in LEB128.
using EncodedEntry = ByteBuffer<1 + 3 + 5>;
using PumpIds = StaticVector<NodeId, LedgerRecord::capacity() / 5>;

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

HolderLedger::HolderLedger(MessageStore& store, std::uint32_t random_bits,
                           NodeId provisioned_pump_id)
    : store_(store) {
  if (const auto record = store.read_ledger_record(LedgerKind::kHolders)) {
    parse_record(*record);
    return;
  }
  const bool has_messages = store.get_outbox_range().end != SequenceNumber{};
  disk_id_ = make_disk_id(random_bits, has_messages);
  has_changes_ = true;
  if (!has_messages) return;
  if (store.get_pump_history().empty()) assign_range({}, kNoEnd, provisioned_pump_id);
  for (const PumpInterval& interval : store.get_pump_history())
    assign_range(interval.begin, kNoEnd, interval.pump_id);
}

HolderLedger::Interval HolderLedger::find_interval(SequenceNumber sequence) const {
  const Entry* next = std::ranges::upper_bound(entries_, sequence, {}, &Entry::begin);
  return {next == entries_.begin() ? kNoNode : (next - 1)->pump_id,
          next == entries_.end() ? kNoEnd : next->begin};
}

void HolderLedger::require_audits() { has_changes_ |= !std::exchange(needs_audits_, true); }

void HolderLedger::assign_range(SequenceNumber begin, SequenceNumber end, NodeId pump_id) {
  const Interval current = find_interval(begin);
  if (begin >= end || (current.pump_id == pump_id && current.end >= end)) return;
  if (has_holder([pump_id](NodeId holder) { return holder != pump_id; })) require_audits();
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
  disk_id_ = DiskId{reader.read_u32()};
  needs_audits_ = reader.read_u8() != 0;
  PumpIds pump_ids;
  SequenceNumber begin{};
  while (reader.get_remaining_size() > 0) {
    const std::size_t index = reader.read_u8();
    if (index == pump_ids.size() && !pump_ids.full()) pump_ids.push_back(reader.read_node_id());
    const SequenceNumber next_begin = begin + read_distance(reader);
    if (index >= pump_ids.size() || next_begin < begin || !reader.is_valid()) return;
    begin = next_begin;
    entries_.push_back({begin, pump_ids[index]});
  }
}

std::optional<LedgerRecord> HolderLedger::encode_record() const {
  LedgerRecord record;
  Writer writer(record);
  writer.write_u32(to_underlying(disk_id_)).write_u8(needs_audits_);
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
  entries_.push_back_evicting(entry);
  Entry* last = entries_.end() - 1;
  std::rotate(std::ranges::upper_bound(entries_.begin(), last, entry.begin, {}, &Entry::begin),
              last, entries_.end());
}

}  // namespace fieldmesh
