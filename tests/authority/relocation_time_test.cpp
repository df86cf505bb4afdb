#include <gtest/gtest.h>

#include "authority/site_registry.h"

namespace fieldmesh {
namespace {

using std::chrono::sys_days;
using namespace std::chrono_literals;

TEST(RelocationTimeTest, StatedTimeCorrectsAnotherMoveOnlyByAPlausibleClock) {
  const CalendarTime moved_at = sys_days(2026y / 6 / 1);
  const CalendarTime stated = sys_days(2026y / 3 / 1);
  const auto find_move_time = [&](sys_days clock, std::string_view second_row) {
    std::vector<Site> sites{{.id = NodeId{1}, .role = Role::kPump},
                            {.id = NodeId{2}, .former_sites = {{NodeId{2}, "Ford", moved_at}}},
                            {.id = NodeId{3}, .name = "Moor", .position = SitePosition{}}};
    SiteRegistry registry(sites, {}, {stated, clock});
    const std::string roster = "id,role,site,x_m,y_m\n1,pump,,0,0\n" + std::string(second_row);
    EXPECT_TRUE(registry.apply_roster(parse_roster(roster).value()));
    return registry.find_site(NodeId{2})->former_sites.at(0).moved_at;
  };
  EXPECT_EQ(find_move_time(2026y / 4 / 1, ""), stated);
  EXPECT_EQ(find_move_time(1970y / 1 / 2, ""), moved_at);
  EXPECT_EQ(find_move_time(2026y / 4 / 1, "3,controller,Hill,500,0\n"), moved_at);
}

}  // namespace
}  // namespace fieldmesh
