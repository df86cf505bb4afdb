#include "station/run_planner.h"

#include "station/pump_client.h"

namespace fieldmesh::station {
namespace {

/// Appends the fewest batches that keep to the limit, with sizes as equal as possible. A step
/// without valves still takes its time, so that the pumps of a farm stay in the same step.
void append_batches(ProgramRun& run, RunBatch batch, std::chrono::seconds duration,
                    std::span<const RunValve> valves) {
  const std::size_t batch_count =
      valves.empty() ? 1 : (valves.size() - 1) / run.max_open_count.value_or(UINT64_MAX) + 1;
  for (std::size_t index = 0; index < batch_count; ++index) {
    batch.begin = run.batches.empty() ? 0s : run.batches.back().end;
    batch.end = batch.begin + duration;
    const std::size_t begin = index * valves.size() / batch_count;
    const auto part = valves.subspan(begin, (index + 1) * valves.size() / batch_count - begin);
    batch.valves.assign(part.begin(), part.end());
    run.batches.push_back(batch);
  }
}

std::set<NodeId> list_step_valves(const ProgramRun& run, std::size_t step_index) {
  std::set<NodeId> ids;
  for (const RunBatch& batch : run.batches) {
    if (batch.step_index != step_index) continue;
    for (const RunValve& valve : batch.valves) ids.insert(valve.controller);
  }
  return ids;
}

}  // namespace

RunPlanner::RunPlanner(const PumpDirectory& directory, std::shared_ptr<const SiteIndex> sites)
    : sites_(std::move(sites)) {
  PumpClient pump(directory);
  if (const Json limit = pump.call_method({{"method", "open_valves"}}).at("max_open");
      !limit.is_null())
    max_open_count_ = limit.get<std::uint64_t>();
  client::ValveClient valves = pump.create_valve_client(sites_->get_sites());
  auto ids = valves.list_openable_ids();
  if (!ids) throw ServiceError(ids.error().code, "{}", ids.error().message);
  openable_ids_ = *std::move(ids);
  for (const Site& site : sites_->get_sites()) {
    if (!site.is_spare && valves.is_moved_away(site)) moved_ids_.insert(site.id);
  }
}

void RunPlanner::check_block(const std::string& block) {
  if (const std::string& error = select_block(block).error; !error.empty())
    throw ServiceError(kBadRequest, "{}", error);
}

ProgramRun RunPlanner::plan_timetable(const Program& program, const ProgramRun* expected) {
  ProgramRun run{.program_name = program.name,
                 .time_zone = program.time_zone,
                 .max_open_count = program.max_open_count};
  if (max_open_count_)
    run.max_open_count = std::min(*max_open_count_, run.max_open_count.value_or(UINT64_MAX));
  for (std::size_t index = 0; index < program.steps.size(); ++index) {
    const ProgramStep& step = program.steps[index];
    const BlockValves& block = select_block(step.block);
    std::set<NodeId> departed_ids =
        expected ? list_step_valves(*expected, index) : std::set<NodeId>{};
    std::vector<RunValve> valves;
    for (const NodeId id : block.ids) {
      valves.push_back({id});
      departed_ids.erase(id);
    }
    for (const NodeId id : departed_ids) valves.push_back({id, WateringResult::kMissed});
    append_batches(run, {.step_index = index, .block = step.block, .error = block.error},
                   step.duration, valves);
  }
  // Otherwise a pump whose controllers were never moved back would complete each run.
  const auto is_empty = [](const RunBatch& batch) { return batch.valves.empty(); };
  if (!std::ranges::all_of(run.batches, is_empty)) return run;
  for (RunBatch& batch : run.batches) {
    if (select_block(batch.block).has_moved_valve)
      batch.error = fmt::format("the valves of block {:?} are moved to another pump", batch.block);
  }
  return run;
}

bool RunPlanner::has_same_inputs(const RunPlanner& other) const {
  return std::tie(sites_, max_open_count_, openable_ids_, moved_ids_) ==
         std::tie(other.sites_, other.max_open_count_, other.openable_ids_, other.moved_ids_);
}

const RunPlanner::BlockValves& RunPlanner::select_block(const std::string& block) {
  const auto [entry, is_new] = blocks_.try_emplace(block);
  BlockValves& valves = entry->second;
  if (!is_new) return valves;
  const auto members = client::select_group_sites(block, sites_->get_sites());
  if (!members) valves.error = members.error().message;
  for (const Site* site : members.value_or(std::vector<const Site*>{})) {
    if (openable_ids_.contains(site->id)) valves.ids.push_back(site->id);
    valves.has_moved_valve |= moved_ids_.contains(site->id);
  }
  return valves;
}

void limit_run_duration(ProgramRun& run) {
  const auto first = std::ranges::find_if(
      run.batches, [](const RunBatch& batch) { return batch.end > kMaxRunDuration; });
  if (first == run.batches.end()) return;
  first->error =
      fmt::format("with max_open {}, step {} would end after {} hours",
                  run.max_open_count.value_or(0), first->step_index + 1, kMaxRunDuration.count());
  for (RunBatch& batch : std::span(first, run.batches.end())) {
    batch.begin = batch.end = first->begin;
    for (RunValve& valve : batch.valves) valve.result = WateringResult::kMissed;
  }
}

}  // namespace fieldmesh::station
