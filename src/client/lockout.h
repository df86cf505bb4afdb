// Decides whether the whole farm has confirmed a pump's revocation state.
//
// The site list says who must confirm, and the pumps' summaries say who has. A controller counts
// once any pump has authenticated it under that state, so no planned, pending or finished move
// between pumps can drop it from the count.
#pragma once

#include <functional>
#include <set>

#include "client/protocol_json.h"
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
};

struct Lockout {
  Timestamp time;  // On the pump's clock.
  Epoch epoch{};
  bool is_pump_revoked = false;
  bool has_site_list = false;
  /// Another pump has reported more devices than this one stores.
  bool has_dropped_devices = false;
  std::vector<NamedDevice> revoked;  // Newest first.
  /// The site list has replaced these devices, but they still get every key.
  std::vector<NamedDevice> replaced_not_revoked;
  std::size_t pump_count = 0;
  std::size_t controller_count = 0;
  /// Spares that no pump has heard. They are in neither count above.
  std::size_t spare_count = 0;
  std::vector<NamedDevice> required_not_revoked;
  std::vector<UnconfirmedDevice> unconfirmed_pumps;
  std::vector<UnconfirmedDevice> unconfirmed_controllers;  // The longest silent first.

  bool is_complete() const;
};

/// What every interface shows.
struct Verdict {
  std::string_view answer;
  std::string reason;
};

Verdict make_verdict(const Lockout& lockout);

/// Sends one request to a pump's fieldmeshd.
using RequestSender = std::function<Result<Json>(const Json& request)>;

struct LockoutQuery {
  /// Devices that must be among the revoked ones.
  std::vector<NodeId> required_ids;
};

/// The result is complete only if every other pump has answered during this call.
[[nodiscard]] Result<Lockout> query_lockout(const RequestSender& send_request,
                                            const std::vector<Site>& sites,
                                            const LockoutQuery& query = {});

/// Returns the pumps and controllers that this pump has heard, or that other pumps have reported.
[[nodiscard]] Result<std::set<NodeId>> list_heard_ids(const RequestSender& send_request);

/// Lists at most `max_controller_count` of the unconfirmed controllers.
Json encode_lockout(const Lockout& lockout, std::size_t max_controller_count = SIZE_MAX);

}  // namespace fieldmesh::client
