// The registration function of each command file. See command.h for the convention.
#pragma once

#include "cli/command.h"

namespace fieldmesh {}  // namespace fieldmesh
