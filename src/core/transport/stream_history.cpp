#include "core/transport/stream_history.h"

#include <algorithm>
#include <tuple>

#include "core/transport/field_codec.h"

namespace fieldmesh {

StreamHistory::StreamHistory(MessageStore& store) : store_(store) {
  const auto record = store.read_ledger_record(LedgerKind::kStreams);
  if (!record) return;
  Reader reader(*record);
  copy_id_ = reader.read_u32();
  copy_begin_ = SequenceNumber{reader.read_u32()};
  for (std::size_t count = reader.read_u8(); count > 0; --count)
    streams_.push_back_evicting(reader.read_u32());
  while (reader.get_remaining_size() > 0 && reader.is_valid()) {
    origins_.push_back_evicting({SequenceNumber{reader.read_u32()},
                                 SequenceNumber{reader.read_u32()}, read_pump_time(reader)});
  }
}

void StreamHistory::record_stream(StreamId stream) {
  if (contains_stream(stream)) return;
  streams_.push_back_evicting(static_cast<std::uint32_t>(stream));
  save_record();
}

bool StreamHistory::contains_stream(StreamId stream) const {
  return std::ranges::find(streams_, static_cast<std::uint32_t>(stream)) != streams_.end();
}

void StreamHistory::record_origin(SequenceNumber begin, SequenceNumber end, PumpTime origin) {
  const SequenceNumber oldest = store_.get_outbox_range().oldest;
  while (!origins_.empty() && origins_[0].end <= oldest) origins_.erase(origins_.begin());
  erase_origin(begin);
  origins_.push_back_evicting({begin, end, origin});
  save_record();
}

void StreamHistory::erase_origin(SequenceNumber begin) {
  BootOrigin* entry = std::ranges::find(origins_, begin, &BootOrigin::begin);
  if (entry != origins_.end()) origins_.erase(entry);
}

PumpTime StreamHistory::find_origin(SequenceNumber sequence) const {
  for (const auto& [begin, end, origin] : origins_) {
    if (sequence >= begin && sequence < end) return origin;
  }
  return {};
}

void StreamHistory::record_copy(std::uint32_t copy_id, SequenceNumber begin) {
  if (copy_id == copy_id_) return;
  copy_id_ = copy_id;
  copy_begin_ = begin;
  save_record();
}

void StreamHistory::save_record() {
  LedgerRecord record;
  Writer writer(record);
  writer.write_u32(copy_id_).write_u32(to_underlying(copy_begin_));
  writer.write_u8(static_cast<std::uint8_t>(streams_.size()));
  for (const std::uint32_t stream_bits : streams_) writer.write_u32(stream_bits);
  for (const auto& [begin, end, origin] : origins_) {
    writer.write_u32(to_underlying(begin))
        .write_u32(to_underlying(end))
        .write_bytes(encode_pump_time(origin));
  }
  std::ignore = store_.save_ledger_record(LedgerKind::kStreams, record);
}

}  // namespace fieldmesh
