// Settings, as an operator types them and as a pump or a controller sends them.
#include "core/wire/codec.h"
#include "fuzz/fuzz_target.h"
#include "host/setting_changes.h"
#include "pump/settings_merge.h"

namespace fieldmesh::fuzz {
namespace {

void check_encoding(const Settings& settings) {
  const auto parsed = parse_settings_replacement(encode_settings_replacement({{}, settings}));
  check_property(
      parsed && std::ranges::equal(encode_settings(parsed->settings), encode_settings(settings)),
      "settings do not survive a round trip");
}

/// The input is two encoded Settings, each after its size, and then the text of changes.
void run_settings_input(ByteView input) {
  check_round_trip(input, parse_settings_replacement, encode_settings_replacement);
  Reader reader(input);
  const auto read_settings = [&reader] {
    const ByteView bytes = reader.read_view(reader.read_u8());
    const std::optional<Settings> settings = parse_settings(bytes);
    check_property(!settings || std::ranges::equal(encode_settings(*settings), bytes),
                   "settings have two encodings");
    return settings.value_or(Settings{});
  };
  const Settings left = read_settings();
  const Settings right = read_settings();
  const Settings merged = merge_settings(left, right, Settings{}, {"b"}).settings;
  check_encoding(merged);
  for (const Setting& entry : right.entries) {
    check_property(entry.revision <= left.floor ||
                       merged.find_value(entry.get_name()) == entry.value ||
                       std::ranges::count(left.entries, entry.get_name(), &Setting::get_name) > 0,
                   "a merge changes a reported value that the pump has not");
  }

  const auto changes = parse_setting_changes(to_string_view(reader.read_remaining()));
  const auto changed =
      changes ? apply_setting_changes(merged, *changes, PumpTime{9}) : std::nullopt;
  if (!changed) return;
  check_encoding(*changed);
  for (const auto& [name, value] : *changes)
    check_property(changed->find_value(name) == value, "a change has no effect");
}

Seeds generate_settings_seeds() {
  ByteVector seed;
  for (const SettingChanges& changes :
       {SettingChanges{{"a", 1}, {"b", std::nullopt}, {"c", 3}, {"d", 4}},
        SettingChanges{{"b", -2}, {"e", 5}, {"f", 6}, {"g", std::nullopt}}}) {
    const Payload bytes =
        encode_settings(apply_setting_changes({}, changes, PumpTime{seed.size()}).value());
    seed.push_back(static_cast<std::uint8_t>(bytes.size()));
    seed.insert(seed.end(), bytes.begin(), bytes.end());
  }
  std::ranges::copy(to_bytes("reading_interval_s=60,a=,c=-1"), std::back_inserter(seed));
  Seeds seeds;
  seeds.add_bytes(seed);
  return seeds;
}

}  // namespace

const FuzzTarget kSettingsTarget{"settings", run_settings_input, generate_settings_seeds};

}  // namespace fieldmesh::fuzz
