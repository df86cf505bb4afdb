#include "pump/controller_record.h"

#include <stdexcept>
#include <string>

#include "core/transport/field_codec.h"

namespace fieldmesh {
namespace {

constexpr std::uint8_t kVersion = 9;
/// It has no movement count. The migration of a database converts the earlier ones.
constexpr std::uint8_t kUncountedVersion = 8;
constexpr std::size_t kMaxRecordBytes = 427;

/// The offset between two clocks that are read in turn varies by less.
constexpr auto kMinClockStep = 1s;

}  // namespace

WallTime ControllerRecord::get_last_seen_at(const HostClocks& now) const {
  const WallTime booted_at = now.wall_time - now.uptime;
  if (seen_boot_id == 0 && last_seen_at <= now.wall_time) return last_seen_at;
  if (seen_boot_id != now.boot_id) return std::min(last_seen_at, booted_at);
  const WallTime::duration step = booted_at + seen_uptime - last_seen_at;
  if (std::chrono::abs(step) < kMinClockStep) return last_seen_at;
  // Rounded, so that each call has the same result, which the summaries then need not repeat.
  return last_seen_at + std::chrono::round<std::chrono::seconds>(step);
}

ControllerRow encode_controller_row(NodeId id, const ControllerRecord& record) {
  ByteBuffer<kMaxRecordBytes> bytes;
  Writer(bytes)
      .write_u8(kVersion)
      .write_bytes(record.keys.up)
      .write_bytes(record.keys.down)
      .write_u16(record.highest_counter)
      .write_bytes(encode_reading_state(record.readings))
      .write_bytes(encode_message_id(record.command_position))
      .write_u64(record.last_seen_at.time_since_epoch().count())
      .write_u8(record.battery_percent)
      .write_u24(to_underlying(record.epoch))
      .write_bytes(record.state_digest)
      .write_bytes(encode_device_report(record.report))
      .write_bytes(encode_pump_time(record.reported_at))
      .write_bytes(encode_pump_time(record.cloned_at))
      .write_u32(to_underlying(record.disk_generation))
      .write_bytes(encode_valve_observation(record.valve))
      .write_u64(record.other_pump_command_at.time_since_epoch().count())
      .write_u64(record.disk_lost_at.time_since_epoch().count())
      .write_u8(pack_flags({record.has_session, record.is_valve_in_doubt, record.is_doubt_from_boot,
                            record.is_secondary, record.is_standby, record.has_standby_role,
                            record.has_lost_movements, record.has_unverified_restart}))
      .write_u16(record.valve_movement_count)
      .write_u64(to_underlying(record.verified_boot_stream));
  for (const NodeId standby_id : record.standby_ids) Writer(bytes).write_node_id(standby_id);
  Writer(bytes)
      .write_u8(pack_flags({record.has_standby_ids}))
      .write_u16(record.standby_state.table.version)
      .write_u32(record.standby_state.table.hash)
      .write_u32(record.standby_state.revocation_increment)
      .write_u64(record.seen_boot_id)
      .write_u64(record.seen_uptime.count());
  record.clones.write_state(bytes);
  return {id, {bytes.begin(), bytes.end()}};
}

ControllerRecord parse_controller_row(const ControllerRow& row) {
  Reader reader(row.bytes);
  const std::uint8_t version = reader.read_u8();
  ControllerRecord record{
      .keys = {reader.read_array<SymmetricKey>(), reader.read_array<SymmetricKey>()},
      .highest_counter = reader.read_u16(),
      .readings = read_reading_state(reader),
      .command_position = read_message_id(reader),
      .last_seen_at = WallTime{WallTime::duration{reader.read_u64()}},
      .battery_percent = reader.read_u8(),
      .epoch = Epoch{reader.read_u24()},
      .state_digest = reader.read_array<StateDigest>(),
      .report = read_device_report(reader),
      .reported_at = read_pump_time(reader),
      .cloned_at = read_pump_time(reader),
      .disk_generation = DiskGeneration{reader.read_u32()},
      .valve = read_valve_observation(reader),
      .other_pump_command_at = WallTime{WallTime::duration{reader.read_u64()}},
      .disk_lost_at = WallTime{WallTime::duration{reader.read_u64()}}};
  unpack_flags(reader.read_u8(),
               {&record.has_session, &record.is_valve_in_doubt, &record.is_doubt_from_boot,
                &record.is_secondary, &record.is_standby, &record.has_standby_role,
                &record.has_lost_movements, &record.has_unverified_restart});
  if (version == kVersion) {
    record.valve_movement_count = reader.read_u16();
    record.verified_boot_stream = StreamId{reader.read_u64()};
    for (NodeId& id : record.standby_ids) id = reader.read_node_id();
    unpack_flags(reader.read_u8(), {&record.has_standby_ids});
    record.standby_state = {{reader.read_u16(), reader.read_u32()}, reader.read_u32()};
    record.seen_boot_id = reader.read_u64();
    record.seen_uptime = std::chrono::milliseconds{reader.read_u64()};
  }
  record.clones.read_state(reader);
  if ((version != kVersion && version != kUncountedVersion) || !reader.is_complete()) {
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
