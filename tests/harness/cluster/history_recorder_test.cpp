#include "harness/cluster/history_recorder.h"

#include <gmock/gmock.h>

#include "harness/scripted_run.h"

namespace fieldmesh::harness {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;

TEST(HistoryRecorder, OnlyARefusedOrderFailsOrderAccepted) {
  const auto list_failed_checks = [](std::string_view error_code) {
    ScriptedRun run(make_line_scenario());
    cluster::HistoryRecorder recorder(run.get_run(), run.get_measurements().violations);
    recorder.record_observation(
        {.node = run.get_index(2),
         .detail = cluster::SubmitReply{.error_code = std::string(error_code)}});
    return run.list_failed_checks();
  };
  EXPECT_THAT(list_failed_checks("storage_failure"), ElementsAre("order_accepted"));
  EXPECT_THAT(list_failed_checks(client::kConnectionLost), IsEmpty());
  EXPECT_THAT(list_failed_checks(""), IsEmpty());
}

}  // namespace
}  // namespace fieldmesh::harness
