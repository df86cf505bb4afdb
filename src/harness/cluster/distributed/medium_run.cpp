#include "harness/cluster/distributed/distributed_run.h"
#include "harness/cluster/distributed/medium_record.h"
#include "harness/cluster/scenario_medium.h"
#include "harness/cluster/timeline.h"
#include "radio/udp/endpoint.h"

namespace fieldmesh::cluster {
namespace {

class MediumHandler final : public TimelineHandler {
 public:
  MediumHandler(ScenarioMedium& medium, harness::Measurements& measurements)
      : medium_(medium), measurements_(measurements) {}

  Result<> execute_step(const harness::Step& step) override {
    medium_.apply_step(step);
    return {};
  }

  Result<bool> handle_tick(ScenarioTime now) override {
    medium_.flush_taps();
    medium_.update_measurements(now, measurements_);
    return false;
  }

 private:
  ScenarioMedium& medium_;
  harness::Measurements& measurements_;
};

}  // namespace

Result<> run_medium(harness::ScenarioRun& run, const MediumSettings& settings) {
  FIELDMESH_TRY(check_distributed_run(run.get_scenario(), settings.identity));
  FIELDMESH_TRY_ASSIGN(const auto endpoint, radio::resolve_endpoint(settings.listen_address));
  if (std::filesystem::exists(settings.record_path)) {
    return make_input_error("--record {} already exists", settings.record_path.native());
  }
  EventLoop loop;
  ScenarioMedium medium(run, endpoint);
  MediumRecord record{settings.identity};
  // An unwritable path must fail now and not after the run.
  FIELDMESH_TRY(save_medium_record(settings.record_path, record));

  const ScenarioClock clock(run.get_scenario(), settings.identity.get_start_time());
  MediumHandler handler(medium, record.measurements);
  FIELDMESH_TRY(run_timeline(run, clock, loop, handler));
  FIELDMESH_TRY(medium.finish_measurements(clock.get_time(), record.measurements));
  return save_medium_record(settings.record_path, record);
}

}  // namespace fieldmesh::cluster
