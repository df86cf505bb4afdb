#include "pump/settings_merge.h"

#include <tuple>
#include <utility>

namespace fieldmesh {
namespace {

constexpr PumpTime kMaxRevision{(std::uint64_t{1} << 40U) - 1};

using EntryMap = std::map<std::string_view, Setting>;

/// The keys refer to `settings`.
EntryMap index_entries(const Settings& settings) {
  EntryMap entries;
  for (const Setting& entry : settings.entries) entries.emplace(entry.get_name(), entry);
  return entries;
}

Settings build_settings(EntryMap entries, PumpTime floor) {
  while (entries.size() > kMaxSettingCount) {
    const auto evicted = std::ranges::min_element(entries, {}, [](const auto& entry) {
      return std::pair(entry.second.value.has_value(), entry.second.revision);
    });
    floor = std::max(floor, evicted->second.revision);
    entries.erase(evicted);
  }
  Settings settings{.floor = floor};
  for (const auto& [name, entry] : entries) settings.entries.push_back(entry);
  return settings;
}

}  // namespace

std::optional<Settings> apply_setting_changes(const Settings& settings,
                                              const SettingChanges& changes, PumpTime now) {
  EntryMap entries = index_entries(settings);
  PumpTime floor = settings.floor;
  PumpTime highest = floor;
  for (const Setting& entry : settings.entries) highest = std::max(highest, entry.revision);
  now = std::min(now, kMaxRevision);
  // A stolen pump can have used up the revisions.
  if (highest == kMaxRevision) {
    highest = floor = {};
    for (auto& [name, entry] : entries) entry.revision = now;
  }
  for (const auto& [name, value] : changes) {
    Setting& entry = entries[name];
    entry = {.revision = std::max(now, get_successor(highest)), .value = value};
    entry.name.assign(name);
  }
  const auto value_count = std::ranges::count_if(
      entries, [](const auto& entry) { return entry.second.value.has_value(); });
  if (std::cmp_greater(value_count, kMaxSettingCount)) return std::nullopt;
  return build_settings(std::move(entries), floor);
}

Settings merge_settings(const Settings& left, const Settings& right) {
  EntryMap merged;
  const auto add_entries = [&merged](const Settings& settings, const Settings& other) {
    const EntryMap other_entries = index_entries(other);
    for (const Setting& entry : settings.entries) {
      const auto rival = other_entries.find(entry.get_name());
      const bool wins = rival == other_entries.end()
                            ? entry.revision > other.floor
                            : std::tie(entry.revision, entry.value) >=
                                  std::tie(rival->second.revision, rival->second.value);
      if (wins) merged.emplace(entry.get_name(), entry);
    }
  };
  add_entries(left, right);
  add_entries(right, left);
  return build_settings(std::move(merged), std::max(left.floor, right.floor));
}

}  // namespace fieldmesh
