// Bounds the age of each pump's latest summary, without trusting a relay or a wall clock.
//
// A summary that echoes this pump's clock was signed after that time. The versions of later
// summaries count time on their pump's clock, so they inherit that bound, and need no round trip.
#pragma once

#include <map>

#include "core/transport/transport_context.h"
#include "pump/echo_scheduler.h"

namespace fieldmesh {

/// What this pump can prove about the contact with another.
struct PumpContact {
  /// The earliest time at which its latest summary may have been signed.
  std::optional<Instant> heard_at;
  /// Set from a challenge until a summary that was signed after it.
  std::optional<Instant> challenged_at;
  /// Set while it is unreachable: the time of the roll call that it has missed.
  std::optional<Instant> unreachable_since;
};

class FreshnessTracker {
 public:
  explicit FreshnessTracker(const TransportContext& context) : context_(context) {}

  void add_pump(NodeId pump_id);
  void remove_pump(NodeId pump_id);
  const PumpContact& get_contact(NodeId pump_id) const { return peers_.at(pump_id).contact; }
  std::vector<NodeId> list_pump_ids() const;
  /// Returns since when the pump has been challenged and no summary of it has arrived.
  std::optional<Instant> find_silence_start(NodeId pump_id) const;
  void set_listed_pump_count(int count) { listed_pump_count_ = count; }
  /// Includes this pump, and the listed ones that it has not heard of yet.
  int get_pump_count() const {
    return std::max(static_cast<int>(peers_.size()) + 1, listed_pump_count_);
  }
  /// The longest time that the answer to a challenge takes, given the rate limits of the pumps and
  /// the links.
  Duration get_timeout() const;
  /// True while the new summaries of many pumps keep the links busy. A missing answer is then
  /// probably queued, and a repair would delay it further. A stolen pump counts only once.
  bool has_backlog() const;

  /// Returns the number of pumps whose latest summary has arrived after `time`.
  int count_active_pumps(Instant time) const;
  /// The time that one link takes for the latest summaries that have arrived after that instant.
  Duration compute_flood_time(Instant received_after) const;

  /// Takes a summary of `size` bytes. Of one that a later one has overtaken, only the echoes count.
  /// Returns the pumps whose bounds it has improved.
  std::vector<NodeId> handle_summary(const Summary& summary, std::size_t size);
  /// Asks the pump for a new summary, if it was last heard before `time` and no challenge is open.
  /// With `needs_echo`, the answer has an exact bound.
  void challenge_pump(NodeId pump_id, Instant time, bool needs_echo = false);
  /// Asks every pump for a recent summary, which shows all others who is missing.
  void start_roll_call();
  /// This pump's clock may have lost time, so no bound grows until an echo of its next clock id.
  void invalidate_clock();
  /// Challenges the pumps without a bound, and detects unreachable pumps.
  void run_timers();

  /// True while the first summaries of the other pumps are arriving. After a start of the whole
  /// farm each has a roll call, and one summary can answer them all.
  bool is_discovering() const;
  /// True if a challenge or an answer waits for a record.
  bool is_record_due() const;
  /// True if that must be a summary, and not a statement.
  bool needs_summary() const { return echoes_.needs_group(get_echo_rules()); }
  /// Sets the challenges and the echoes of this pump's next record, which has its clock id and its
  /// version.
  void complete_summary(Summary& summary, RecordKind kind);

 private:
  struct Peer {
    PumpContact contact;
    /// Of its latest summary.
    std::uint32_t clock_id = 0;
    SummaryVersion version = 0;
    int fragment_count = 0;
    Instant received_at{};
    SummaryVersion roll_call_version = 0;
    /// When this pump last challenged it, including by a repetition.
    std::optional<Instant> asked_at;
    /// False from a fault of either clock until the next valid echo.
    bool can_inherit = true;
    /// That challenge cannot rely on an earlier echo.
    bool needs_echo = false;
    /// Its latest one with that summary's version, until this pump has the same clock ids.
    std::optional<std::pair<GroupEcho, SummaryVersion>> group_echo;
    /// The first roll call that it has not answered.
    std::optional<Instant> expected_since;
    /// When the last attempt to get a bound began.
    Instant challenged_at{};
    unsigned challenge_count = 0;

    /// True if its later summaries get no bound without an echo.
    bool lacks_echo() const { return !contact.heard_at || !can_inherit; }
  };

  Instant get_time() const { return context_.clock.get_time(); }
  /// A later summary replaces an earlier one at the relays, so each repeats a roll call for a
  /// while.
  bool is_roll_call_open() const { return get_time() < roll_call_until_; }
  /// The time that a link takes for one frame from each pump.
  Duration get_round_time() const;
  EchoRules get_echo_rules() const;
  void start_challenge(Peer& peer, bool needs_echo);
  void expect_all_pumps();
  void take_latest_summary(Peer& peer, const Summary& summary, std::size_t size);
  /// `version` is that of the summary with `echo`.
  void apply_echo(Peer& peer, const ClockEcho& echo, SummaryVersion version);
  /// Returns false, and asks for a new echo, if `heard_at` is later than the summary's arrival.
  bool raise_bound(Peer& peer, Instant heard_at);
  /// Returns true if the peer's group echo has given a bound.
  bool match_group_echo(Peer& peer);
  /// Ends the challenges that the peer's bound answers.
  static void apply_bound(Peer& peer);
  /// Does nothing unless the peer lacks an echo.
  void repeat_challenge(Peer& peer, Duration timeout);
  void detect_silence(Peer& peer, Duration timeout, bool is_busy);
  void start_roll_call(SummaryVersion version);

  const TransportContext& context_;
  std::map<NodeId, Peer> peers_;
  EchoScheduler echoes_{context_.crypto, context_.identity.get_id()};
  /// Of this pump's last record. The origin is its version at Instant{}.
  std::optional<std::uint32_t> own_clock_id_;
  std::chrono::milliseconds version_origin_{};
  Challenges challenges_;
  /// The time of `challenges_.roll_call_version`.
  std::optional<Instant> roll_call_at_;
  Instant roll_call_until_{};
  /// When the first summary of a pump last arrived.
  std::optional<Instant> discovered_at_;
  /// When a new clock id last arrived, and since when more than one has had no echo.
  Instant new_clock_at_{};
  Instant several_clocks_at_{};
  /// Short summaries that replace long ones still wait behind those, so this never falls.
  Instant flood_ends_at_{};
  int listed_pump_count_ = 0;
  Instant signed_at_{};
  /// Another pump's roll call has arrived, and the last record is too old for those that hear it.
  bool is_presence_due_ = false;
  bool is_roll_call_due_ = false;
  bool has_new_challenge_ = true;
};

}  // namespace fieldmesh
