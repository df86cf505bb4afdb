// The root of the Cortex-M4 size check: one statically allocated ControllerNode. Its virtual table
// keeps every method of Node in the image. A board port adds the drivers and the main loop.

#include <cstddef>
#include <new>

#include "core/controller_node.h"

namespace fieldmesh {
namespace {

alignas(ControllerNode) std::byte node_storage[sizeof(ControllerNode)];

}  // namespace

extern "C" Node* create_controller(const Platform& platform, const Identity& identity,
                                   const MeshSettings& settings, Observer& observer) {
  return new (node_storage) ControllerNode(platform, identity, settings, observer);
}

}  // namespace fieldmesh

// Newlib's versions of these two functions print and raise a signal, which needs the heap.
extern "C" void abort() { __builtin_trap(); }
// NOLINTNEXTLINE(bugprone-reserved-identifier)
extern "C" void __assert_func(const char*, int, const char*, const char*) { __builtin_trap(); }
