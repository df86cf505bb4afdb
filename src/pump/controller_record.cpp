#include "pump/controller_record.h"

#include <algorithm>
#include <iterator>
#include <stdexcept>
#include <string>

#include "core/transport/field_codec.h"

namespace fieldmesh {
namespace {

constexpr std::uint8_t kVersion = 3;

}  // namespace

ControllerRow encode_controller_row(NodeId id, const ControllerRecord& record) {
  ByteBuffer<194> bytes;
  Writer(bytes)
      .write_u8(kVersion)
      .write_bytes(record.keys.up)
      .write_bytes(record.keys.down)
      .write_u16(record.highest_counter)
      .write_bytes(encode_message_id(record.position))
      .write_bytes(encode_message_id(record.last_stored))
      .write_bytes(encode_stream_bounds(record.open_bounds))
      .write_bytes(encode_pump_time(record.opened_at))
      .write_bytes(encode_message_id(record.command_position))
      .write_u64(record.last_seen_at.time_since_epoch().count())
      .write_u8(record.battery_percent)
      .write_u24(to_underlying(record.epoch))
      .write_bytes(record.state_digest)
      .write_u32(record.position_time.count())
      .write_bytes(encode_pump_time(record.clock_origin))
      .write_bytes(encode_device_report(record.report))
      .write_bytes(encode_pump_time(record.reported_at))
      .write_bytes(encode_pump_time(record.cloned_at))
      .write_u16(static_cast<std::uint16_t>(record.stored_ranges.size()));
  ControllerRow row{id, {bytes.begin(), bytes.end()}};
  for (const MessageRange& range : record.stored_ranges)
    std::ranges::copy(encode_message_range(range), std::back_inserter(row.bytes));
  bytes = {};
  Writer(bytes)
      .write_u32(to_underlying(record.disk_generation))
      .write_u8(record.has_session)
      .write_u8(record.is_valve_in_doubt);
  record.clones.write_state(bytes);
  std::ranges::copy(bytes, std::back_inserter(row.bytes));
  return row;
}

ControllerRecord parse_controller_row(const ControllerRow& row) {
  Reader reader(row.bytes);
  const std::uint8_t version = reader.read_u8();
  ControllerRecord record{
      .keys = {reader.read_array<SymmetricKey>(), reader.read_array<SymmetricKey>()},
      .highest_counter = reader.read_u16(),
      .position = read_message_id(reader),
      .last_stored = read_message_id(reader),
      .open_bounds = read_stream_bounds(reader),
      .opened_at = read_pump_time(reader),
      .command_position = read_message_id(reader),
      .last_seen_at = WallTime{WallTime::duration{reader.read_u64()}},
      .battery_percent = reader.read_u8(),
      .epoch = Epoch{reader.read_u24()},
      .state_digest = reader.read_array<StateDigest>()};
  if (version >= 2) {
    record.position_time = Uptime{reader.read_u32()};
    record.clock_origin = read_pump_time(reader);
    record.report = read_device_report(reader);
    record.reported_at = read_pump_time(reader);
    record.cloned_at = read_pump_time(reader);
    record.stored_ranges.resize(reader.read_u16());
    for (MessageRange& range : record.stored_ranges) range = read_message_range(reader);
  }
  if (version >= 3) {
    record.disk_generation = DiskGeneration{reader.read_u32()};
    record.has_session = reader.read_u8() != 0;
    record.is_valve_in_doubt = reader.read_u8() != 0;
    record.clones.read_state(reader);
  }
  if (version == 0 || version > kVersion || !reader.is_complete()) {
    throw std::runtime_error("the stored record of controller " +
                             std::to_string(to_underlying(row.id)) +
                             " is malformed or has an unsupported version");
  }
  return record;
}

StateFloor find_highest_state(const PumpStore& store) {
  StateFloor floor;
  for (const ControllerRow& row : store.load_controllers()) {
    const ControllerRecord record = parse_controller_row(row);
    // A record without an authenticated contact has no digest.
    if (record.epoch != Epoch{0}) floor.raise_to({record.epoch, record.state_digest});
  }
  return floor;
}

}  // namespace fieldmesh
