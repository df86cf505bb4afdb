#include "core/storage/crc32.h"

#include <gtest/gtest.h>
#include <rapidcheck/gtest.h>

namespace fieldmesh {
namespace {

TEST(Crc32Test, MatchesTheStandardCheckValue) {
  EXPECT_EQ(compute_crc32(to_bytes("123456789")), 0xCBF43926U);
}

RC_GTEST_PROP(Crc32Test, SolvesForThePrefix,
              (const Bytes<4>& prefix, const std::vector<std::uint8_t>& suffix)) {
  RC_ASSERT(solve_crc32_prefix(suffix, compute_crc32(suffix, compute_crc32(prefix))) == prefix);
}

}  // namespace
}  // namespace fieldmesh
