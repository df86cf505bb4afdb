#include "pump/reading_state.h"

#include "core/transport/field_codec.h"

namespace fieldmesh {

ByteBuffer<128> encode_reading_state(const ReadingState& state) {
  const ReadingRange& range = state.open_range;
  ByteBuffer<128> bytes;
  Writer(bytes)
      .write_bytes(encode_range_request(state.request))
      .write_bytes(encode_message_id(state.last_ordered))
      .write_u32(state.order_boot_id)
      .write_u32(to_underlying(state.order_sequence))
      .write_node_id(range.source)
      .write_bytes(encode_message_id(range.first))
      .write_u32(to_underlying(range.end))
      .write_u8(to_underlying(range.state))
      .write_node_id(range.holder);
  for (const PumpTime time :
       {range.first_sent_at, range.last_sent_at, range.detected_at, state.inventoried_at}) {
    Writer(bytes).write_bytes(encode_pump_time(time));
  }
  Writer(bytes)
      .write_u64(to_underlying(state.clock_series))
      .write_u32(state.position_time.uptime.count())
      .write_bytes(encode_pump_time(state.position_time.origin))
      .write_u32(state.sent_error.count());
  return bytes;
}

ReadingState read_reading_state(Reader& reader) {
  return {.request = read_range_request(reader),
          .last_ordered = read_message_id(reader),
          .order_boot_id = reader.read_u32(),
          .order_sequence = SequenceNumber{reader.read_u32()},
          .open_range = {reader.read_node_id(), read_message_id(reader),
                         SequenceNumber{reader.read_u32()}, RangeState{reader.read_u8()},
                         reader.read_node_id(), read_pump_time(reader), read_pump_time(reader),
                         read_pump_time(reader)},
          .inventoried_at = read_pump_time(reader),
          .clock_series = StreamId{reader.read_u64()},
          .position_time = {Uptime{reader.read_u32()}, read_pump_time(reader)},
          .sent_error = decltype(ReadingState::sent_error){reader.read_u32()}};
}

}  // namespace fieldmesh
