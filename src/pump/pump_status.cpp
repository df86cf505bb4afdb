#include "pump/pump_status.h"

namespace fieldmesh {
namespace {

constexpr std::array kStatusTables{&PumpStatus::silent_controllers, &PumpStatus::open_valves,
                                   &PumpStatus::unknown_valves, &PumpStatus::low_batteries};

void append_field(ByteVector& bytes, ByteView field) {
  append_varint(bytes, static_cast<std::uint32_t>(field.size()));
  bytes.insert(bytes.end(), field.begin(), field.end());
}

ByteView read_field(Reader& reader) { return reader.read_view(read_varint(reader)); }

}  // namespace

bool is_alarm_code(std::string_view text) {
  return !text.empty() && text.size() <= kMaxAlarmCodeBytes &&
         text.find_first_not_of("abcdefghijklmnopqrstuvwxyz0123456789_") == std::string_view::npos;
}

ByteVector encode_pump_status(const PumpStatus& status) {
  ByteVector bytes;
  const auto& [revision, alarms] = status.host;
  append_field(bytes, revision ? ByteView(*revision) : ByteView());
  append_varint(bytes, alarms ? static_cast<std::uint32_t>(alarms->size()) + 1 : 0);
  for (const std::string& code : alarms.value_or(std::vector<std::string>{}))
    append_field(bytes, to_bytes(code));
  append_varint(bytes, status.controller_count);
  for (const auto table : kStatusTables)
    append_field(bytes, encode_table_changes({}, status.*table));
  if (status.firmware.serial == 0) return bytes;
  append_varint(bytes, status.firmware.serial);
  for (const std::uint32_t count : status.firmware.counts) append_varint(bytes, count);
  return bytes;
}

std::optional<PumpStatus> parse_pump_status(ByteView bytes) {
  Reader reader(bytes);
  PumpStatus status;
  if (const ByteView revision = read_field(reader); !revision.empty())
    status.host.site_list_revision = Reader(revision).read_array<Bytes<4>>();
  if (const std::uint32_t count_field = read_varint(reader); count_field > 0) {
    if (count_field - 1 > kMaxStatusAlarmCount) return std::nullopt;
    for (std::string& code : status.host.alarms.emplace(count_field - 1)) {
      const ByteView field = read_field(reader);
      code.assign(field.begin(), field.end());
      if (!is_alarm_code(code)) return std::nullopt;
    }
  }
  status.controller_count = read_varint(reader);
  for (const auto table : kStatusTables) {
    auto entries = apply_table_changes({}, read_field(reader));
    if (!entries) return std::nullopt;
    status.*table = *std::move(entries);
  }
  if (reader.get_remaining_size() > 0) status.firmware.serial = read_varint(reader);
  if (status.firmware.serial != 0) {
    for (std::uint32_t& count : status.firmware.counts) count = read_varint(reader);
  }
  if (!reader.is_complete()) return std::nullopt;
  return status;
}

}  // namespace fieldmesh
