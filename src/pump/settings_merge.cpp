#include "pump/settings_merge.h"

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

std::size_t count_values(const EntryMap& entries) {
  return std::ranges::count_if(entries,
                               [](const auto& entry) { return entry.second.value.has_value(); });
}

/// `entries` has at most kMaxSettingCount values.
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

PumpTime get_highest_revision(const Settings& settings) {
  PumpTime highest = settings.floor;
  for (const Setting& entry : settings.entries) highest = std::max(highest, entry.revision);
  return highest;
}

std::optional<Settings> apply_setting_changes(const Settings& settings,
                                              const SettingChanges& changes, PumpTime now) {
  EntryMap entries = index_entries(settings);
  PumpTime floor = settings.floor;
  PumpTime highest = get_highest_revision(settings);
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
  if (count_values(entries) > kMaxSettingCount) return std::nullopt;
  return build_settings(std::move(entries), floor);
}

MergedSettings merge_settings(const Settings& desired, const Settings& reported,
                              const Settings& previous_report,
                              const std::set<std::string>& preferred_names) {
  const EntryMap own_entries = index_entries(desired);
  const EntryMap reported_entries = index_entries(reported);
  EntryMap merged = reported_entries;
  std::erase_if(merged, [&](const auto& entry) {
    return !own_entries.contains(entry.first) && entry.second.revision <= desired.floor;
  });
  for (auto [name, entry] : own_entries) {
    const auto rival = reported_entries.find(name);
    const bool has_rival = rival != reported_entries.end();
    const PumpTime rival_revision = has_rival ? rival->second.revision : reported.floor;
    if (entry.revision <= rival_revision) {
      if (has_rival && rival->second.value == entry.value) continue;
      // The floor does not say which names were evicted.
      const bool is_undelivered = entry.value && entry.value != previous_report.find_value(name);
      if (!preferred_names.contains(std::string(name)) && (has_rival || !is_undelivered)) continue;
      entry.revision = std::min(get_successor(rival_revision), kMaxRevision);
    }
    merged[name] = entry;
  }
  // The controller keeps the values that it has.
  const bool has_dropped_values = count_values(merged) > kMaxSettingCount;
  if (has_dropped_values) {
    std::erase_if(merged, [&](const auto& entry) {
      return entry.second.value && !reported.find_value(entry.first);
    });
  }
  return {build_settings(std::move(merged), std::max(desired.floor, reported.floor)),
          has_dropped_values};
}

}  // namespace fieldmesh
