#include "harness/toml_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace fieldmesh::harness {

double TomlValue::read_number(double min, double max) const {
  const std::optional<double> value = node_->value<double>();
  if (!value) reject_value(fmt::format("must be a number from {} to {}", min, max));
  if (!(*value >= min && *value <= max)) {  // Also true for NaN.
    reject_value(fmt::format("must be from {} to {}, but is {}", min, max, *value));
  }
  return *value;
}

std::uint64_t TomlValue::read_integer(std::uint64_t min, std::uint64_t max) const {
  const std::optional<std::int64_t> value = node_->value_exact<std::int64_t>();
  if (!value) reject_value(fmt::format("must be an integer from {} to {}", min, max));
  if (std::cmp_less(*value, min) || std::cmp_greater(*value, max)) {
    reject_value(fmt::format("must be from {} to {}, but is {}", min, max, *value));
  }
  return *value;
}

bool TomlValue::read_boolean() const {
  if (!node_->is_boolean()) reject_value("must be true or false");
  return node_->as_boolean()->get();
}

std::string TomlValue::read_string() const {
  if (!node_->is_string()) reject_value("must be a string");
  return node_->as_string()->get();
}

std::size_t TomlValue::read_choice(std::span<const std::string_view> names) const {
  const std::string name = read_string();
  const auto match = std::ranges::find(names, name);
  if (match == names.end()) {
    reject_value(fmt::format("must be one of {}, but is \"{}\"", fmt::join(names, ", "), name));
  }
  return match - names.begin();
}

std::vector<TomlValue> TomlValue::read_array() const {
  if (!is_array()) reject_value("must be an array");
  std::vector<TomlValue> elements;
  for (const toml::node& element : *node_->as_array()) {
    elements.emplace_back(element, fmt::format("{}[{}]", key_, elements.size()));
  }
  return elements;
}

std::vector<TomlValue> TomlValue::read_tuple(std::size_t min_size, std::size_t max_size,
                                             std::string_view shape) const {
  const toml::array* array = node_->as_array();
  if (array == nullptr || array->size() < min_size || array->size() > max_size) {
    reject_value(fmt::format("must be {}", shape));
  }
  return read_array();
}

void TomlValue::check_keys(const std::vector<std::string_view>& known_keys) const {
  for (const auto& [key, value] : get_table()) {
    if (std::ranges::find(known_keys, key.str()) != known_keys.end()) continue;
    throw TomlError(fmt::format("line {}: unknown key \"{}\"{}; expected one of {}",
                                key.source().begin.line, key.str(),
                                key_.empty() ? "" : " in " + key_, fmt::join(known_keys, ", ")));
  }
}

std::optional<TomlValue> TomlValue::find_member(std::string_view key) const {
  const toml::node* member = get_table().get(key);
  if (member == nullptr) return std::nullopt;
  return TomlValue(*member, qualify_key(key));
}

TomlValue TomlValue::get_member(std::string_view key) const {
  if (std::optional<TomlValue> member = find_member(key)) return *member;
  TomlValue(*node_, qualify_key(key)).reject_value("is required");
}

void TomlValue::reject_value(std::string_view problem) const {
  throw TomlError(fmt::format("line {}: {} {}", get_line_number(), key_, problem));
}

const toml::table& TomlValue::get_table() const {
  if (!node_->is_table()) reject_value("must be a table");
  return *node_->as_table();
}

std::string TomlValue::qualify_key(std::string_view key) const {
  return key_.empty() ? std::string(key) : fmt::format("{}.{}", key_, key);
}

}  // namespace fieldmesh::harness
