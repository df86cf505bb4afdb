// A pump's local socket methods that queue, withdraw and list messages and valve commands.
#pragma once

#include <set>

#include "daemon/command_sequencer.h"
#include "daemon/expiry_converter.h"
#include "daemon/node_role.h"
#include "daemon/open_valve_limit.h"
#include "pump/pump_node.h"
#include "pump_store/sqlite_pump_store.h"
#include "pump_store/system_wall_clock.h"

namespace fieldmesh::daemon {

class CommandMethods {
 public:
  CommandMethods(PumpNode& node, SqlitePumpStore& store, ExpiryConverter& wall_clock,
                 SteadyTime started_at, std::optional<std::size_t> max_open_count)
      : node_(node),
        store_(store),
        wall_clock_(wall_clock),
        order_(started_at),
        open_limit_(
            node.get_transport(), store,
            {.read_clocks = [] { return read_host_clocks(get_system_time()); },
             .load_valve_events = [&store] { return store.load_valve_events(); },
             .compute_min_age = [&store](WallTime time) { return store.compute_min_age(time); }},
            max_open_count) {}

  // As in NodeRole.
  static bool is_batched_method(const std::string& method);
  std::optional<Json> execute_method(const std::string& method, Request& request);
  Json complete_result(const std::string& method, const Json& result) const;

  /// Follows every non-const call of the node.
  void run_timers();
  /// Closes each valve that the store does not show as closed. The disk that a backup replaces may
  /// have held a close that was never delivered.
  void close_valves_in_doubt();
  /// True while the disk refuses a close of close_valves_in_doubt().
  bool has_unstored_close() const { return !unstored_close_ids_.empty(); }

 private:
  /// What the first request with some id has stored.
  struct Retry {
    std::optional<Command> command;
    std::optional<NodeId> cancelled_controller;
  };

  Json send_message(Request& request);
  Json open_valve(Request& request);
  /// `expires_us` overrides `command.expiry`.
  Json send_valve_command(Request& request, ValveCommand command,
                          std::optional<std::uint64_t> expires_us = {});
  Json cancel_valve_commands(Request& request);
  Json get_valve_status(Request& request) const;
  Json read_version_token(const Request& request) const;
  Json take_program_snapshot(const Request& request);
  /// Takes `run_elapsed_ms`, which marks a command of a program's run.
  void take_run_fields(Request& request, ValveAction action, OpenOrigin& origin) const;
  Json check_request_id(Request& request);

  Retry find_retry(const std::string& request_id);
  std::optional<Command> find_request(const std::string& request_id);
  /// Ignores a damaged store, because a repeated close is safer than none.
  std::optional<Command> find_close_request(const std::string& request_id);
  bool may_have_queued_valve_command(NodeId controller);
  bool is_known_closed(NodeId controller) const;
  void store_restore_closes();
  Json encode_new_command(const Command& command) const;
  /// Lists the command `id`, or else the latest commands.
  Json encode_valve(NodeId controller, std::optional<MessageId> id) const;

  PumpNode& node_;
  SqlitePumpStore& store_;
  ExpiryConverter& wall_clock_;
  CommandSequencer order_;
  OpenValveLimit open_limit_;
  /// The disk has refused the restore's close for these, and no stored open has replaced it.
  std::set<NodeId> unstored_close_ids_;
  /// The token of the last take_program_snapshot().
  ValveToken program_token_;
  SteadyTime close_retry_at_;
  unsigned close_attempt_count_ = 0;
};

}  // namespace fieldmesh::daemon
