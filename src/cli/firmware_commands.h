#pragma once

#include "cli/command.h"

namespace fieldmesh {

/// The subcommands of `fieldmesh firmware` that use the authority.
void add_firmware_signing_commands(CLI::App& parent);

}  // namespace fieldmesh
