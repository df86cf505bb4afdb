#include "core/transport/inventory.h"

#include "core/transport/field_codec.h"

namespace fieldmesh {

Payload encode_inventory_page(const InventoryPage& page) {
  Payload bytes;
  Writer writer(bytes);
  writer.write_u16(page.number)
      .write_u32(to_underlying(page.begin))
      .write_u8(pack_flags({page.is_resumed, page.is_last, page.is_secondary,
                            page.has_earlier_session, page.accepts_receipt, page.has_backlog,
                            page.evicted_series_tag.has_value(), page.is_standby}))
      .write_u8(static_cast<std::uint8_t>(page.entries.size()));
  if (page.evicted_series_tag) writer.write_u32(*page.evicted_series_tag);
  for (const InventoryEntry& entry : page.entries) {
    const bool has_stream = entry.stream != kUnknownStream;
    writer
        .write_u8(pack_flags(
            {has_stream, entry.is_queued, entry.is_running_boot, entry.is_open, entry.is_standby}))
        .write_u32(to_underlying(entry.end))
        .write_node_id(entry.holder);
    if (!has_stream) continue;
    writer.write_u64(to_underlying(entry.stream))
        .write_u32(entry.time.uptime.count())
        .write_bytes(encode_pump_time(entry.time.origin));
  }
  return bytes;
}

std::optional<InventoryPage> read_inventory_page(Reader& reader) {
  InventoryPage page{reader.read_u16(), SequenceNumber{reader.read_u32()}};
  bool has_evicted_series = false;
  unpack_flags(reader.read_u8(),
               {&page.is_resumed, &page.is_last, &page.is_secondary, &page.has_earlier_session,
                &page.accepts_receipt, &page.has_backlog, &has_evicted_series, &page.is_standby});
  const std::size_t entry_count = reader.read_u8();
  if (has_evicted_series) page.evicted_series_tag = reader.read_u32();
  if (entry_count > page.entries.capacity()) return std::nullopt;
  while (page.entries.size() < entry_count) {
    InventoryEntry entry;
    bool has_stream = false;
    unpack_flags(reader.read_u8(), {&has_stream, &entry.is_queued, &entry.is_running_boot,
                                    &entry.is_open, &entry.is_standby});
    entry.end = SequenceNumber{reader.read_u32()};
    entry.holder = reader.read_node_id();
    if (has_stream) {
      entry.stream = StreamId{reader.read_u64()};
      entry.time = {Uptime{reader.read_u32()}, read_pump_time(reader)};
    }
    const bool is_last = page.is_last && page.entries.size() + 1 == entry_count;
    if (entry.end < page.get_end() || entry.end == kNoEnd ||
        has_stream == is_same_series(entry.stream, kUnknownStream) ||
        (entry.is_open ? !has_stream || !is_last : entry.end == page.get_end())) {
      return std::nullopt;
    }
    page.entries.push_back(entry);
  }
  return page;
}

ByteBuffer<27> encode_range_request(const RangeRequest& request) {
  ByteBuffer<27> bytes;
  Writer(bytes)
      .write_u16(request.page_number)
      .write_u32(to_underlying(request.begin))
      .write_bytes(encode_message_id(request.position))
      .write_u32(to_underlying(request.end))
      .write_u8(pack_flags({request.is_ordered, request.is_standby}))
      .write_u32(to_underlying(request.rescan_begin));
  return bytes;
}

RangeRequest read_range_request(Reader& reader) {
  RangeRequest request{reader.read_u16(), SequenceNumber{reader.read_u32()},
                       read_message_id(reader), SequenceNumber{reader.read_u32()}};
  unpack_flags(reader.read_u8(), {&request.is_ordered, &request.is_standby});
  request.rescan_begin = SequenceNumber{reader.read_u32()};
  return request;
}

}  // namespace fieldmesh
