// Bounds the age of each pump's latest summary, without trusting a relay or a wall clock.
//
// A summary that echoes one of this pump's was signed after it. The versions of later summaries
// count time on their pump's clock, so they inherit that bound, and need no round trip.
#pragma once

#include <deque>
#include <map>

#include "core/transport/transport_context.h"
#include "pump/boot_set.h"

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

  void handle_summary(const SignedSummary& summary);
  /// Asks the pump for a new summary, if it was last heard before `time` and no challenge is open.
  void challenge_pump(NodeId pump_id, Instant time);
  /// Asks every pump for a new summary, which shows all others who is missing.
  void start_roll_call();
  /// Repeats the challenge of inexact bounds, and detects unreachable pumps.
  void run_timers();

  /// True while the first summaries of the other pumps are arriving. After a start of the whole
  /// farm each has a roll call, and one summary can answer them all.
  bool is_discovering() const;
  /// True if a challenge or an echo waits for a summary.
  bool is_summary_due() const { return has_new_challenge_ || has_new_echo_; }
  /// Sets the challenge and the echoes of this pump's next summary.
  void complete_summary(Summary& summary);
  void record_own_summary(const SignedSummary& summary);

 private:
  struct Echo {
    SummaryToken token{};
    Instant received_at{};
    /// A BootEcho can stand for it.
    bool is_of_boot = false;
  };
  struct Peer {
    PumpContact contact;
    /// Of its latest summary.
    std::uint32_t clock_id = 0;
    SummaryVersion version = 0;
    int fragment_count = 0;
    Instant received_at{};
    /// An upper bound of the time by which `contact.heard_at` is early.
    std::optional<Duration> bound_error;
    /// The last ones that this pump has taken.
    std::uint8_t roll_call_serial = 0;
    std::optional<std::uint8_t> challenge_serial;
    /// When this pump last challenged it, including by a repetition.
    std::optional<Instant> asked_at;
    std::optional<Echo> echo;
    /// Its latest one with that summary's version, until this pump has the same set of boots.
    std::optional<std::pair<BootEcho, SummaryVersion>> boot_echo;
    /// When its challenge arrived. The echo is repeated for a timeout from then.
    Instant answer_due_at{};
    /// The first roll call that it has not answered.
    std::optional<Instant> expected_since;
    /// When the last attempt to get an exact bound began.
    std::optional<Instant> challenged_at;
    unsigned challenge_count = 0;
  };

  /// A later summary replaces an earlier one at the relays, so each repeats a roll call for a
  /// while.
  bool is_roll_call_open() const;
  /// The time that one link takes for the latest summaries that have arrived after that instant.
  Duration compute_flood_time(Instant received_after) const;
  void start_challenge(Peer& peer);
  void expect_all_pumps();
  void update_bound(Peer& peer, const Summary& summary);
  void match_boot_echo(Peer& peer);
  /// Ends the challenges that the peer's bound answers.
  static void apply_bound(Peer& peer);
  void add_echoes(Summary& summary);
  void record_challenge(Peer& peer, const SignedSummary& summary);

  const TransportContext& context_;
  std::map<NodeId, Peer> peers_;
  BootSet boots_{context_.crypto};
  /// The tokens of this boot's latest summaries, with the times of their signatures.
  std::deque<std::pair<SummaryToken, Instant>> own_tokens_;
  std::uint8_t roll_call_serial_ = 0;
  std::uint8_t challenge_serial_ = 0;
  std::optional<Instant> roll_call_at_;
  /// When a discovery last extended the roll call.
  std::optional<Instant> roll_call_extended_at_;
  /// When the first summary of a pump last arrived.
  std::optional<Instant> discovered_at_;
  /// Short summaries that replace long ones still wait behind those, so this never falls.
  Instant flood_ends_at_{};
  int listed_pump_count_ = 0;
  /// A new boot needs an echo from every pump.
  bool is_roll_call_due_ = true;
  bool has_new_challenge_ = true;
  bool has_new_echo_ = false;
};

}  // namespace fieldmesh
