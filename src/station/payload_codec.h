// Decodes a payload into named values. See docs/codecs.md.
#pragma once

#include <optional>
#include <string>
#include <vector>

#include "core/base/bytes.h"

namespace fieldmesh::station {

struct NumberType {
  enum class Kind : std::uint8_t { kUnsigned, kSigned, kFloat };

  Kind kind = Kind::kUnsigned;
  std::size_t size = 1;
  bool is_big_endian = true;
};

struct CodecField {
  std::string name;
  std::string unit;
  double scale = 1;
  double addend = 0;
  std::size_t offset = 0;
  NumberType type;
  /// Cayenne LPP only: the value that this field renames, in place of `offset` and `type`.
  std::string lpp_name;
};

struct DecodedValue {
  std::string name;
  double value = 0;
  std::string unit;
};

struct DecodedPayload {
  /// Empty if there is an error, because a payload that does not fit has no trustworthy part.
  std::vector<DecodedValue> values;
  std::string error;
};

struct PayloadCodec {
  bool is_cayenne_lpp = false;
  /// If set, a payload must have exactly this size.
  std::optional<std::size_t> size;
  std::vector<CodecField> fields;
  /// If not empty, it decodes no payload, for this reason.
  std::string error;

  DecodedPayload decode_payload(ByteView payload) const;
};

/// Returns the unit of the Cayenne LPP value `name`, such as "humidity_1", or nullopt if no payload
/// can have that value.
std::optional<std::string_view> find_lpp_unit(std::string_view name);

}  // namespace fieldmesh::station
