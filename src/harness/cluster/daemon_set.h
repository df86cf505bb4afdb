// The fieldmeshd processes that run on this host.
#pragma once

#include <map>
#include <span>

#include "core/mesh_status.h"
#include "harness/cluster/child_process.h"
#include "harness/cluster/mesh_directory.h"

namespace fieldmesh::cluster {

/// Each node takes 0.5 MiB of disk and a process, and one thread runs the medium for all of them.
inline constexpr std::size_t kMaxProcessCount = 4000;

/// Checks that this host can run `process_count` nodes, and raises the descriptor limit for them.
[[nodiscard]] Result<> prepare_host(std::size_t process_count);

struct DaemonExit {
  NodeId id{};
  /// Names the node, its exit status and the last lines of its log.
  std::string message;
};

/// Operations on a node that is not running do nothing.
class DaemonSet {
 public:
  DaemonSet(MeshDirectory directory, std::string medium_address, const MeshSettings& settings);
  DaemonSet(const DaemonSet&) = delete;
  ~DaemonSet();

  const MeshDirectory& get_directory() const { return directory_; }
  bool is_running(NodeId id) const { return processes_.contains(id); }

  /// The node must not be running.
  [[nodiscard]] Result<> start_node(NodeId id, bool is_solar = false);
  /// Sends SIGKILL to all of them, then waits until they have exited.
  void kill_nodes(std::span<const NodeId> ids);
  void pause_node(NodeId id) const;
  void resume_node(NodeId id) const;
  std::optional<ProcessUsage> measure_usage(NodeId id) const;
  /// Returns the processes that have ended by themselves since the last call.
  std::vector<DaemonExit> collect_exits();

 private:
  const ChildProcess* find_process(NodeId id) const;

  MeshDirectory directory_;
  std::string medium_address_;
  MeshSettings settings_;
  std::map<NodeId, ChildProcess> processes_;
};

}  // namespace fieldmesh::cluster
