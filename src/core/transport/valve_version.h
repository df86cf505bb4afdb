#pragma once

#include "core/wire/codec.h"

namespace fieldmesh {

/// Names one state of a valve. A controller holds it only in RAM, so no disk brings one back.
struct ValveVersion {
  /// Random for each boot of the controller. No boot has 0.
  std::uint64_t boot = 0;
  /// Grows with each command that the controller decides.
  std::uint32_t counter = 0;

  bool operator==(const ValveVersion&) const = default;
};

inline ByteBuffer<12> encode_valve_version(ValveVersion version) {
  ByteBuffer<12> bytes;
  Writer(bytes).write_u64(version.boot).write_u32(version.counter);
  return bytes;
}

inline ValveVersion read_valve_version(Reader& reader) {
  return {reader.read_u64(), reader.read_u32()};
}

}  // namespace fieldmesh
