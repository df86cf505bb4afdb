#include "core/transport/series_history.h"

#include <algorithm>
#include <tuple>

#include "core/transport/field_codec.h"

namespace fieldmesh {
namespace {

/// The record begins with these unused bytes.
using HistoryHeader = Bytes<8>;
/// In the count of series. Without it, the record is of version 0.3.0: a series has no end, and
/// an origin has its end in 4 bytes, in place of its length in 2.
constexpr std::uint8_t kSeriesEndFlag = 0x80;
constexpr std::size_t kEndedSeriesBytes = 8;
constexpr std::size_t kBootOriginBytes = 11;

}  // namespace

SeriesHistory::SeriesHistory(MessageStore& store, const HolderLedger& ledger)
    : store_(store), ledger_(ledger) {
  const auto record = store.read_ledger_record(LedgerKind::kSeries);
  if (!record) return;
  Reader reader(*record);
  reader.read_array<HistoryHeader>();
  const std::uint8_t count_byte = reader.read_u8();
  const bool has_ends = (count_byte & kSeriesEndFlag) != 0;
  for (std::size_t count = count_byte % kSeriesEndFlag; count > 0; --count)
    series_.push_back_evicting(
        {reader.read_u32(), SequenceNumber{has_ends ? reader.read_u32() : 0}});
  while (reader.get_remaining_size() > 0) {
    const SequenceNumber begin{reader.read_u32()};
    const SequenceNumber end =
        has_ends ? begin + reader.read_u16() : SequenceNumber{reader.read_u32()};
    origins_.push_back_evicting({begin, end, read_pump_time(reader)});
  }
}

void SeriesHistory::record_series(MessageId last_id) {
  if (contains_series(last_id.stream)) return;
  if (series_.full()) evict_series();
  series_.push_back({get_series_tag(last_id.stream), last_id.sequence + 1});
  save_record();
}

void SeriesHistory::evict_series() {
  EndedSeries* series = series_.begin();
  // A pump's last message is just before the end of its interval, or was in flight just after it.
  for (SequenceNumber begin{};
       series != series_.end() && ledger_.has_holder_ending_in(begin, series->end); ++series) {
    begin = series->end;
  }
  series_.erase(series == series_.end() ? series_.begin() : series);
}

bool SeriesHistory::contains_series(StreamId stream) const {
  // Version 0.3.0 has stored the low bits of its streams, which are random too.
  return std::ranges::any_of(series_, [stream](const EndedSeries& series) {
    return series.tag == get_series_tag(stream) || series.tag == static_cast<std::uint32_t>(stream);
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
  const std::size_t free_bytes =
      record.capacity() - record.size() - 1 - origins_.size() * kBootOriginBytes;
  while (series_.size() * kEndedSeriesBytes > free_bytes) evict_series();
  record.push_back(static_cast<std::uint8_t>(series_.size() | kSeriesEndFlag));
  for (const auto& [tag, end] : series_)
    Writer(record).write_u32(tag).write_u32(to_underlying(end));
  for (const BootOrigin& entry : origins_) {
    Writer(record)
        .write_u32(to_underlying(entry.begin))
        .write_u16(
            static_cast<std::uint16_t>(std::min<std::size_t>(entry.end - entry.begin, UINT16_MAX)))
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
