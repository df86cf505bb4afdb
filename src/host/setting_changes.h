#pragma once

#include <map>

#include "core/transport/settings.h"
#include "host/result.h"

namespace fieldmesh {

/// Maps valid names to their new values; nullopt unsets one.
using SettingChanges = std::map<std::string, std::optional<std::int32_t>>;

/// Parses "NAME=VALUE,NAME=VALUE". An empty value unsets its name.
[[nodiscard]] Result<SettingChanges> parse_setting_changes(std::string_view text);

}  // namespace fieldmesh
