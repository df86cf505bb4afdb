#include "core/transport/settings.h"

#include "core/storage/crc32.h"
#include "core/transport/field_codec.h"
#include "core/transport/segment.h"

namespace fieldmesh {
namespace {

/// Set beside the size of the name.
constexpr std::uint8_t kHasValueFlag = 0x80;
/// Less than any entry, so the size tells whether a copy has Settings::evicted_names.
constexpr std::size_t kFilterBytes = 4;
constexpr std::size_t kMaxSettingsBytes =
    5 + kMaxSettingCount * (10 + kMaxSettingNameBytes) + kFilterBytes;
static_assert(sizeof(SettingsDigest) + kMaxSettingsBytes + sizeof(DownHeader::salt) <=
              kMaxPayloadBytes);

}  // namespace

bool is_valid_setting_name(std::string_view name) {
  const auto is_letter = [](char character) { return character >= 'a' && character <= 'z'; };
  return !name.empty() && name.size() <= kMaxSettingNameBytes && is_letter(name.front()) &&
         std::ranges::all_of(name, [&](char character) {
           return is_letter(character) || character == '_' ||
                  (character >= '0' && character <= '9');
         });
}

std::optional<std::int32_t> Settings::find_value(std::string_view name) const {
  const Setting* entry = std::ranges::find(entries, name, &Setting::get_name);
  return entry == entries.end() ? std::nullopt : entry->value;
}

Payload encode_settings(const Settings& settings) {
  Payload bytes;
  if (settings.entries.empty() && settings.floor == PumpTime{}) return bytes;
  Writer writer(bytes);
  writer.write_bytes(encode_pump_time(settings.floor));
  for (const Setting& entry : settings.entries) {
    writer
        .write_u8(static_cast<std::uint8_t>(entry.name.size() + (entry.value ? kHasValueFlag : 0)))
        .write_bytes(to_bytes(entry.get_name()))
        .write_bytes(encode_pump_time(entry.revision));
    if (entry.value) writer.write_u32(static_cast<std::uint32_t>(*entry.value));
  }
  if (settings.evicted_names != 0) writer.write_u32(settings.evicted_names);
  return bytes;
}

std::optional<Settings> parse_settings(ByteView bytes) {
  if (bytes.empty()) return Settings{};
  Reader reader(bytes);
  Settings settings{.floor = read_pump_time(reader)};
  for (std::string_view previous_name; reader.get_remaining_size() > kFilterBytes;) {
    const std::uint8_t header = reader.read_u8();
    const ByteView name_bytes = reader.read_view(header % kHasValueFlag);
    const std::string_view name(reinterpret_cast<const char*>(name_bytes.data()),
                                name_bytes.size());
    if (settings.entries.full() || !is_valid_setting_name(name) || name <= previous_name)
      return std::nullopt;
    Setting& entry = settings.entries.push_back({.revision = read_pump_time(reader)});
    entry.name.assign(name);
    if (header >= kHasValueFlag) entry.value = static_cast<std::int32_t>(reader.read_u32());
    previous_name = name;
  }
  if (reader.get_remaining_size() > 0) {
    settings.evicted_names = reader.read_u32();
    if (settings.evicted_names == 0) return std::nullopt;
  }
  if (!reader.is_complete() || (settings.entries.empty() && settings.floor == PumpTime{}))
    return std::nullopt;
  return settings;
}

SettingsDigest compute_settings_digest(const Settings& settings) {
  return SettingsDigest{compute_crc32(encode_settings(settings))};
}

Payload encode_settings_replacement(const SettingsReplacement& replacement) {
  Payload bytes;
  Writer(bytes)
      .write_u32(to_underlying(replacement.expected_digest))
      .write_bytes(encode_settings(replacement.settings));
  return bytes;
}

std::optional<SettingsReplacement> parse_settings_replacement(ByteView bytes) {
  Reader reader(bytes);
  const SettingsDigest expected_digest{reader.read_u32()};
  const std::optional<Settings> settings = parse_settings(reader.read_remaining());
  if (!settings || !reader.is_valid()) return std::nullopt;
  return SettingsReplacement{expected_digest, *settings};
}

}  // namespace fieldmesh
