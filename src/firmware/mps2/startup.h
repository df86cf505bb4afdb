// The entry point of an image for QEMU's mps2-an386 machine, a Cortex-M4.
#pragma once

namespace fieldmesh::mps2 {

extern "C" [[noreturn]] void request_reset();
/// Follows a processor fault or a failed assertion. Unless the image defines it, QEMU exits.
extern "C" [[noreturn]] void report_fault();

/// Each image defines it. It runs after the static constructors, and returns QEMU's exit status.
int run_program();

}  // namespace fieldmesh::mps2
