#include <gmock/gmock.h>

#include "host/error_message.h"

#include "host/roster.h"

namespace fieldmesh {
namespace {

using testing::HasSubstr;

TEST(RosterInputTest, ReadsEveryNotationOfAPosition) {
  const std::pair<std::string, std::string> cases[] = {
      {"Lat (WGS84);Long (WGS84)", "52.63;-2.18"},
      {"GPS Latitude;GPS Longitude", "52,63° N;2,18° W"},
      {"decimalLatitude;decimalLongitude", "5.263E+01;−2.18"},
      {"LAT_DD;LON_DD", "+52.63;2.18 west"},
      {"Latitude (°N);Longitude (°E)", R"(52°37'48"N;2°10'48.0"W)"},
      {"lat;lon", R"("52° 37' 48"" N";"-2° 10' 48""")"},
      {"lat;lon", "52º37′48″N;2˚10’48”W"},
      {"lat;lon", "N52 37.800;W002 10.800"},
      {"lat;lon", "52:37:48;-2:10:48"},
      {"lat;lon", "5237.800N;00210.800W"},
      {"GPS", "52.63, -2.18"},
      {"Lat/Long", "(52,63 -2,18)"},
      {"Coordinates", R"(52°37'48.0"N 2°10'48.0"W)"},
      {"GPS position", "N 52° 37.800 W 002° 10.800"},
      {"WKT", "Point Z (-2.18 52.63 110)"},
  };
  for (const auto& [headers, cells] : cases) {
    const auto roster = parse_roster(fmt::format("id;role;{}\n1;pump;{}\n", headers, cells));
    ASSERT_TRUE(roster) << cells << ": " << get_error_message(roster);
    EXPECT_NEAR(roster->front().geo_position->latitude, 52.63, 1e-9) << cells;
    EXPECT_NEAR(roster->front().geo_position->longitude, -2.18, 1e-9) << cells;
  }
}

TEST(RosterInputTest, NamesAMisplacedRowAndTheCause) {
  const std::string prefix = "id;role;lat;lon\n1;pump;52.63;-2.18\n2;controller;52.64;-2.19\n";
  const std::pair<std::string, std::string> cases[] = {
      {"0;0", "no fix"},
      {"-2.18;52.63", "swapped"},
      {"2.18W;52.63N", "swapped"},
      {"52.63;2.18", "signs"},
      {"52 61;-2.18", "latitude"},
      {"-52.63N;-2.18", "latitude"},
      {"52.6 30;-2.18", "latitude"},
      {"52.63;2.18 O", "longitude"},
  };
  for (const auto& [cells, expected] : cases) {
    EXPECT_THAT(get_error_message(parse_roster(fmt::format("{}3;controller;{}", prefix, cells))),
                testing::AllOf(testing::StartsWith("row 4: "), HasSubstr(expected)));
  }
  EXPECT_THAT(
      get_error_message(parse_roster("id,role,x,y\n1,pump,555000,5831000\n2,controller,0,0")),
      testing::StartsWith("row 3: id 2 is 5857 km"));
}

TEST(RosterInputTest, DistantSiteDoesNotStretchTheField) {
  const std::string text = "id,role,lat,lon\n1,pump,60,10\n2,controller,60,10.1\n";
  EXPECT_EQ(parse_roster(text).value()[1].position,
            parse_roster(text + "3,controller,61.5,10").value()[1].position);
}

TEST(RosterInputTest, RefusesDegreesInMetreColumns) {
  EXPECT_THAT(
      get_error_message(parse_roster("id,role,X,Y\n1,pump,-2.18,52.63\n2,controller,-2.19,52.64")),
      HasSubstr(R"(columns "X" and "Y" are read as metres, but hold degrees)"));
}

TEST(RosterInputTest, LimitsRowsAndColumns) {
  std::string text = "id,role\n";
  EXPECT_THAT(get_error_message(parse_roster(text + std::string(256, ',') + "a")),
              HasSubstr("row 2 has more than 256 columns"));
  for (int count = 0; count <= 500'000; ++count) text += "1\n";
  EXPECT_THAT(get_error_message(parse_roster(text)), HasSubstr("more than 500000 rows"));
}

}  // namespace
}  // namespace fieldmesh
