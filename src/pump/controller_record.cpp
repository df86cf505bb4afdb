#include "pump/controller_record.h"

#include <stdexcept>
#include <string>

#include "core/transport/field_codec.h"

namespace fieldmesh {
namespace {

constexpr std::uint8_t kVersion = 8;
/// The stored value of ControllerRecord::is_valve_in_doubt with `is_doubt_from_boot`.
constexpr std::uint8_t kBootDoubt = 2;

void append_bytes(ByteView bytes, ControllerRow& row) {
  row.bytes.insert(row.bytes.end(), bytes.begin(), bytes.end());
}

void append_range_set(const MessageRangeSet& set, ControllerRow& row) {
  append_bytes(encode_integer<2>(set.get_ranges().size()), row);
  for (const MessageRange& range : set.get_ranges()) append_bytes(encode_message_range(range), row);
}

MessageRangeSet read_range_set(Reader& reader) {
  MessageRangeSet set;
  for (std::size_t count = reader.read_u16(); count > 0 && reader.is_valid(); --count)
    set.add_range(read_message_range(reader));
  return set;
}

void append_id_set(const std::set<NodeId>& ids, ControllerRow& row) {
  append_bytes(encode_integer<2>(ids.size()), row);
  for (const NodeId id : ids) append_bytes(encode_integer<3>(to_underlying(id)), row);
}

std::set<NodeId> read_id_set(Reader& reader) {
  std::set<NodeId> ids;
  for (std::size_t count = reader.read_u16(); count > 0 && reader.is_valid(); --count)
    ids.insert(reader.read_node_id());
  return ids;
}

void append_reading_state(const ControllerRecord& record, ControllerRow& row) {
  append_bytes(encode_integer<1>(record.is_backfill_only), row);
  append_bytes(encode_integer<4>(to_underlying(record.position_disk_id)), row);
  append_bytes(encode_integer<4>(to_underlying(record.last_stored_disk_id)), row);
  append_bytes(encode_pump_time(record.last_stored_origin), row);
  append_range_set(record.unordered_ranges, row);
  append_bytes(encode_disk_state(record.losses.disk), row);
  append_range_set(record.losses.accounted, row);
  append_range_set(record.losses.lost, row);
  append_range_set(record.losses.expected, row);
  append_bytes(encode_integer<4>(to_underlying(record.losses.inherited_end)), row);
  append_range_set(record.losses.orphans, row);
  append_range_set(record.losses.unconfirmed_orphans, row);
}

void read_reading_state(Reader& reader, ControllerRecord& record) {
  record.is_backfill_only = reader.read_u8() != 0;
  record.position_disk_id = DiskId{reader.read_u32()};
  record.last_stored_disk_id = DiskId{reader.read_u32()};
  record.last_stored_origin = read_pump_time(reader);
  record.unordered_ranges = read_range_set(reader);
  record.losses.disk = read_disk_state(reader);
  record.losses.accounted = read_range_set(reader);
  record.losses.lost = read_range_set(reader);
  record.losses.expected = read_range_set(reader);
  record.losses.inherited_end = SequenceNumber{reader.read_u32()};
  record.losses.orphans = read_range_set(reader);
  record.losses.unconfirmed_orphans = read_range_set(reader);
}

void append_loss_doubts(const LossAccount& losses, ControllerRow& row) {
  append_range_set(losses.transferable, row);
  append_bytes(encode_integer<1>(losses.has_unstated_ranges), row);
  append_bytes(encode_integer<1>(losses.is_restored), row);
  append_bytes(encode_integer<1>(losses.is_revoked), row);
  for (const PumpTime time : {losses.unverified_at, losses.disk_lost_at, losses.uncounted_at})
    append_bytes(encode_pump_time(time), row);
  append_id_set(losses.other_pump_ids, row);
  append_id_set(losses.orphan_pump_ids, row);
}

void read_loss_doubts(Reader& reader, LossAccount& losses) {
  losses.transferable = read_range_set(reader);
  losses.has_unstated_ranges = reader.read_u8() != 0;
  losses.is_restored = reader.read_u8() != 0;
  losses.is_revoked = reader.read_u8() != 0;
  for (PumpTime* time : {&losses.unverified_at, &losses.disk_lost_at, &losses.uncounted_at})
    *time = read_pump_time(reader);
  losses.other_pump_ids = read_id_set(reader);
  losses.orphan_pump_ids = read_id_set(reader);
}

void append_loss_evidence(const LossAccount& losses, ControllerRow& row) {
  append_bytes(encode_integer<1>(losses.has_unaudited_loss), row);
  append_bytes(encode_integer<1>(losses.has_revoked_holder), row);
  append_bytes(encode_integer<1>(losses.is_contact_restored), row);
  append_bytes(encode_integer<1>(losses.was_moved_away), row);
  append_bytes(encode_integer<1>(losses.previous_disks.size()), row);
  for (const DiskState& disk : losses.previous_disks) append_bytes(encode_disk_state(disk), row);
}

void read_loss_evidence(Reader& reader, LossAccount& losses) {
  losses.has_unaudited_loss = reader.read_u8() != 0;
  losses.has_revoked_holder = reader.read_u8() != 0;
  losses.is_contact_restored = reader.read_u8() != 0;
  losses.was_moved_away = reader.read_u8() != 0;
  for (std::size_t count = reader.read_u8(); count > 0 && reader.is_valid(); --count)
    losses.previous_disks.push_back(read_disk_state(reader));
}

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
      .write_bytes(encode_pump_time(record.cloned_at));
  ControllerRow row{id, {bytes.begin(), bytes.end()}};
  append_range_set(record.stored_ranges, row);
  bytes = {};
  Writer(bytes)
      .write_u32(to_underlying(record.disk_generation))
      .write_u8(record.has_session)
      .write_u8(record.is_doubt_from_boot ? kBootDoubt : std::uint8_t{record.is_valve_in_doubt});
  record.clones.write_state(bytes);
  append_bytes(bytes, row);
  append_reading_state(record, row);
  append_loss_doubts(record.losses, row);
  append_bytes(encode_pump_time(record.losses.unheard_change_at), row);
  append_bytes(encode_integer<1>(record.losses.may_be_rolled_back), row);
  append_id_set(record.losses.lost_loan_ids, row);
  append_loss_evidence(record.losses, row);
  append_bytes(encode_valve_observation(record.valve), row);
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
    record.stored_ranges = read_range_set(reader);
  }
  if (version >= 3) {
    record.disk_generation = DiskGeneration{reader.read_u32()};
    record.has_session = reader.read_u8() != 0;
    const std::uint8_t valve_doubt = reader.read_u8();
    record.is_valve_in_doubt = valve_doubt != 0;
    record.is_doubt_from_boot = valve_doubt == kBootDoubt;
    record.clones.read_state(reader);
    read_reading_state(reader, record);
  }
  record.losses.is_migrated = version < 4;
  if (version >= 4) read_loss_doubts(reader, record.losses);
  if (version >= 5 && version <= 7) reader.read_u32();  // An unused mount id.
  if (version >= 6) {
    record.losses.unheard_change_at = read_pump_time(reader);
    record.losses.may_be_rolled_back = reader.read_u8() != 0;
    record.losses.lost_loan_ids = read_id_set(reader);
  }
  // An earlier version has not stored why it awaits an audit.
  record.losses.has_unaudited_loss = record.losses.awaits_audit();
  if (version >= 7) read_loss_evidence(reader, record.losses);
  if (version >= 8) record.valve = read_valve_observation(reader);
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
