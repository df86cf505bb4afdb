#pragma once

#include "core/identity/identity.h"
#include "core/mesh_settings.h"
#include "firmware/board.h"
#include "firmware/buffered_radio.h"

namespace fieldmesh::firmware {

/// Starts the controller's node and runs its main loop. Every board uses it.
extern "C" [[noreturn]] void run_controller(Board& board, BufferedRadio& radio,
                                            const Identity& identity, const MeshSettings& settings);

}  // namespace fieldmesh::firmware
