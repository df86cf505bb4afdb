// The names by which scenarios and command lines select a radio profile.
#pragma once

#include <array>
#include <optional>
#include <string_view>

#include "core/platform/radio.h"

namespace fieldmesh::radio {

struct NamedProfile {
  std::string_view name;
  RadioProfile profile;
};

inline constexpr std::array<NamedProfile, 3> kNamedProfiles{
    {{"gfsk-2m", kGfsk2m}, {"gfsk-1m", kGfsk1m}, {"oqpsk-250k", kOqpsk250k}}};

constexpr std::optional<RadioProfile> find_profile(std::string_view name) {
  for (const NamedProfile& entry : kNamedProfiles) {
    if (entry.name == name) return entry.profile;
  }
  return std::nullopt;
}

constexpr std::string_view get_profile_name(const RadioProfile& profile) {
  for (const NamedProfile& entry : kNamedProfiles) {
    if (entry.profile == profile) return entry.name;
  }
  return "unknown";
}

}  // namespace fieldmesh::radio
