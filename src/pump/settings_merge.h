// How a pump changes and combines Settings. The last writer of each name wins.
#pragma once

#include <map>
#include <set>
#include <string>

#include "core/transport/settings.h"

namespace fieldmesh {

/// As from parse_setting_changes().
using SettingChanges = std::map<std::string, std::optional<std::int32_t>>;

/// Gives each change a revision above all of `settings`. Returns nullopt if more than
/// kMaxSettingCount values would be set. Beyond that many entries, it evicts the oldest tombstones.
std::optional<Settings> apply_setting_changes(const Settings& settings,
                                              const SettingChanges& changes, PumpTime now);

/// Returns the highest revision of an entry, or the floor.
PumpTime get_highest_revision(const Settings& settings);

struct MergedSettings {
  Settings settings;
  /// Some values of `desired` did not fit beside those of `reported`, or may precede an unset that
  /// it has evicted.
  bool has_dropped_values = false;
};

/// Takes the higher revision of each name, except that `desired` wins for `preferred_names`. A
/// value that `previous_report` lacks is still undelivered. The floor of `reported` unsets it only
/// if its name may be among the evicted ones.
MergedSettings merge_settings(const Settings& desired, const Settings& reported,
                              const Settings& previous_report,
                              const std::set<std::string>& preferred_names);

}  // namespace fieldmesh
