#include "host/setting_changes.h"

#include <charconv>

#include "host/text.h"

namespace fieldmesh {
namespace {

constexpr std::int32_t kMaxReadingIntervalSeconds = 86'400;

Result<std::optional<std::int32_t>> parse_setting_value(std::string_view name,
                                                        std::string_view text) {
  if (text.empty()) return std::nullopt;
  const auto [minimum, maximum] = name == kReadingIntervalSetting
                                      ? std::pair(1, kMaxReadingIntervalSeconds)
                                      : std::pair(INT32_MIN, INT32_MAX);
  std::int32_t value = 0;
  const auto [end, error] = std::from_chars(text.begin(), text.end(), value);
  if (error != std::errc{} || end != text.end() || value < minimum || value > maximum) {
    return make_input_error("{} is {:?}, expected an integer from {} to {}", name, text, minimum,
                            maximum);
  }
  return value;
}

}  // namespace

Result<SettingChanges> parse_setting_changes(std::string_view text) {
  SettingChanges changes;
  for (const std::string_view change : split_text(text, ',')) {
    const std::size_t separator = change.find('=');
    const std::string_view name = change.substr(0, separator);
    if (separator == std::string_view::npos || !is_valid_setting_name(name)) {
      return make_input_error(
          "setting {:?} must be NAME=VALUE, with a NAME of 1 to {} lowercase letters, digits and "
          "underscores that starts with a letter",
          change, kMaxSettingNameBytes);
    }
    FIELDMESH_TRY_ASSIGN(const auto value, parse_setting_value(name, change.substr(separator + 1)));
    if (!changes.emplace(name, value).second) return make_input_error("{} is given twice", name);
  }
  return changes;
}

}  // namespace fieldmesh
