#include "harness/cluster/daemon_set.h"

#include <unistd.h>

#include <csignal>
#include <fstream>

#include "harness/scenario.h"
#include "radio/profile_names.h"

namespace fieldmesh::cluster {
namespace {

std::filesystem::path get_daemon_path() {
  return get_executable_path().replace_filename("fieldmeshd");
}

std::string read_last_two_lines(const std::filesystem::path& path) {
  std::ifstream file(path);
  std::array<std::string, 2> lines;
  for (std::string line; std::getline(file, line);) {
    if (!line.empty()) lines[0] = std::exchange(lines[1], "\n  " + line);
  }
  return lines[0] + lines[1];
}

}  // namespace

Result<> prepare_host(std::size_t process_count) {
  if (process_count > kMaxProcessCount) {
    return make_input_error(
        "{} nodes exceed the limit of {} processes on one host; use `fieldmesh sim`", process_count,
        kMaxProcessCount);
  }
  if (const auto path = get_daemon_path(); access(path.c_str(), X_OK) != 0) {
    return make_input_error("cannot execute {}: {}", path.native(), describe_errno());
  }
  // A socket for each node, and its directory while a long socket path is being connected.
  constexpr std::size_t kOtherDescriptorCount = 64;
  return raise_descriptor_limit(2 * process_count + kOtherDescriptorCount);
}

DaemonSet::DaemonSet(MeshDirectory directory, std::string medium_address,
                     const MeshSettings& settings)
    : directory_(std::move(directory)),
      medium_address_(std::move(medium_address)),
      settings_(settings) {}

DaemonSet::~DaemonSet() {
  for (const auto& [id, process] : processes_) process.send_signal(SIGKILL);
}

Result<> DaemonSet::start_node(NodeId id, bool is_solar) {
  std::vector<std::string> arguments{
      get_daemon_path(),
      "--identity=" + directory_.get_identity_path(id).native(),
      "--data-directory=" + directory_.get_data_directory(id).native(),
      "--medium=" + medium_address_,
      fmt::format("--profile={}", radio::get_profile_name(settings_.profile)),
      fmt::format("--power={}", harness::kPowerNames[to_underlying(settings_.power_mode)])};
  if (is_solar) arguments.emplace_back("--solar");
  FIELDMESH_TRY_ASSIGN(auto process, ChildProcess::spawn(arguments, directory_.get_log_path(id)));
  processes_.emplace(id, std::move(process));
  return {};
}

void DaemonSet::kill_nodes(std::span<const NodeId> ids) {
  for (const NodeId id : ids) {
    if (const ChildProcess* process = find_process(id)) process->send_signal(SIGKILL);
  }
  for (const NodeId id : ids) processes_.erase(id);
}

void DaemonSet::pause_node(NodeId id) const {
  if (const ChildProcess* process = find_process(id)) process->pause();
}

void DaemonSet::resume_node(NodeId id) const {
  if (const ChildProcess* process = find_process(id)) process->send_signal(SIGCONT);
}

std::optional<ProcessUsage> DaemonSet::measure_usage(NodeId id) const {
  if (const ChildProcess* process = find_process(id)) return process->measure_usage();
  return std::nullopt;
}

std::vector<DaemonExit> DaemonSet::collect_exits() {
  std::vector<DaemonExit> exits;
  for (const auto& [id, process] : processes_) {
    if (const std::optional<std::string> cause = process.poll_exit()) {
      const std::filesystem::path log_path = directory_.get_log_path(id);
      exits.push_back({id, fmt::format("fieldmeshd of node {} ended with {}; {} ends with:{}", id,
                                       *cause, log_path.native(), read_last_two_lines(log_path))});
    }
  }
  for (const DaemonExit& exit : exits) processes_.erase(exit.id);
  return exits;
}

const ChildProcess* DaemonSet::find_process(NodeId id) const {
  const auto entry = processes_.find(id);
  return entry == processes_.end() ? nullptr : &entry->second;
}

}  // namespace fieldmesh::cluster
