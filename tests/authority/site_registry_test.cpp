#include "authority/site_registry.h"

#include <gmock/gmock.h>

#include "authority/device_selector.h"
#include "host/error_message.h"

namespace fieldmesh {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;
using Kind = DeviceSelector::Kind;

constexpr std::string_view kRows =
    "1,pump,Weir,0,0\n2,controller,Orchard,90,0\n3,controller,Yard,5,0\n"
    "4,controller,Yard,5,0\n5,controller,2,7,0\n";

class SiteRegistryTest : public testing::Test {
 protected:
  SiteRegistryTest() { EXPECT_EQ(apply_rows(kRows).value().added_count, 5U); }

  Result<RosterChanges> apply_rows(std::string_view rows) {
    return registry.apply_roster(
        parse_roster(fmt::format("id,role,site,x,y,pump\n{}", rows)).value());
  }

  SiteRegistry registry{{}, {}};
};

TEST_F(SiteRegistryTest, ReassignsAControllerOnlyIfTheRosterNamesAPump) {
  EXPECT_EQ(apply_rows("9,pump,,100,0\n2,controller,,90,0\n").value().updated_count, 0U);
  EXPECT_EQ(registry.find_site(NodeId{2})->pump_id, NodeId{1});
  EXPECT_THAT(apply_rows("9,pump,,100,0\n2,controller,,90,0,9\n").value().reassigned_ids,
              ElementsAre(NodeId{2}));
  EXPECT_EQ(registry.get_sites().size(), 6U);
}

TEST_F(SiteRegistryTest, HoldsTheLargestNetworkAndRefusesOneMoreDevice) {
  std::string rows = "1,pump,Weir,0,0\n";
  for (int id = 6; id <= 253'952; ++id)
    rows +=
        fmt::format("{},{},,9,9,{}\n", id, id < 133 ? "pump" : "controller", id < 133 ? "" : "1");
  EXPECT_EQ(apply_rows(rows).value().added_count, 253'947U);
  EXPECT_THAT(get_error_message(apply_rows("1,pump,Weir,0,0\n300000,controller,,9,9,1\n")),
              HasSubstr("253953 unrevoked devices; the limit is 253952"));
}

TEST_F(SiteRegistryTest, RefusesARoleChange) {
  EXPECT_THAT(get_error_message(apply_rows("2,pump,,0,0")), HasSubstr("row 2: id 2 is already"));
}

TEST_F(SiteRegistryTest, RefusesANewControllerOfARevokedPump) {
  registry = SiteRegistry(registry.get_sites(), {NodeId{1}});
  EXPECT_THAT(get_error_message(apply_rows("1,pump,,0,0\n8,controller,,0,0")),
              HasSubstr("pump 1 of id 8 is revoked"));
}

TEST_F(SiteRegistryTest, KeepsTheHistoryOfASiteAndNeverReusesAnId) {
  ASSERT_TRUE(registry.replace_device({NodeId{2}, NodeId{20}}));
  ASSERT_TRUE(registry.replace_device({NodeId{20}, NodeId{21}}));
  EXPECT_FALSE(registry.replace_device({NodeId{3}, NodeId{2}}));
  EXPECT_FALSE(registry.replace_device({NodeId{2}, NodeId{22}}));
  EXPECT_THAT(apply_rows(kRows).value().skipped_ids, ElementsAre(NodeId{2}));
  EXPECT_THAT(registry.find_site(NodeId{21})->replaced_ids, ElementsAre(NodeId{2}, NodeId{20}));
  EXPECT_THAT(registry.find_ids_by_name("orchard"), ElementsAre(NodeId{21}));
}

TEST_F(SiteRegistryTest, MovesTheControllersOfAReplacedPump) {
  EXPECT_EQ(registry.replace_device({NodeId{1}, NodeId{10}}).value().size(), 5U);
  ASSERT_TRUE(apply_rows("1,pump,,0,0\n2,controller,,90,0,1\n"));
  EXPECT_EQ(registry.find_site(NodeId{2})->pump_id, NodeId{10});
}

TEST_F(SiteRegistryTest, MovesAProvisionedDeviceOnlyIfItIsDeclaredASpare) {
  EXPECT_THAT(get_error_message(registry.replace_device({NodeId{2}, NodeId{3}})),
              HasSubstr("--spare"));
  ASSERT_TRUE(
      registry.replace_device({.old_id = NodeId{2}, .new_id = NodeId{3}, .is_spare = true}));
  EXPECT_EQ(registry.find_site(NodeId{3})->name, "Orchard");
  EXPECT_EQ(registry.get_sites().size(), 4U);
}

TEST_F(SiteRegistryTest, AnOutdatedRosterDoesNotMoveASpareBack) {
  ASSERT_TRUE(
      registry.replace_device({.old_id = NodeId{2}, .new_id = NodeId{3}, .is_spare = true}));
  EXPECT_THAT(get_error_message(apply_rows(kRows)), HasSubstr("row 4: id 3 replaced id 2"));
}

TEST_F(SiteRegistryTest, RefusesAmbiguousAndUnknownSelectors) {
  EXPECT_THAT(get_error_message(resolve_selector(registry, {"Yard"})), HasSubstr("ids 3, 4"));
  EXPECT_THAT(get_error_message(resolve_selector(registry, {"2"})), HasSubstr("ids 2, 5"));
  EXPECT_EQ(resolve_selector(registry, {"2", Kind::kId}).value(), NodeId{2});
  EXPECT_EQ(resolve_selector(registry, {"2", Kind::kSiteName}).value(), NodeId{5});
  EXPECT_FALSE(resolve_selector(registry, {""}));
  EXPECT_FALSE(resolve_selector(registry, {"99"}));
  EXPECT_EQ(resolve_selector(registry, {"99"}, true).value(), NodeId{99});
}

}  // namespace
}  // namespace fieldmesh
