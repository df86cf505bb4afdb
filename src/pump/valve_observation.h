#pragma once

#include <optional>

#include "core/transport/field_codec.h"
#include "core/transport/valve_version.h"
#include "pump/wall_clock.h"

namespace fieldmesh {

/// What a pump has last learned about a valve from its controller.
struct ValveObservation {
  struct Opening {
    MessageId command_id;
    /// When the controller ends it, at the latest.
    WallTime closes_at{};
  };

  /// Zero before the first status.
  ValveVersion version;
  WallTime observed_at{};
  /// Empty if the valve is closed.
  std::optional<Opening> opening;
};

inline ByteBuffer<41> encode_valve_observation(const ValveObservation& observation) {
  ByteBuffer<41> bytes;
  Writer writer(bytes);
  writer.write_bytes(encode_valve_version(observation.version))
      .write_u64(observation.observed_at.time_since_epoch().count())
      .write_u8(observation.opening.has_value());
  if (const auto& opening = observation.opening) {
    writer.write_bytes(encode_message_id(opening->command_id))
        .write_u64(opening->closes_at.time_since_epoch().count());
  }
  return bytes;
}

inline ValveObservation read_valve_observation(Reader& reader) {
  const auto read_wall_time = [&reader] { return WallTime{WallTime::duration{reader.read_u64()}}; };
  ValveObservation observation{read_valve_version(reader), read_wall_time()};
  if (reader.read_u8() != 0) observation.opening = {read_message_id(reader), read_wall_time()};
  return observation;
}

}  // namespace fieldmesh
