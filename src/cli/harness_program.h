// The commands that `fieldmesh` passes on to `fieldmesh-harness`, so that the program that opens
// the root key links no simulator and no thief.
#pragma once

#include "cli/command.h"

namespace fieldmesh {

struct HarnessCommand {
  const char* name;
  const char* description;

  CLI::App& add_to(CLI::App& parent) const { return *parent.add_subcommand(name, description); }
};

inline constexpr HarnessCommand kSimCommand{
    "sim", "Run a scenario in one process and in virtual time, and check every promise"};
inline constexpr HarnessCommand kLifetimeCommand{
    "lifetime", "Project how long the batteries last, and list the sites that need a solar panel"};
inline constexpr HarnessCommand kMediumCommand{
    "medium", "Simulate the radio channel in real time for fieldmeshd processes"};
inline constexpr HarnessCommand kClusterCommand{"cluster",
                                                "Run a mesh of real fieldmeshd processes"};
inline constexpr HarnessCommand kDemoCommand{
    "demo", "Revoke a stolen controller in a mesh of real processes (about a minute)"};
inline constexpr std::array kHarnessCommands{kSimCommand, kLifetimeCommand, kMediumCommand,
                                             kClusterCommand, kDemoCommand};

}  // namespace fieldmesh
