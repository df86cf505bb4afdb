#include "host/roster.h"

#include <gmock/gmock.h>

#include "host/error_message.h"

#include "host/text.h"

namespace fieldmesh {
namespace {

using testing::HasSubstr;

TEST(RosterTest, ReadsEverySpreadsheetDialectIdentically) {
  const Site expected{
      .id = NodeId{2}, .name = "Bühl", .position = {{1234.5, -8}}, .pump_id = NodeId{1}};
  for (const std::string_view text : {
           "id,role,site,x_m,y_m,pump_id\n1,pump,P,0,0,\n2,controller,Bühl,1234.5,-8,1",
           "\uFEFFid,role,site,x,y\r\n1,pump,P,0,0\r\n2,controller,\"Bühl\",\"1,234.50\",-8\r\n",
           "Devices;;\n\n ID ;Role;Site Name;X (m);Y (m);Pump\n1;PUMP;P;0;0\n;;\n"
           "002;Controller; Bühl\u00A0;1.234,5;-8;p\n",
           "role\tid\tpump\tnote\tx\ty\tname\rpump\t1\t\t\t0\t0\r"
           "controller\t2.0\t1.0\ta,b\t1.2345E+03\t-8\tBühl\r",
       }) {
    const Result<Roster> roster = parse_roster(text);
    ASSERT_TRUE(roster) << text << '\n' << get_error_message(roster);
    ASSERT_EQ(roster->size(), 2U);
    EXPECT_EQ(static_cast<const Site&>(roster->back()), expected) << text;
  }
}

TEST(RosterTest, NamesTheRowAndValueOfAnInvalidCell) {
  const std::string prefix = "Title\r\n\r\nid,role,x,y,pump\r\n1,pump,0,0\r\n";
  const std::pair<std::string, std::string> cases[] = {
      {"0,controller,1,1", "row 5: id \"0\""},
      {"16777216,controller,1,1", "row 5: id \"16777216\""},
      {"1,controller,1,1", "row 5: id \"1\" is already used in row 4"},
      {"2,valve,1,1", "row 5: role \"valve\""},
      {"2,controller,nan,1", "row 5: x_m \"nan\""},
      {"2,controller,1e999,1", "row 5: x_m \"1e999\""},
      {"2,controller,1,", "row 5: y_m \"\""},
      {"2,controller,\"1,234\",1", "row 5: x_m \"1,234\" is ambiguous"},
      {"2,controller,1,1,2", "row 5: pump_id \"2\""},
      {"2,controller", "row 5: id 2 has no position"},
      {"2,controller,1,5,1,5", "row 5: cell \"5\" has no header"},
      {"2,\"controller,1,1\r\n3,controller,1,1", "row 5: unbalanced double quote"},
  };
  for (const auto& [row, expected] : cases) {
    EXPECT_THAT(get_error_message(parse_roster(prefix + row)), HasSubstr(expected));
  }
}

TEST(RosterTest, RejectsAnInvalidTable) {
  EXPECT_THAT(get_error_message(parse_roster("")), HasSubstr("required columns (id, role)"));
  EXPECT_THAT(get_error_message(parse_roster("id,role,ID\n")), HasSubstr("more than one column"));
  std::string text = "id,role,x,y\n";
  EXPECT_THAT(get_error_message(parse_roster(text)), HasSubstr("0 pumps"));
  for (int id = 1; id <= 129; ++id) text += fmt::format("{},pump,0,0\n", id);
  EXPECT_THAT(get_error_message(parse_roster(text)), HasSubstr("129 pumps"));
}

TEST(RosterTest, ReportsTheFirstTenInvalidRows) {
  std::string text = "id,role\n";
  for (int id = 1; id <= 25; ++id) text += fmt::format("{},valve\n", id);
  EXPECT_THAT(get_error_message(parse_roster(text)),
              testing::AllOf(HasSubstr("row 11:"), HasSubstr("and 15 more")));
}

TEST(RosterTest, ReportsOnlyAnAssumedEncoding) {
  std::vector<std::string> notes;
  const auto read_name = [&](const std::string& text, const std::string& encoding) {
    const auto record_note = [&](const std::string& note) { notes.push_back(note); };
    return parse_roster(text, {.encoding = encoding, .on_note = record_note}).value()[0].name;
  };
  const std::string prefix = "id,role,x,y,site\n1,pump,0,0,";
  EXPECT_EQ(read_name(prefix + "Bühl", ""), "Bühl");
  EXPECT_EQ(read_name(prefix + "Plze\xF2", "windows-1250"), "Plzeň");
  EXPECT_EQ(read_name("\uFEFF" + prefix + "Bühl", "windows-1252"), "Bühl");
  EXPECT_THAT(notes, testing::IsEmpty());
  EXPECT_EQ(read_name(prefix + "B\xFChl", ""), "Bühl");
  EXPECT_THAT(notes, testing::ElementsAre(HasSubstr("windows-1252")));
}

TEST(RosterTest, RefusesWorkbooksAndInvalidText) {
  const std::string text = "id,role,x,y,site\n1,pump,0,0,B\xFChl\n";
  EXPECT_THAT(get_error_message(parse_roster(text, {.encoding = "UTF-8"})),
              HasSubstr("line 2 is not UTF-8"));
  EXPECT_THAT(get_error_message(parse_roster("\uFEFF" + text)), HasSubstr("line 2 is not UTF-8"));
  EXPECT_THAT(get_error_message(parse_roster("PK\x03\x04")), HasSubstr("workbook"));
}

TEST(RosterTest, NamesIgnoreCaseAndApostropheFormOnly) {
  EXPECT_EQ(fold_name("Étang d’Or"), fold_name("étang d'or"));
  EXPECT_NE(fold_name("Pr\xE9"), fold_name("Pr"));
  EXPECT_NE(fold_name("Pr\xE9 Nord"), fold_name("Pr"));
}

TEST(RosterTest, AssignsTheNearestPumpUnlessOneIsNamed) {
  const Roster roster = parse_roster(
                            "id,role,x_m,y_m,pump_id\n3,controller,90,0,\n4,controller,90,0,1\n"
                            "1,pump,0,0,\n2,pump,100,0,\n")
                            .value();
  EXPECT_EQ(roster[0].pump_id, NodeId{2});
  EXPECT_EQ(roster[1].pump_id, NodeId{1});
  EXPECT_EQ(roster[2].pump_id, kNoNode);
}

TEST(RosterTest, ReadsBlockAndSolarColumns) {
  const std::string text = "id,role,x,y,Block,Solar panel\n1,pump,0,0\n2,controller,900,0, North ,";
  const Roster roster = parse_roster(text + "Yes").value();
  EXPECT_EQ(roster[1].block, "North");
  EXPECT_TRUE(roster[1].is_solar);
  EXPECT_FALSE(roster[0].is_solar);
  EXPECT_THAT(get_error_message(parse_roster(text + "soon")), HasSubstr("row 3: solar \"soon\""));
}

TEST(RosterTest, SparesNeedNoPositionAndAreNotInTheField) {
  const std::string text =
      "id,role,x,y,Spare\n1,pump,0,0\n2,pump,2000,0\n3,pump,900,0,yes\n4,controller,900,0\n5,"
      "controller,,,x";
  const Roster roster = parse_roster(text, {.require_positions = false}).value();
  EXPECT_EQ(roster[3].pump_id, NodeId{1});
  EXPECT_TRUE(roster[4].is_spare);
  EXPECT_EQ(parse_roster(text).value().size(), 3U);
}

TEST(RosterTest, ProjectsDegreesAcrossTheAntimeridian) {
  const Roster roster =
      parse_roster("id;role;lat;lon\n1;pump;59,995;179,995\n2;controller;60.005;-179.995\n")
          .value();
  EXPECT_EQ(roster[0].position, SitePosition());
  EXPECT_NEAR(roster[1].position->x_m, 556, 1);
  EXPECT_NEAR(roster[1].position->y_m, 1112, 1);
}

}  // namespace
}  // namespace fieldmesh
