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

/// Checks the format and version of parse(text), and returns convert(document). An exception from
/// either function becomes an error that names `path`.
template <typename T>
[[nodiscard]] Result<T> parse_document(std::string text, const std::filesystem::path& path,
                                       DocumentFormat format, auto parse, auto convert) {
  try {
    auto document = parse(text);
    if (document.value("format", std::string()) != format.name) {
      return make_input_error("{} is not a {} file", path.native(), format.name);
    }
    if (const int version = document.at("version").template get<int>();
        version < 1 || version > format.version) {
      return make_input_error("{} has format version {}, but this program reads up to version {}",
                              path.native(), version, format.version);
    }
    return convert(document);
  } catch (const std::exception& exception) {
    return make_input_error("{} is not a valid {} file: {}", path.native(), format.name,
                            exception.what());
  }
}

template <typename T>
[[nodiscard]] Result<T> load_document(const std::filesystem::path& path, DocumentFormat format,
                                      auto parse, auto convert) {
  FIELDMESH_TRY_ASSIGN(std::string text, read_file(path));
  return parse_document<T>(std::move(text), path, format, parse, convert);
}

template <typename T>
[[nodiscard]] Result<T> load_document(const std::filesystem::path& path, DocumentFormat format,
                                      T (*convert)(nlohmann::ordered_json&)) {
  return load_document<T>(
      path, format, [](const std::string& text) { return nlohmann::ordered_json::parse(text); },
      convert);
}

/// Converts a hexadecimal string to a Bytes<N>. Throws on invalid input.
template <typename Array>
Array parse_hex_field(const auto& object, const char* key) {
  const std::optional<ByteVector> bytes = decode_hex(object.at(key).template get<std::string>());
  if (!bytes || bytes->size() != sizeof(Array)) {
    throw std::invalid_argument(fmt::format("{} must be {} bytes in hex", key, sizeof(Array)));
  }
  return Reader(*bytes).read_array<Array>();
}

}  // namespace fieldmesh
