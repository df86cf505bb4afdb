// Strict access to a TOML document. Every error is a TomlError that names the key and its line.
#pragma once

#include <toml++/toml.h>

#include <optional>
#include <span>
#include <stdexcept>
#include <string>
#include <vector>

namespace fieldmesh::harness {

struct TomlError : std::runtime_error {
  using std::runtime_error::runtime_error;
};

/// Throws TomlError for invalid syntax, and for a key of more than 8 dotted parts.
toml::table parse_toml(std::string_view text);

/// A value of the document and its dotted key.
class TomlValue {
 public:
  TomlValue(const toml::node& node, std::string key) : node_(&node), key_(std::move(key)) {}

  std::size_t get_line_number() const { return node_->source().begin.line; }
  bool is_array() const { return node_->is_array(); }

  /// Bounds are inclusive.
  double read_number(double min, double max) const;
  std::uint64_t read_integer(std::uint64_t min, std::uint64_t max) const;
  bool read_boolean() const;
  std::string read_string() const;
  /// Returns the index of the value in `names`.
  std::size_t read_choice(std::span<const std::string_view> names) const;
  std::vector<TomlValue> read_array() const;
  /// `shape` describes the elements in the error, such as "[x, y]".
  std::vector<TomlValue> read_tuple(std::size_t min_size, std::size_t max_size,
                                    std::string_view shape) const;

  /// Requires a table that has no key outside `known_keys`.
  void check_keys(const std::vector<std::string_view>& known_keys) const;
  std::optional<TomlValue> find_member(std::string_view key) const;
  TomlValue get_member(std::string_view key) const;

  /// Throws "line N: KEY `problem`".
  [[noreturn]] void reject_value(std::string_view problem) const;

 private:
  const toml::table& get_table() const;
  std::string qualify_key(std::string_view key) const;

  const toml::node* node_;
  std::string key_;
};

}  // namespace fieldmesh::harness
