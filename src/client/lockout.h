// Decides whether the whole farm has confirmed a pump's revocation state.
//
// The site list says who must confirm, and the pumps' summaries say who has. A controller counts
// once any pump has authenticated it under that state, so no planned, pending or finished move
// between pumps can drop it from the count.
#pragma once

#include <set>

#include "client/pump_summaries.h"
#include "host/site.h"

namespace fieldmesh::client {

struct NamedDevice {
  NodeId id{};
  std::string site;
};

struct UnconfirmedDevice : NamedDevice {
  enum class Reason : std::uint8_t {
    kNeverSeen,
    kOtherState,
    kUnknown,  // A controller whose pump has sent no summary for this state.
    // Pumps only.
    kCounting,     // It has the state, but its summary is not complete yet.
    kUnreachable,  // It may hold an order that this pump lacks.
    kRestored,     // This pump's own state may be older than the farm's.
  };

  Reason reason{};
  /// The last time that the device was heard, or with kUnknown its pump.
  std::optional<Timestamp> last_seen_at;
  /// Of a controller: the pump that heard it last, or else the one in the site list.
  NodeId pump_id{};
  /// No pump had heard it for longer than its keepalive interval when the order arrived.
  bool was_silent = false;
  bool is_out_of_service = false;
  /// Pumps only.
  bool is_in_contact = false;
};

struct Lockout {
  Timestamp time;  // On the pump's clock.
  Epoch epoch{};
  /// Silence is then judged at the order that revoked them, and otherwise at the latest one.
  bool names_devices = false;
  bool is_pump_revoked = false;
  bool has_site_list = false;
  /// Another pump has reported more devices than this one stores.
  bool has_dropped_devices = false;
  std::vector<NamedDevice> revoked;  // The queried devices, and then the newest first.
  /// The site list has replaced these devices, but they still get every key.
  std::vector<NamedDevice> replaced_not_revoked;
  /// Revoked here by a duty key that is closed or void. The state's key does not exclude them.
  std::vector<NamedDevice> unproven;
  /// If not 0, other nodes may refuse ids from this duty key that the pump lacks.
  std::uint16_t closed_duty_serial = 0;
  std::size_t pump_count = 0;
  std::size_t controller_count = 0;
  /// Spares that no pump has heard. They are in neither count above.
  std::size_t spare_count = 0;
  std::vector<NamedDevice> required_not_revoked;
  std::vector<UnconfirmedDevice> unconfirmed_pumps;
  std::vector<UnconfirmedDevice> unconfirmed_controllers;  // The longest silent first.
  /// The answer waits for the pumps that it has just asked.
  bool is_pending = false;

  /// Every device has confirmed.
  bool is_complete() const;
  /// Every device has confirmed, was silent before the order, or is out of service.
  bool is_final() const;
};

/// What every interface shows.
struct Verdict {
  std::string_view answer;
  std::string reason;
};

Verdict make_verdict(const Lockout& lockout);

/// Says what the root must do about a closed duty key, or else about unproven ids. `devices` names
/// those ids. Returns nullopt if `closed_serial` is 0 and `devices` is empty.
std::optional<std::string> describe_unproven_revocations(std::uint16_t closed_serial,
                                                         std::string_view devices);

struct LockoutQuery {
  /// Devices that must be among the revoked ones.
  std::vector<NodeId> required_ids;
  /// LockoutWatcher::poll_final_answer() waits until the pump has this epoch.
  Epoch min_epoch{};

  /// False if the question is about the farm's latest order, whichever that is.
  bool names_order() const { return !required_ids.empty() || min_epoch != Epoch{}; }
};

/// What counts as contact with another pump during a question.
struct QuestionWindow {
  /// A summary that was signed since then.
  Uptime start{};
  /// Or a new table that has arrived since then, and is at most a challenge timeout older. It says
  /// nothing about later orders, so only a question that names its order can accept it.
  bool accepts_table_in_flight = false;
};

/// One question to a pump, which takes several polls. An answer is final only if every other pump
/// in contact has shown its state since the first poll.
class LockoutWatcher {
 public:
  /// `sites` must outlive the watcher.
  LockoutWatcher(const std::vector<Site>& sites, LockoutQuery query)
      : sites_(sites), query_(std::move(query)) {}

  [[nodiscard]] Result<Lockout> poll_answer(const RequestSender& send_request);
  /// Returns only a final answer. While there cannot be one, it takes one small request.
  [[nodiscard]] Result<std::optional<Lockout>> poll_final_answer(const RequestSender& send_request);

 private:
  QuestionWindow update_window(const PumpSummaries& summaries);

  const std::vector<Site>& sites_;
  LockoutQuery query_;
  std::optional<Uptime> started_at_;
  Uptime polled_at_{};
  /// The last answer was pending, so the next one waits for the same challenge.
  bool has_challenged_ = false;
  /// The revision that poll_answer() last counted, and when the result may change without another.
  std::optional<std::uint64_t> counted_revision_;
  Uptime recount_at_{};
};

/// Polls until the answer is not pending.
[[nodiscard]] Result<Lockout> query_lockout(const RequestSender& send_request,
                                            const std::vector<Site>& sites,
                                            const LockoutQuery& query = {});
/// Polls until the answer is final, or until `deadline` has passed and it is not pending.
[[nodiscard]] Result<Lockout> wait_for_lockout(const RequestSender& send_request,
                                               const std::vector<Site>& sites,
                                               const LockoutQuery& query,
                                               std::chrono::steady_clock::time_point deadline);

/// Returns the pumps and controllers that this pump has heard, or that other pumps have reported.
[[nodiscard]] Result<std::set<NodeId>> list_heard_ids(const RequestSender& send_request);

/// Lists at most `max_controller_count` of the unconfirmed controllers.
Json encode_lockout(const Lockout& lockout, std::size_t max_controller_count = SIZE_MAX);

}  // namespace fieldmesh::client
