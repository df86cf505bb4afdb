// JSON files that state their format and version.
#pragma once

#include <nlohmann/json.hpp>
#include <stdexcept>

#include "core/wire/codec.h"
#include "host/file.h"
#include "host/text.h"

namespace fieldmesh {

struct DocumentFormat {
  std::string_view name;
  int version;  // The one that is written. Every version from 1 to this one is read.
};

inline nlohmann::ordered_json create_document(DocumentFormat format) {
  return {{"format", format.name}, {"version", format.version}};
}

/// Checks the format and version, and returns convert(document). An exception from `convert` or
/// from the JSON library becomes an error that names `path`.
template <typename T>
[[nodiscard]] Result<T> load_document(const std::filesystem::path& path, DocumentFormat format,
                                      T (*convert)(nlohmann::ordered_json&)) {
  FIELDMESH_TRY_ASSIGN(const std::string text, read_file(path));
  try {
    auto document = nlohmann::ordered_json::parse(text);
    if (document.value("format", "") != format.name) {
      return make_input_error("{} is not a {} file", path.native(), format.name);
    }
    if (const int version = document.at("version"); version < 1 || version > format.version) {
      return make_input_error("{} has format version {}, but this program reads up to version {}",
                              path.native(), version, format.version);
    }
    return convert(document);
  } catch (const std::exception& exception) {
    return make_input_error("{} is not a valid {} file: {}", path.native(), format.name,
                            exception.what());
  }
}

/// Converts a hexadecimal string to a Bytes<N>. Throws on invalid input.
template <typename Array>
Array parse_hex_field(const nlohmann::ordered_json& object, const char* key) {
  const std::optional<ByteVector> bytes = decode_hex(object.at(key).get<std::string>());
  if (!bytes || bytes->size() != sizeof(Array)) {
    throw std::invalid_argument(fmt::format("{} must be {} bytes in hex", key, sizeof(Array)));
  }
  return Reader(*bytes).read_array<Array>();
}

}  // namespace fieldmesh
