#include "core/transport/series_history.h"

#include <algorithm>
#include <tuple>

#include "core/transport/field_codec.h"

namespace fieldmesh {
namespace {

/// The record begins with these unused bytes.
using HistoryHeader = Bytes<8>;

}  // namespace

SeriesHistory::SeriesHistory(MessageStore& store) : store_(store) {
  const auto record = store.read_ledger_record(LedgerKind::kSeries);
  if (!record) return;
  Reader reader(*record);
  reader.read_array<HistoryHeader>();
  for (std::size_t count = reader.read_u8(); count > 0; --count)
    series_tags_.push_back_evicting(reader.read_u32());
  while (reader.get_remaining_size() > 0) {
    origins_.push_back_evicting({SequenceNumber{reader.read_u32()},
                                 SequenceNumber{reader.read_u32()}, read_pump_time(reader)});
  }
}

void SeriesHistory::record_series(StreamId stream) {
  if (contains_series(stream)) return;
  series_tags_.push_back_evicting(get_series_tag(stream));
  save_record();
}

bool SeriesHistory::contains_series(StreamId stream) const {
  // Version 0.3.0 has stored the low bits of its streams, which are random too.
  return std::ranges::any_of(series_tags_, [stream](std::uint32_t tag) {
    return tag == get_series_tag(stream) || tag == static_cast<std::uint32_t>(stream);
  });
}

void SeriesHistory::record_origin(SequenceNumber begin, SequenceNumber end, PumpTime origin) {
  const SequenceNumber oldest = store_.get_outbox_range().oldest;
  while (!origins_.empty() && origins_[0].end <= oldest) origins_.erase(origins_.begin());
  erase_origin(begin);
  origins_.push_back_evicting({begin, end, origin});
  save_record();
}

void SeriesHistory::save_record() {
  LedgerRecord record(HistoryHeader{});
  record.push_back(static_cast<std::uint8_t>(series_tags_.size()));
  for (const std::uint32_t tag : series_tags_) Writer(record).write_u32(tag);
  for (const BootOrigin& entry : origins_) {
    Writer(record)
        .write_u32(to_underlying(entry.begin))
        .write_u32(to_underlying(entry.end))
        .write_bytes(encode_pump_time(entry.origin));
  }
  std::ignore = store_.save_ledger_record(LedgerKind::kSeries, record);
}

void SeriesHistory::erase_origin(SequenceNumber begin) {
  BootOrigin* entry = std::ranges::find(origins_, begin, &BootOrigin::begin);
  if (entry != origins_.end()) origins_.erase(entry);
}

PumpTime SeriesHistory::find_origin(SequenceNumber sequence) const {
  for (const auto& [begin, end, origin] : origins_) {
    if (sequence >= begin && sequence < end) return origin;
  }
  return {};
}

}  // namespace fieldmesh
