// The stored form of a message id.
#pragma once

#include "core/storage/record_log.h"
#include "core/transport/message.h"
#include "core/wire/codec.h"

namespace fieldmesh {

inline void write_stored_id(Writer<kMaxRecordPayloadBytes>& writer, MessageId id) {
  writer.write_u64(to_underlying(id.stream)).write_u32(to_underlying(id.sequence));
}

inline MessageId read_stored_id(Reader& reader) {
  return {StreamId{reader.read_u64()}, SequenceNumber{reader.read_u32()}};
}

}  // namespace fieldmesh
