// Proves to the other pumps when this one has signed a summary.
//
// Each summary of another pump gives a lower bound of that pump's clock. An echo publishes the
// bound, and later summaries inherit it through their versions. So this pump knows what each of its
// summaries proves to whom, and one without any echo can answer the challenges of all others.
#pragma once

#include <map>

#include "pump/summary_messages.h"

namespace fieldmesh {

/// Returns GroupEcho::hash for `echoes`, which have their clock ids.
GroupEcho::Hash compute_group_hash(Crypto& crypto, std::span<const ClockEcho> echoes);

/// For a record that is signed at `now`.
struct EchoRules {
  Instant now{};
  /// Later records of the same kind repeat its echoes for this long.
  Duration repeat_time{};
  /// A bound that a new echo would improve by more needs one.
  Duration max_error{};
};

class EchoScheduler {
 public:
  EchoScheduler(Crypto& crypto, NodeId own_id) : crypto_(crypto), own_id_(own_id) {}

  /// `summary` is the latest of its pump.
  void handle_summary(const Summary& summary, Instant now);
  void remove_pump(NodeId pump_id) { peers_.erase(pump_id); }

  /// True if a challenge is unanswered, or a pump has no echo.
  bool is_answer_due() const;
  /// True if a new echo would improve a bound by more than `max_error`.
  bool has_inexact_echo(Duration max_error) const;
  /// True if more than one pump has no echo.
  bool has_several_new_clocks() const;
  /// True if the necessary echoes are too many for a statement.
  bool needs_group(const EchoRules& rules) const;
  /// Sets the echoes of `summary`, which has its version.
  void add_echoes(Summary& summary, RecordKind kind, const EchoRules& rules);

 private:
  /// The other pump's clock read at least `version` at `time`.
  struct ClockSample {
    std::chrono::milliseconds version{};
    Instant time{};

    std::chrono::milliseconds get_bound(Instant now) const;
  };
  struct Peer {
    std::uint32_t clock_id = 0;
    ClockSample best;
    /// The last one that this pump has published.
    std::optional<ClockSample> echoed;
    /// Its latest challenge of this pump, and what this pump's last record has proved to it.
    std::chrono::milliseconds required_version{};
    std::chrono::milliseconds proved_version{};
    /// The latest challenge that has required an echo, and whether that is still to be sent.
    SummaryVersion echo_request_version = 0;
    bool is_echo_requested = false;
    /// It has changed its clock id while in a group, as a stolen pump could do again.
    bool has_spoiled_group = false;
    bool is_in_group = false;
    /// By RecordKind, because a record replaces only an earlier one of its kind at the relays.
    std::array<Instant, 2> repeat_until{};

    bool has_open_challenge() const { return required_version > proved_version; }
    /// How much a new echo would improve the bound.
    Duration get_gain() const;
    bool needs_echo(const EchoRules& rules) const;
    /// True if an echo in a group may not work.
    bool prefers_single_echo() const { return has_spoiled_group || (echoed && is_echo_requested); }
    bool repeats_echo(RecordKind kind, Instant now) const;
  };

  void replace_clock(Peer& peer, std::uint32_t clock_id, ClockSample sample);
  /// Returns the pumps that the next record should echo, the most important first.
  std::vector<NodeId> select_pumps(RecordKind kind, const EchoRules& rules) const;

  Crypto& crypto_;
  NodeId own_id_;
  std::map<NodeId, Peer> peers_;
};

}  // namespace fieldmesh
