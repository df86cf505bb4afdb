#include "pump_store/legacy_record.h"

#include "core/transport/field_codec.h"

namespace fieldmesh {
namespace {

constexpr std::uint8_t kLastLegacyVersion = 7;
constexpr std::size_t kLegacyTimeBytes = 5;
constexpr std::size_t kLegacyDiskBytes = 20;

std::vector<LegacyRange> read_legacy_ranges(Reader& reader) {
  std::vector<LegacyRange> ranges;
  for (std::size_t count = reader.read_u16(); count > 0 && reader.is_valid(); --count)
    ranges.push_back({read_message_id(reader), SequenceNumber{reader.read_u32()}});
  return ranges;
}

void skip_bytes(Reader& reader, std::size_t count) { std::ignore = reader.read_view(count); }
void skip_ranges(Reader& reader) { skip_bytes(reader, std::size_t{16} * reader.read_u16()); }
void skip_ids(Reader& reader) { skip_bytes(reader, std::size_t{3} * reader.read_u16()); }

/// Returns false if the record names no disk of the controller.
bool read_loss_account(Reader& reader, LegacyRecord& legacy) {
  const std::uint32_t disk_id = reader.read_u32();
  skip_bytes(reader, 8);  // The boot's id and first sequence number
  const StreamId account_key{std::uint64_t{reader.read_u32()} << 32U | disk_id};
  skip_bytes(reader, 4);  // The copy's first sequence number
  for (const LegacyRange& range : read_legacy_ranges(reader)) {
    if (range.first.stream == account_key) legacy.accounted_ranges.push_back(range);
  }
  skip_ranges(reader);  // Lost
  skip_ranges(reader);  // Expected
  legacy.accounted_ranges.push_back({{}, SequenceNumber{reader.read_u32()}});
  skip_ranges(reader);  // Orphans
  skip_ranges(reader);  // Unconfirmed orphans
  return disk_id != 0;
}

/// The versions 4 to 7 added only `is_revoked` and evidence about lost disks.
void read_loss_evidence(Reader& reader, std::uint8_t version, LegacyRecord& legacy) {
  if (version >= 4) {
    skip_ranges(reader);
    skip_bytes(reader, 2);
    legacy.is_revoked = reader.read_u8() != 0;
    skip_bytes(reader, 3 * kLegacyTimeBytes);
    skip_ids(reader);
    skip_ids(reader);
  }
  if (version >= 5) skip_bytes(reader, 4);
  if (version >= 6) {
    skip_bytes(reader, kLegacyTimeBytes + 1);
    skip_ids(reader);
  }
  if (version >= 7) {
    skip_bytes(reader, 4);
    skip_bytes(reader, kLegacyDiskBytes * reader.read_u8());
  }
}

DeviceReport read_legacy_report(Reader& reader) {
  DeviceReport report;
  report.boot_id = reader.read_u32();
  report.boot_count = reader.read_u16();
  report.software_version = reader.read_array<Bytes<3>>();
  report.uplink = {reader.read_node_id(), static_cast<std::int8_t>(reader.read_u8()),
                   reader.read_u16()};
  report.first_queued = SequenceNumber{reader.read_u32()};
  report.queued_count = reader.read_u16();
  report.outbox_percent = reader.read_u8();
  report.provisioned_pump_id = reader.read_node_id();
  report.key_suspect = reader.read_node_id();
  return report;
}

}  // namespace

std::optional<LegacyRecord> parse_legacy_record(ByteView bytes) {
  Reader reader(bytes);
  LegacyRecord legacy;
  ControllerRecord& record = legacy.record;
  const std::uint8_t version = reader.read_u8();
  record.keys = {reader.read_array<SymmetricKey>(), reader.read_array<SymmetricKey>()};
  record.highest_counter = reader.read_u16();
  const MessageId position = read_message_id(reader);
  record.readings.last_ordered = read_message_id(reader);
  const SequenceNumber begin{reader.read_u32()};
  const SequenceNumber ordered_end{reader.read_u32()};
  skip_bytes(reader, kLegacyTimeBytes);  // When the stream was opened
  record.command_position = read_message_id(reader);
  record.last_seen_at = WallTime{WallTime::duration{reader.read_u64()}};
  record.battery_percent = reader.read_u8();
  record.epoch = Epoch{reader.read_u24()};
  record.state_digest = reader.read_array<StateDigest>();
  if (version >= 2) {
    skip_bytes(reader, 4 + kLegacyTimeBytes);  // The open stream's clock
    record.report = read_legacy_report(reader);
    record.reported_at = read_pump_time(reader);
    record.cloned_at = read_pump_time(reader);
    legacy.stored_ranges = read_legacy_ranges(reader);
  }
  bool has_account = false;
  if (version >= 3) {
    record.disk_generation = DiskGeneration{reader.read_u32()};
    record.has_session = reader.read_u8() != 0;
    skip_bytes(reader, 1);  // Whether the valve is in doubt, as it is after every start
    record.clones.read_state(reader);
    skip_bytes(reader, 9 + kLegacyTimeBytes);  // The disks and the clock of the last messages
    legacy.unordered_ranges = read_legacy_ranges(reader);
    has_account = read_loss_account(reader, legacy);
  }
  read_loss_evidence(reader, version, legacy);
  if (version == 0 || version > kLastLegacyVersion || !reader.is_complete()) return std::nullopt;

  legacy.stored_ranges.push_back({{position.stream, begin}, position.sequence});
  legacy.unordered_ranges.push_back(
      {{position.stream, std::max(begin, ordered_end)}, position.sequence});
  legacy.last_received = record.readings.last_ordered;
  if (position.sequence > std::max(begin, ordered_end))
    legacy.last_received = {position.stream, SequenceNumber{to_underlying(position.sequence) - 1}};
  if (!has_account) legacy.accounted_ranges.push_back({{}, position.sequence});
  return legacy;
}

}  // namespace fieldmesh
