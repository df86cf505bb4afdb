#pragma once

#include <array>
#include <cstddef>
#include <new>

namespace fieldmesh::firmware {

/// Constructs the only instance of `Object` in static memory, where the linker counts its size. It
/// is never destroyed.
template <typename Object, typename... Arguments>
Object& create_static_instance(Arguments&... arguments) {
  alignas(Object) static std::array<std::byte, sizeof(Object)> storage;
  return *new (storage.data()) Object(arguments...);
}

}  // namespace fieldmesh::firmware
