// Takes a pump's new messages and valve commands, commits them, and schedules their transmission.
#pragma once

#include <functional>
#include <map>
#include <unordered_map>

#include "pump/command_batch.h"
#include "pump/pump_session.h"
#include "pump/standby_inquirer.h"

namespace fieldmesh {

/// "The valve as of `read_at`, after the commands that the pump had accepted by then." Unlike a
/// ValveVersion, a pump can always give one at once.
struct ValveToken {
  /// What the token means to another pump, or to another boot of this one.
  std::optional<ValveVersion> version;
  /// Names the pump's boot.
  StreamId boot_stream{};
  /// The number of valve commands and cancels that this boot had taken.
  std::uint64_t command_count = 0;
  Instant read_at{};
};

/// Who has issued a valve command, and what it knows about the time before its open reached the
/// pump.
struct OpenOrigin {
  /// How long before the acceptance it has issued the open.
  Duration wait_time{};
  /// The open runs only if nothing has happened to the valve since this token.
  std::optional<ValveToken> token;
  /// The open runs only if no other pump or fail-safe has moved the valve since then, in any boot
  /// of the controller.
  std::optional<WallTime> no_other_pump_since;
  /// The same on the boot clock, for the movements that this boot of the pump learns of. The client
  /// reads the earlier ones from the store, after `token`.
  std::optional<Instant> run_start;
  /// See Command::is_automatic.
  bool is_automatic = false;
  std::string requester;
};

/// What a pump may send to a controller at present.
enum class CommandAccess : std::uint8_t { kCloses, kAll };

/// The decisions that depend on the pump's assignments and on its quarantine.
struct CommandPolicy {
  std::function<bool(NodeId)> is_moved_away;
  /// True if the controller has left without a change of the state: an unheard one has turned out
  /// to be revoked or another pump's, or this standby can no longer deliver its commands.
  std::function<bool(NodeId)> has_departed;
  std::function<CommandAccess(NodeId)> get_access;
  /// Called before a message is staged.
  std::function<void()> prepare_message;
};

class CommandDispatcher {
 public:
  CommandDispatcher(PumpContext& context, GroupCommit& writes,
                    std::map<NodeId, PumpSession>& sessions, CommandPolicy policy)
      : context_(context), writes_(writes), sessions_(sessions), policy_(std::move(policy)) {}

  /// Queues the unfinished commands of `store`, and starts this boot's streams. Requires that the
  /// sessions have their records.
  void restore_commands(const PumpStore& store);

  // As in PumpNode.
  [[nodiscard]] tl::expected<MessageId, SendError> stage_message(NodeId destination,
                                                                 ByteView payload,
                                                                 std::string_view request_id);
  [[nodiscard]] tl::expected<MessageId, SendError> stage_valve_command(
      NodeId destination, ValveCommand command, std::string_view request_id = {},
      OpenOrigin origin = {});
  [[nodiscard]] tl::expected<void, SendError> stage_valve_cancel(NodeId destination,
                                                                 std::string_view request_id,
                                                                 std::optional<MessageId> id,
                                                                 std::string_view requester);
  CommandBatch& get_staged_commands() { return staged_; }
  /// Returns false if the commit has failed.
  bool commit_commands();
  Instant get_commit_deadline() const { return staged_.get_deadline(); }
  /// Returns a token without a version.
  ValveToken make_valve_token() const;
  std::size_t get_queued_count() const { return queued_count_; }
  StandbyInquirer& get_inquirer() { return inquirer_; }
  const StandbyInquirer& get_inquirer() const { return inquirer_; }

  /// Precedes each segment of `controller`.
  void prepare_contact(NodeId controller);
  /// Follows each authenticated segment of the controller of `session`.
  void handle_contact(PumpSession& session);
  /// Follows each other change of a session's commands.
  void schedule_session(NodeId controller, Instant earliest = {});

  void send_due_commands();
  /// When send_due_commands() is due, given that the network has capacity.
  Instant get_send_deadline() const {
    return schedule_.empty() ? kNever : schedule_.begin()->first;
  }

 private:
  using Schedule = std::multimap<Instant, NodeId>;

  struct Destination {
    /// Its part of `queued_count_`.
    std::size_t queued_count = 0;
    std::optional<Schedule::iterator> schedule_entry;
    SequenceNumber next_valve_sequence{};
    /// `valve_command_count_` after its last valve command or cancel.
    std::uint64_t valve_command_count = 0;
  };

  StandbyInquirer::Callbacks make_inquirer_callbacks();
  PumpSession& get_or_create_session(NodeId controller);
  PumpSession* find_session(NodeId controller) const;
  [[nodiscard]] tl::expected<void, SendError> check_destination(NodeId destination,
                                                                ByteView payload,
                                                                bool is_close) const;
  /// Commits the batch if it has a valve command or a cancel for `destination`.
  void commit_valve_requests(NodeId destination);
  /// Commits the staged commands if they may be what fills the queue.
  bool is_queue_full(NodeId destination, MessageKind kind);
  /// Folds the token of `origin` into the condition of `command` or into the wait. Returns false
  /// if the condition is known to fail.
  [[nodiscard]] bool resolve_condition(NodeId destination, ValveCommand& command,
                                       OpenOrigin& origin);
  RequestTag make_request_tag(ValveAction action, std::string_view request_id) const;
  void stage_command(Command command, std::string_view request_id);
  /// Sends at most one segment, and returns the earliest time for the next.
  Instant send_next_segment(PumpSession& session);

  PumpContext& context_;
  GroupCommit& writes_;
  std::map<NodeId, PumpSession>& sessions_;
  CommandPolicy policy_;
  CommandBatch staged_{context_.clock, writes_};
  ValveQueryLimiter valve_queries_;
  StandbyInquirer inquirer_{context_, make_inquirer_callbacks()};
  std::unordered_map<NodeId, Destination> destinations_;
  /// The deadline of each session that has one.
  Schedule schedule_;
  std::size_t queued_count_ = 0;
  std::uint64_t valve_command_count_ = 0;
  bool has_handled_loss_ = false;
};

}  // namespace fieldmesh
