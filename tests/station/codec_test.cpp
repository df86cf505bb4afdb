#include <gmock/gmock.h>

#include <random>

#include "station/codec_set.h"

namespace fieldmesh::station {
namespace {

const SiteIndex kSites({{.id = NodeId{1}, .role = Role::kPump},
                        {.id = NodeId{2}, .block = "Côte d’Or"},
                        {.id = NodeId{3}, .block = "Rosé"},
                        {.id = NodeId{4}, .block = "Rose"}});

/// Returns the values as text, or the error.
std::string decode_to_text(const std::string& codec, std::string_view payload,
                           const SiteIndex& sites = kSites) {
  const CodecSet codecs(R"({"codecs": [)" + codec + "]}", sites);
  const DecodedPayload decoded =
      codecs.find_codec(NodeId{2})->decode_payload(decode_hex(payload).value());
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

TEST(CodecTest, ValueHasThePrecisionOfItsNumberAndNoNoise) {
  for (const auto& [members, payload, expected] : std::vector<std::array<const char*, 3>>{
           {R"("type": "f32be", "add": -12345000)", "4b3c614e", "x=678;"},
           {R"("type": "f32be", "add": -123456000)", "4ceb79a3", "x=792;"},
           {R"("type": "u16be", "scale": 0.01, "add": -273.15)", "6ab3", "x=0;"},
           {R"("type": "u16be", "scale": 0.01, "add": -273.15)", "6ab4", "x=0.01;"},
           {R"("type": "u8", "add": 1e12)", "01", "x=1000000000001;"},
           {R"("type": "u8", "scale": 1e-20)", "03", "x=3e-20;"},
           {R"("type": "u8", "scale": -1)", "00", "x=0;"}}) {
    EXPECT_EQ(
        decode_to_text(fmt::format(R"({{"fields": [{{"name": "x", "offset": 0, {}}}]}})", members),
                       payload),
        expected);
  }
}

TEST(CodecTest, EachOffsetValueIsTheNearestDoubleOfItsDecimal) {
  const PayloadCodec codec{.fields = {{.scale = 0.01, .addend = -273.15, .type = {.size = 2}}}};
  for (int number = 0; number <= UINT16_MAX; ++number) {
    const Bytes<2> payload{static_cast<std::uint8_t>(number >> 8),
                           static_cast<std::uint8_t>(number)};
    ASSERT_EQ(codec.decode_payload(payload).values.at(0).value, (number - 27315) / 100.0);
  }
}

TEST(CodecTest, EachFieldOfAnLppValueHasAValueAndOnlyATrueUnit) {
  EXPECT_EQ(decode_to_text(R"({"format": "cayenne_lpp", "fields": [
      {"name": "a", "lpp": "distance_1"}, {"name": "b", "lpp": "distance_1", "scale": 100},
      {"name": "c", "lpp": "distance_1", "unit": ""}]})",
                           "0182000005dc"),
            "a=1.5m;b=150;c=1.5;");
}

TEST(CodecTest, BlockIsFoundAsByAValveCommand) {
  const std::string codecs = R"(
      {"blocks": ["rose"], "fields": [{"name": "rose", "offset": 0, "type": "u8"}]},
      {"blocks": ["cote d'or"], "fields": [{"name": "x", "offset": 0, "type": "u8"}]},
      {"format": "cayenne_lpp"})";
  EXPECT_EQ(decode_to_text(codecs, "07"), "x=7;");
  const CodecSet set(R"({"codecs": [)" + codecs + "]}", kSites);
  EXPECT_EQ(set.get_warning(), std::nullopt);
  EXPECT_TRUE(set.find_codec(NodeId{3})->is_cayenne_lpp);
  EXPECT_EQ(set.find_codec(NodeId{4})->fields.at(0).name, "rose");
  EXPECT_EQ(decode_to_text(codecs, "010007", SiteIndex()),
            "without a site list, the controller's block is unknown");
}

TEST(CodecTest, ReportsWhatCanNeverMatchOrMixesUnits) {
  const auto make_lpp = [](const std::string& members) {
    return R"({"format": "cayenne_lpp")" + (members.empty() ? "" : ", " + members) + "}";
  };
  const auto make_field = [&](const std::string& name, const std::string& lpp_name,
                              const std::string& selector = "") {
    return make_lpp(
        fmt::format(R"({}"fields": [{{"name": "{}", "lpp": "{}"}}])", selector, name, lpp_name));
  };
  const std::string by_id = R"("controllers": [2])";
  for (const auto& [codecs, expected] : std::vector<std::pair<std::string, const char*>>{
           {make_lpp(R"("controllers": [1])"), "1 is not a controller"},
           {make_field("x", "moisture_1"), "lpp of x"},
           {make_field("x", "humidity_256"), "lpp of x"},
           {make_field("x", "humidity_01"), "lpp of x"},
           {R"({"size": 1, "fields": [{"name": "x", "offset": 0, "type": "u16be"}]})", "size is 1"},
           {make_field("x", "distance_1", by_id + ",") + "," + make_field("x", "humidity_1"),
            "has the unit"},
           {make_field("humidity_1", "distance_1"), "another unit"},
           {std::string(400'000, '[') + std::string(400'000, ']'), "must be an object"}}) {
    EXPECT_THAT([&text = codecs] { decode_to_text(text, "00"); },
                testing::ThrowsMessage<ServiceError>(testing::HasSubstr(expected)));
  }
  for (const auto& [codecs, expected] : std::vector<std::pair<std::string, const char*>>{
           {make_lpp(R"("blocks": ["Côte d’Or", "Nowhere"])"), "Nowhere"},
           {make_lpp("") + "," + make_lpp(by_id), "codec 2: it is never used"},
           {make_lpp(R"("blocks": ["Côte d’Or"])") + "," + make_lpp(by_id), "never used"}}) {
    EXPECT_THAT(CodecSet(R"({"codecs": [)" + codecs + "]}", kSites).get_warning(),
                testing::Optional(testing::HasSubstr(expected)));
    EXPECT_EQ(decode_to_text(codecs, "010007"), "digital_input_1=7;");
  }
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
