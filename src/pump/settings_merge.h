// How a pump changes and combines Settings. The last writer of each name wins.
#pragma once

#include <map>
#include <string>

#include "core/transport/settings.h"

namespace fieldmesh {

/// As from parse_setting_changes().
using SettingChanges = std::map<std::string, std::optional<std::int32_t>>;

/// Gives each change a revision above all of `settings`. Returns nullopt if more than
/// kMaxSettingCount values would be set.
std::optional<Settings> apply_setting_changes(const Settings& settings,
                                              const SettingChanges& changes, PumpTime now);

/// Takes the higher revision of each name. Beyond kMaxSettingCount, it evicts the oldest
/// tombstones, and then the oldest values.
Settings merge_settings(const Settings& left, const Settings& right);

}  // namespace fieldmesh
