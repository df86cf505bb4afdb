#include <gtest/gtest.h>

#include <random>

#include "station/codec_set.h"

namespace fieldmesh::station {
namespace {

/// Returns the values as text, or the error.
std::string decode_to_text(const std::string& codec, std::string_view payload) {
  const CodecSet codecs(R"({"codecs": [)" + codec + "]}");
  const DecodedPayload decoded =
      codecs.find_codec(NodeId{2}, SiteIndex())->decode_payload(decode_hex(payload).value());
  std::string text = decoded.error;
  for (const auto& [name, value, unit] : decoded.values)
    text += fmt::format("{}={}{};", name, value, unit);
  return text;
}

TEST(CodecTest, DecodesEachNumberType) {
  for (const auto& [type, payload, expected] : std::vector<std::array<const char*, 3>>{
           {"u8", "00ff", "x=255;"},
           {"s8", "0080", "x=-128;"},
           {"u16le", "003412", "x=4660;"},
           {"s16be", "00fffe", "x=-2;"},
           {"s24le", "00ffff7f", "x=8388607;"},
           {"u32be", "00ffffffff", "x=4294967295;"},
           {"f32be", "0041fa6666", "x=31.3;"},
           {"f32le", "000000c07f", "x is not a finite number"},
           {"u16be", "0001", "x needs 3 bytes, and the payload has 2"}}) {
    EXPECT_EQ(
        decode_to_text(
            fmt::format(R"({{"fields": [{{"name": "x", "offset": 1, "type": "{}"}}]}})", type),
            payload),
        expected);
  }
}

TEST(CodecTest, DecodesCayenneLpp) {
  const std::string codec =
      R"({"format": "cayenne_lpp", "fields": [{"name": "soil", "lpp": "temperature_5", "add": 1}]})";
  EXPECT_EQ(decode_to_text(codec, "0367ffd7056700ff"), "temperature_3=-4.1°C;soil=26.5°C;");
  EXPECT_EQ(decode_to_text(codec, "018806765ff2960a0003e8"),
            "latitude_1=42.3519°;longitude_1=-87.9094°;altitude_1=10m;");
  EXPECT_EQ(decode_to_text(codec, "0367ffd7056700"), "the payload ends within temperature_5");
  EXPECT_EQ(decode_to_text(codec, "01ee00"), "byte 1 is the unknown Cayenne LPP type 238");
}

TEST(CodecTest, RandomPayloadHasValuesOrAnError) {
  const PayloadCodec codec{.is_cayenne_lpp = true};
  constexpr std::array<std::uint8_t, 7> kBytes{0, 2, 100, 103, 113, 136, 255};
  std::mt19937 random(1);  // NOLINT(cert-msc32-c,cert-msc51-cpp)
  for (int index = 0; index < 20'000; ++index) {
    std::vector<std::uint8_t> payload(random() % 24);
    for (std::uint8_t& byte : payload) byte = kBytes[random() % kBytes.size()];
    const DecodedPayload decoded = codec.decode_payload(payload);
    ASSERT_NE(decoded.values.empty(), decoded.error.empty());
  }
}

TEST(CodecTest, RefusesInvalidCodecs) {
  for (const char* codec :
       {"{}", "[]", R"({"format": "lpp"})", R"({"format": "cayenne_lpp", "blocks": []})",
        R"({"format": "cayenne_lpp", "block": ["North"]})",
        R"({"fields": [{"name": "x", "type": "u8"}]})",
        R"({"fields": [{"name": "x", "type": "u16", "offset": 0}]})",
        R"({"fields": [{"name": "x", "type": "u8", "offset": -1}]})",
        R"({"fields": [{"name": "x", "type": "u8", "offset": 0, "scale": "0,1"}]})",
        R"({"fields": [{"name": "x", "type": "u8", "offset": 0, "scale": 1e999}]})"}) {
    EXPECT_THROW(decode_to_text(codec, "00"), ServiceError) << codec;
  }
}

}  // namespace
}  // namespace fieldmesh::station
