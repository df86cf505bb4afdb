#include "host/number.h"

#include <algorithm>
#include <charconv>
#include <string>

namespace fieldmesh {
namespace {

constexpr std::size_t kGroupDigitCount = 3;

bool consume_prefix(std::string_view& text, std::string_view prefix) {
  if (!text.starts_with(prefix)) return false;
  text.remove_prefix(prefix.size());
  return true;
}

std::string_view consume_digits(std::string_view& text) {
  const std::string_view digits = text.substr(0, text.find_first_not_of("0123456789"));
  text.remove_prefix(digits.size());
  return digits;
}

bool consume_group_separator(std::string_view& text, char decimal_separator) {
  const std::string_view separators[] = {
      decimal_separator == '.' ? "," : ".", " ", "'", "\u00A0", "\u202F", "\u2019"};
  return std::ranges::any_of(
      separators, [&](std::string_view separator) { return consume_prefix(text, separator); });
}

}  // namespace

std::optional<char> infer_decimal_separator(std::string_view text) {
  const bool accepts_period = parse_decimal(text, '.').has_value();
  const bool accepts_comma = parse_decimal(text, ',').has_value();
  if (accepts_period == accepts_comma) return std::nullopt;
  return accepts_period ? '.' : ',';
}

std::optional<double> parse_decimal(std::string_view text, char decimal_separator) {
  const bool is_negative = consume_prefix(text, "-") || consume_prefix(text, "\u2212");
  if (!is_negative) consume_prefix(text, "+");

  std::string canonical(consume_digits(text));
  const bool allows_groups =
      !canonical.empty() && canonical.size() <= kGroupDigitCount && canonical[0] != '0';
  while (allows_groups && consume_group_separator(text, decimal_separator)) {
    const std::string_view group = consume_digits(text);
    if (group.size() != kGroupDigitCount) return std::nullopt;
    canonical += group;
  }
  canonical += '.';
  if (consume_prefix(text, {&decimal_separator, 1})) canonical += consume_digits(text);
  canonical += text;  // Valid only if it is an exponent.

  double value = 0;
  const char* const canonical_end = canonical.data() + canonical.size();
  const auto [end, error] = std::from_chars(canonical.data(), canonical_end, value);
  if (error != std::errc{} || end != canonical_end) return std::nullopt;
  return is_negative ? -value : value;
}

}  // namespace fieldmesh
