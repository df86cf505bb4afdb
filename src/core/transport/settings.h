// A controller's settings: a few named integers, each with the revision of its last change. The
// controller and its pump each hold a copy. docs/settings.md has the rules and the bytes.
#pragma once

#include <optional>
#include <string_view>

#include "core/message.h"

namespace fieldmesh {

/// With these, all settings fit in one segment.
inline constexpr std::size_t kMaxSettingCount = 6;
inline constexpr std::size_t kMaxSettingNameBytes = 20;

/// The seconds between two readings.
inline constexpr std::string_view kReadingIntervalSetting = "reading_interval_s";

/// True for a lowercase ASCII letter that is followed by such letters, digits and underscores.
bool is_valid_setting_name(std::string_view name);

struct Setting {
  StaticVector<char, kMaxSettingNameBytes> name;
  /// The pump's time at the change, or just above the highest revision that the pump then knew.
  PumpTime revision{};
  /// Empty in a tombstone, which records that the setting is unset.
  std::optional<std::int32_t> value;

  std::string_view get_name() const { return {name.data(), name.size()}; }
};

struct Settings {
  /// Ordered by name.
  StaticVector<Setting, kMaxSettingCount> entries;
  /// The highest revision of an evicted entry. A name without an entry is unset as of this one.
  PumpTime floor{};
  /// A Bloom filter of the evicted names. It lacks those that version 0.4.0 has evicted.
  std::uint32_t evicted_names = 0;

  std::optional<std::int32_t> find_value(std::string_view name) const;
};

/// A Settings without an entry and a floor is encoded as no bytes.
Payload encode_settings(const Settings& settings);
/// Accepts only what encode_settings() returns, so equal settings have equal bytes.
[[nodiscard]] std::optional<Settings> parse_settings(ByteView bytes);

/// A checksum of encode_settings(). It is zero for no bytes.
enum class SettingsDigest : std::uint32_t {};
SettingsDigest compute_settings_digest(const Settings& settings);

/// The payload of SegmentType::kSettingsRequest, unless that is empty, which only asks for a
/// report. The controller stores `settings` if its own have `expected_digest`.
struct SettingsReplacement {
  SettingsDigest expected_digest{};
  Settings settings;
};

Payload encode_settings_replacement(const SettingsReplacement& replacement);
[[nodiscard]] std::optional<SettingsReplacement> parse_settings_replacement(ByteView bytes);

}  // namespace fieldmesh
