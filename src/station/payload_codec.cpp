#include "station/payload_codec.h"

#include <fmt/format.h>

#include <algorithm>
#include <array>
#include <bit>
#include <charconv>
#include <cmath>

namespace fieldmesh::station {
namespace {

/// One number of a Cayenne LPP type. They are sorted by type, and then in the payload's order.
struct LppComponent {
  std::uint8_t type_code;
  const char* name;
  NumberType type;
  double scale;
  const char* unit;
};

constexpr NumberType kU8{NumberType::Kind::kUnsigned, 1};
constexpr NumberType kU16{NumberType::Kind::kUnsigned, 2};
constexpr NumberType kU32{NumberType::Kind::kUnsigned, 4};
constexpr NumberType kS16{NumberType::Kind::kSigned, 2};
constexpr NumberType kS24{NumberType::Kind::kSigned, 3};

constexpr auto kLppComponents = std::to_array<LppComponent>({
    {0, "digital_input", kU8, 1, ""},
    {1, "digital_output", kU8, 1, ""},
    {2, "analog_input", kS16, 0.01, ""},
    {3, "analog_output", kS16, 0.01, ""},
    {100, "generic", kU32, 1, ""},
    {101, "illuminance", kU16, 1, "lx"},
    {102, "presence", kU8, 1, ""},
    {103, "temperature", kS16, 0.1, "°C"},
    {104, "humidity", kU8, 0.5, "%"},
    {113, "acceleration_x", kS16, 0.001, "g"},
    {113, "acceleration_y", kS16, 0.001, "g"},
    {113, "acceleration_z", kS16, 0.001, "g"},
    {115, "pressure", kU16, 0.1, "hPa"},
    {116, "voltage", kU16, 0.01, "V"},
    {117, "current", kU16, 0.001, "A"},
    {120, "percentage", kU8, 1, "%"},
    {130, "distance", kU32, 0.001, "m"},
    {134, "rotation_x", kS16, 0.01, "°/s"},
    {134, "rotation_y", kS16, 0.01, "°/s"},
    {134, "rotation_z", kS16, 0.01, "°/s"},
    {136, "latitude", kS24, 0.0001, "°"},
    {136, "longitude", kS24, 0.0001, "°"},
    {136, "altitude", kS24, 0.01, "m"},
});

/// A double has over 15, of which the few operations on a value may spoil the last.
constexpr int kValueDigitCount = 14;

int get_decimal_exponent(double value) {
  return static_cast<int>(std::floor(std::log10(std::abs(value))));
}

/// Returns `product` + `addend` without the noise of binary arithmetic, which is relative to the
/// larger operand: 313 x 0.1 is 31.3, and 27315 x 0.01 - 273.15 is 0.
double add_and_round(double product, double addend) {
  double value = product + addend;
  if (value == 0) return 0;
  if (!std::isfinite(value)) return value;
  const int digit_count = kValueDigitCount + get_decimal_exponent(value) -
                          get_decimal_exponent(std::max(std::abs(product), std::abs(addend)));
  if (digit_count < 1) return 0;
  std::array<char, 32> text{};
  const char* end =
      std::to_chars(text.begin(), text.end(), value, std::chars_format::general, digit_count).ptr;
  std::from_chars(text.begin(), end, value);
  return value;
}

/// Returns the shortest decimal number that identifies `number`: 31.3, not 31.299999237.
double widen_float(float number) {
  std::array<char, 32> text{};
  double value = number;
  std::from_chars(text.begin(), std::to_chars(text.begin(), text.end(), number).ptr, value);
  return value;
}

/// `bytes` has at least `type.size` bytes.
double read_number(ByteView bytes, NumberType type) {
  std::uint64_t bits = 0;
  for (std::size_t index = 0; index < type.size; ++index)
    bits = bits << 8 | bytes[type.is_big_endian ? index : type.size - 1 - index];
  if (type.kind == NumberType::Kind::kFloat)
    return widen_float(std::bit_cast<float>(static_cast<std::uint32_t>(bits)));
  const double range = std::ldexp(1, static_cast<int>(8 * type.size));
  const auto value = static_cast<double>(bits);
  return type.kind == NumberType::Kind::kSigned && value >= range / 2 ? value - range : value;
}

DecodedValue convert_field_value(const CodecField& field, double value) {
  return {field.name, add_and_round(value * field.scale, field.addend), field.unit};
}

DecodedPayload decode_fields(ByteView payload, const std::vector<CodecField>& fields) {
  DecodedPayload decoded;
  for (const CodecField& field : fields) {
    if (const std::size_t end = field.offset + field.type.size; end > payload.size())
      return {.error = fmt::format("{} needs {} bytes, and the payload has {}", field.name, end,
                                   payload.size())};
    decoded.values.push_back(
        convert_field_value(field, read_number(payload.subspan(field.offset), field.type)));
  }
  return decoded;
}

DecodedPayload decode_cayenne_lpp(ByteView payload, const std::vector<CodecField>& fields) {
  if (payload.empty()) return {.error = "the payload is empty"};
  DecodedPayload decoded;
  for (std::size_t offset = 0; offset < payload.size();) {
    if (payload.size() - offset < 2) return {.error = "the payload ends before a Cayenne LPP type"};
    const std::uint8_t channel = payload[offset];
    const std::uint8_t type_code = payload[offset + 1];
    const std::span components(
        std::ranges::lower_bound(kLppComponents, type_code, {}, &LppComponent::type_code),
        std::ranges::upper_bound(kLppComponents, type_code, {}, &LppComponent::type_code));
    if (components.empty())
      return {.error =
                  fmt::format("byte {} is the unknown Cayenne LPP type {}", offset + 1, type_code)};
    offset += 2;
    for (const LppComponent& component : components) {
      std::string name = fmt::format("{}_{}", component.name, channel);
      if (payload.size() - offset < component.type.size)
        return {.error = fmt::format("the payload ends within {}", name)};
      const double value = read_number(payload.subspan(offset), component.type) * component.scale;
      offset += component.type.size;
      const std::size_t first_index = decoded.values.size();
      for (const CodecField& field : fields) {
        if (field.lpp_name == name) decoded.values.push_back(convert_field_value(field, value));
      }
      if (decoded.values.size() == first_index)
        decoded.values.push_back({std::move(name), add_and_round(value, 0), component.unit});
      for (const DecodedValue& added : std::span(decoded.values).subspan(first_index)) {
        if (std::ranges::count(std::span(decoded.values).first(first_index), added.name,
                               &DecodedValue::name) > 0)
          return {.error = fmt::format("the payload has {} twice", added.name)};
      }
    }
  }
  return decoded;
}

}  // namespace

DecodedPayload PayloadCodec::decode_payload(ByteView payload) const {
  if (!error.empty()) return {.error = error};
  if (size && payload.size() != *size)
    return {.error = fmt::format("the payload has {} bytes, expected {}", payload.size(), *size)};
  DecodedPayload decoded =
      is_cayenne_lpp ? decode_cayenne_lpp(payload, fields) : decode_fields(payload, fields);
  for (const DecodedValue& value : decoded.values) {
    if (!std::isfinite(value.value))
      return {.error = fmt::format("{} is not a finite number", value.name)};
  }
  return decoded;
}

std::optional<std::string_view> find_lpp_unit(std::string_view name) {
  const std::string_view suffix = name.substr(name.rfind('_') + 1);
  std::uint8_t channel = 0;
  if (std::from_chars(suffix.begin(), suffix.end(), channel).ec != std::errc{}) return std::nullopt;
  for (const LppComponent& component : kLppComponents) {
    if (name == fmt::format("{}_{}", component.name, channel)) return component.unit;
  }
  return std::nullopt;
}

}  // namespace fieldmesh::station
