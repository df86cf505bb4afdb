// The entry point of an image for QEMU's mps2-an386 machine, a Cortex-M4.
#pragma once

namespace fieldmesh::mps2 {

extern "C" [[noreturn]] void request_reset();

/// Each image defines it. It runs after the static constructors, and returns QEMU's exit status.
int run_program();

}  // namespace fieldmesh::mps2
