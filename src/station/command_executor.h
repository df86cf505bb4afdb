#pragma once

#include <atomic>

#include "client/command_timing.h"
#include "crypto/host_crypto.h"
#include "station/command_parser.h"
#include "station/pump_client.h"
#include "station/site_index.h"

namespace fieldmesh::station {

using SteadyTime = std::chrono::steady_clock::time_point;

/// The node orders the commands of one channel by their arrival at the station. The opens and the
/// cancels of a broker's backlog each have their own, so that the broker's order is not trusted
/// between an open, a cancel and a close in it. So do the closes and cancels that may have
/// overtaken a command while the station was stalled.
enum class CommandChannel : std::uint8_t {
  kHttp,
  kMqtt,
  kMqttBacklog,
  kMqttBacklogCancel,
  kMqttOvertaking
};

/// A command can wait in a socket or a queue for any time, such as while the station is paused.
struct CommandSource {
  CommandChannel channel;
  client::TimeBounds issued;
  /// Increases in the order in which the commands of one interface arrive.
  std::uint64_t sequence = 0;
  /// It may have waited during a stall, so it counts as issued at `issued.earliest`.
  bool is_delayed = false;
  /// The channel has discarded later commands, of which one may be a close, so an open is refused.
  bool precedes_outage = false;
};

/// Passes the commands of HTTP and MQTT clients to the node, at most once for each `id`.
/// Thread-safe.
class CommandExecutor {
 public:
  CommandExecutor(const PumpDirectory& directory, SiteListCache& sites)
      : directory_(directory), sites_(sites) {}

  /// Returns the CommandSource::sequence of a command that has just arrived.
  std::uint64_t allocate_sequence() { return ++last_sequence_; }
  /// Returns the node's response, or a group's result.
  Json execute_command(const StationCommand& command, const CommandSource& source);
  /// Passes `request` to the node, unless `controller` belongs to another pump. `source` is null
  /// for a request that changes nothing.
  Json send_to_controller(NodeId controller, Json request, const CommandSource* source = nullptr);
  /// `request` is as for ValveClient::send_to_group().
  Json send_to_group(const std::optional<std::string>& block, Json request);

 private:
  /// A close of a group that the previous list has does not wait for the load of a large new list.
  SiteListCache::Snapshot select_site_list(const std::optional<std::string>& block,
                                           const Json& request);
  Json send_to_members(const std::optional<std::string>& block,
                       const SiteListCache::Snapshot& site_list, Json request,
                       const CommandSource* source) const;
  void add_source(const CommandSource& source, const PumpClient& pump, Json& request) const;

  /// Tells the channels of this station from those of another one.
  const std::uint64_t first_channel_id_ =
      Reader(SystemEntropy().generate_array<Bytes<8>>()).read_u64();
  const PumpDirectory& directory_;
  SiteListCache& sites_;
  std::atomic<std::uint64_t> last_sequence_ = 0;
  /// Keeps a close of all valves from being interleaved with the opens of an earlier block.
  std::mutex group_mutex_;
};

}  // namespace fieldmesh::station
