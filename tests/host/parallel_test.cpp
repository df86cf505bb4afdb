#include "host/parallel.h"

#include <gmock/gmock.h>

namespace fieldmesh {
namespace {

TEST(ParallelTest, VisitsEachIndexOnce) {
  for (const std::size_t count : {0, 1, 256, 5001}) {
    std::vector<int> visit_counts(count);
    run_in_parallel(count, [&](std::size_t index) { ++visit_counts.at(index); });
    EXPECT_THAT(visit_counts, testing::Each(1));
  }
}

TEST(ParallelTest, RethrowsAnException) {
  std::vector<int> values(5000);
  EXPECT_THROW(run_in_parallel(values.size() + 1, [&](std::size_t index) { ++values.at(index); }),
               std::out_of_range);
}

}  // namespace
}  // namespace fieldmesh
