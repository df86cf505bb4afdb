#include "core/transport/boot_origins.h"

#include <algorithm>
#include <tuple>

#include "core/transport/field_codec.h"

namespace fieldmesh {
namespace {

/// The record begins with 8 unused bytes and a count of further unused words.
using OriginsHeader = Bytes<9>;

}  // namespace

BootOrigins::BootOrigins(MessageStore& store) : store_(store) {
  const auto record = store.read_ledger_record(LedgerKind::kOrigins);
  if (!record) return;
  Reader reader(*record);
  reader.read_view(reader.read_array<OriginsHeader>().back() * sizeof(std::uint32_t));
  while (reader.get_remaining_size() > 0) {
    origins_.push_back_evicting({SequenceNumber{reader.read_u32()},
                                 SequenceNumber{reader.read_u32()}, read_pump_time(reader)});
  }
}

void BootOrigins::record_origin(SequenceNumber begin, SequenceNumber end, PumpTime origin) {
  const SequenceNumber oldest = store_.get_outbox_range().oldest;
  while (!origins_.empty() && origins_[0].end <= oldest) origins_.erase(origins_.begin());
  erase_origin(begin);
  origins_.push_back_evicting({begin, end, origin});
  LedgerRecord record(OriginsHeader{});
  for (const BootOrigin& entry : origins_) {
    Writer(record)
        .write_u32(to_underlying(entry.begin))
        .write_u32(to_underlying(entry.end))
        .write_bytes(encode_pump_time(entry.origin));
  }
  std::ignore = store_.save_ledger_record(LedgerKind::kOrigins, record);
}

void BootOrigins::erase_origin(SequenceNumber begin) {
  BootOrigin* entry = std::ranges::find(origins_, begin, &BootOrigin::begin);
  if (entry != origins_.end()) origins_.erase(entry);
}

PumpTime BootOrigins::find_origin(SequenceNumber sequence) const {
  for (const auto& [begin, end, origin] : origins_) {
    if (sequence >= begin && sequence < end) return origin;
  }
  return {};
}

}  // namespace fieldmesh
