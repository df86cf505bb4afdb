#include "pump/settings_merge.h"

#include <utility>

#include "core/storage/crc32.h"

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

/// Returns the bits of `name` in Settings::evicted_names.
std::uint32_t compute_name_mask(std::string_view name) {
  const std::uint32_t hash = compute_crc32(to_bytes(name));
  return 1U << (hash % 32) | 1U << (hash / 32 % 32);
}

bool may_have_evicted(const Settings& settings, std::string_view name) {
  return (compute_name_mask(name) & ~settings.evicted_names) == 0;
}

/// `entries` has at most kMaxSettingCount values.
Settings build_settings(EntryMap entries, PumpTime floor, std::uint32_t evicted_names) {
  while (entries.size() > kMaxSettingCount) {
    const auto evicted = std::ranges::min_element(entries, {}, [](const auto& entry) {
      return std::pair(entry.second.value.has_value(), entry.second.revision);
    });
    floor = std::max(floor, evicted->second.revision);
    evicted_names |= compute_name_mask(evicted->first);
    entries.erase(evicted);
  }
  Settings settings{.floor = floor, .evicted_names = evicted_names};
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
  return build_settings(std::move(entries), floor, settings.evicted_names);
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
  bool has_overridden_value = false;
  for (auto [name, entry] : own_entries) {
    const auto rival = reported_entries.find(name);
    const bool has_rival = rival != reported_entries.end();
    const PumpTime rival_revision = has_rival ? rival->second.revision : reported.floor;
    if (entry.revision <= rival_revision) {
      if (has_rival && rival->second.value == entry.value) continue;
      if (!preferred_names.contains(std::string(name))) {
        const bool is_undelivered = entry.value && entry.value != previous_report.find_value(name);
        if (has_rival || !is_undelivered) continue;
        // The floor may stand for a later unset of this name. If the filter errs, the status tells.
        if (may_have_evicted(reported, name)) {
          has_overridden_value = true;
          continue;
        }
      }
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
  return {build_settings(std::move(merged), std::max(desired.floor, reported.floor),
                         desired.evicted_names | reported.evicted_names),
          has_dropped_values || has_overridden_value};
}

}  // namespace fieldmesh
