#include "harness/toml_reader.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace fieldmesh::harness {
namespace {

constexpr std::size_t kMaxKeyPartCount = 8;
constexpr std::size_t kMaxQuotedBytes = 80;

/// Quotes text from the document for an error, with its control characters escaped.
std::string quote_text(std::string_view text) {
  return fmt::format("{:?}{}", text.substr(0, kMaxQuotedBytes),
                     text.size() > kMaxQuotedBytes ? "..." : "");
}

/// Returns the index of the last byte of the string that starts at `start`, or a later one than
/// `text` has if the string is unterminated.
std::size_t find_string_end(std::string_view text, std::size_t start) {
  const char quote = text[start];
  const std::string triple_quote(3, quote);
  const std::string_view delimiter =
      text.substr(start, text.substr(start, 3) == triple_quote ? 3 : 1);
  std::size_t index = start + delimiter.size();
  while (index < text.size() && !text.substr(index).starts_with(delimiter)) {
    index += quote == '"' && text[index] == '\\' ? 2 : 1;
  }
  // A multi-line string may have further quotes just before its delimiter.
  return delimiter.size() == 1 ? index
                               : std::min(text.find_first_not_of(quote, index), text.size()) - 1;
}

/// toml++ limits the nesting of values, but recurses without a limit over the parts of a key.
void check_key_depth(std::string_view text) {
  std::size_t part_count = 1;
  for (std::size_t index = 0; index < text.size(); ++index) {
    const char character = text[index];
    if (character == '"' || character == '\'') {
      index = find_string_end(text, index);
    } else if (character == '#') {
      index = std::min(text.find('\n', index), text.size()) - 1;
    } else if (character == '\n' || character == '=' || character == ',') {
      part_count = 1;
    } else if (character == '.' && ++part_count > kMaxKeyPartCount) {
      throw TomlError(fmt::format("line {}: a key has more than {} dotted parts",
                                  1 + std::ranges::count(text.substr(0, index), '\n'),
                                  kMaxKeyPartCount));
    }
  }
}

}  // namespace

toml::table parse_toml(std::string_view text) {
  check_key_depth(text);
  try {
    return toml::parse(text);
  } catch (const toml::parse_error& error) {
    throw TomlError(fmt::format("line {}: {}", error.source().begin.line, error.description()));
  }
}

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
    reject_value(
        fmt::format("must be one of {}, but is {}", fmt::join(names, ", "), quote_text(name)));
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
    throw TomlError(fmt::format("line {}: unknown key {}{}; expected one of {}",
                                key.source().begin.line, quote_text(key.str()),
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
