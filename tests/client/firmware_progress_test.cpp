#include "client/firmware_progress.h"

#include <gtest/gtest.h>

namespace fieldmesh::client {
namespace {

TEST(FirmwareProgressTest, FarmSumOmitsTheLastStatusOfAPumpThatIsNotCurrent) {
  const Json pumps = Json::parse(R"([
    {"id": 1, "state": "reachable", "has_current_key": true,
     "firmware": {"serial": 7, "counts": {"running": 4}}},
    {"id": 2, "state": "reachable", "has_current_key": false,
     "firmware": {"serial": 7, "counts": {"staged": 3}}},
    {"id": 3, "state": "unreachable", "has_current_key": true,
     "firmware": {"serial": 7, "counts": {"staged": 2}}}])");
  EXPECT_EQ(sum_firmware_counts(pumps),
            Json::parse(R"({"serial": 7, "counts": {"running": 4}, "unknown_pumps": [2, 3]})"));
}

}  // namespace
}  // namespace fieldmesh::client
