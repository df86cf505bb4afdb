// The values that travel over a node's local socket. docs/local-socket.md describes the protocol.
#pragma once

#include <chrono>
#include <map>
#include <optional>
#include <string>
#include <tl/expected.hpp>
#include <variant>
#include <vector>

#include "core/message.h"

namespace fieldmesh::client {

inline constexpr int kProtocolVersion = 1;
/// The socket's default file name inside the data directory.
inline constexpr std::string_view kSocketFileName = "node.sock";
/// Fits the largest order in hex.
inline constexpr std::size_t kMaxLineBytes = std::size_t{128} * 1024;
/// To one node.
inline constexpr std::size_t kMaxConnectionCount = 128;
/// In one `revocation` event, or one page of `revocations`.
inline constexpr std::size_t kMaxRevokedIdsPerLine = 8192;
inline constexpr std::chrono::seconds kDefaultValveExpiry{300};
/// How long `submit` waits for other nodes. A node that has just started finds them in this time.
inline constexpr std::chrono::seconds kDefaultSubmitTimeout{15};

using Timestamp = std::chrono::sys_time<std::chrono::microseconds>;

/// Random for each start of fieldmeshd.
enum class BootId : std::uint64_t {};

/// The first 8 bytes of a key commitment.
using KeyId = Bytes<8>;

struct RequestError {
  std::string code;
  std::string message;
};

/// The request was never written to the socket.
inline constexpr const char* kNotConnected = "not_connected";
/// The connection ended before the reply, so the request may or may not have taken effect.
inline constexpr const char* kConnectionLost = "connection_lost";
/// The node has stored the submitted order, but no other node is known to have.
inline constexpr const char* kNotReplicated = "not_replicated";

template <typename T>
using Reply = tl::expected<T, RequestError>;

/// A reading of the monotonic clock, which the processes of one boot of a host share.
struct HostTime {
  BootId host_boot{};
  std::chrono::steady_clock::time_point time;
};

struct Greeting {
  NodeId node{};
  Role role{};
  BootId boot{};
  RootPublicKey root_key{};
  HostTime accepted_at;
};

struct SendResult {
  NodeId destination{};
  MessageId message_id;
  Timestamp time;  // Just before the message was stored.
  /// On a controller, this is the current pump, and `destination` is always the identity's pump.
  NodeId receiver = destination;
};

struct InboxQuery {
  InboxCursor after{};
  /// The boot during which `after` was read. With it, the node rewinds past whatever a replaced
  /// or restored data directory has renumbered.
  std::optional<BootId> boot;
  std::optional<std::uint64_t> limit;
  bool follow = false;
  /// The messages do not count as read, so a controller keeps them.
  bool peek = false;
};

inline constexpr std::chrono::seconds kDefaultPingTimeout{10};

struct InboxItem {
  InboxMessage message;
  Timestamp time{};  // When the node read the message for this client.
  /// The messages between the client's cursor and this one, which the inbox no longer has.
  std::uint64_t skipped_count = 0;
};

struct InboxResult {
  InboxCursor cursor{};  // The `after` of the next query.
  /// The messages at the end of a controller's inbox that are lost. `cursor` is that of the last.
  std::uint64_t skipped_count = 0;
};

struct SubmitResult {
  bool is_applied = false;  // False if the node's state already covered the order.
  Epoch epoch{};
  std::uint32_t revoked_count = 0;
  std::uint32_t rotation_count = 0;
  Timestamp time;  // Just before the order was handed to the node.
  std::vector<NodeId> newly_revoked;
  /// Unrevoked neighbours that have the order on flash.
  std::vector<NodeId> stored_by;
};

struct Route {
  NodeId pump{};
  NodeId next_hop{};
  double expected_transmissions = 0;
};

/// A device that does not deliver the packets that its neighbours hand to it.
struct RouteSuspect {
  NodeId node{};
  std::vector<NodeId> reporters;
};

struct DutyKeyStatus {
  std::uint16_t serial = 0;
  std::uint32_t id_limit = 0;  // 0 after a cancellation.
  std::size_t used_count = 0;
  bool is_closed = false;
  std::uint16_t void_serial = 0;
  /// The highest serial of a closed key that is not void, or 0.
  std::uint16_t closed_serial = 0;
  /// Revoked at this node by a closed or void key, and not by the root.
  std::vector<NodeId> unproven_ids;
};

struct Status {
  NodeId node{};
  Role role{};
  std::optional<NodeId> pump;  // Controllers only.
  double uptime_s = 0;
  Epoch epoch{};
  std::optional<KeyId> key_id;  // Empty while the node has no key for `epoch`.
  bool is_key_final = false;
  std::uint32_t revoked_count = 0;
  std::uint32_t rotation_count = 0;
  bool is_reconciled = false;
  NodeId key_suspect{};
  /// Pumps only. Those with the most reporters come first.
  std::vector<RouteSuspect> route_suspects;
  std::size_t neighbor_count = 0;
  std::vector<Route> routes;
  std::size_t queued_packet_count = 0;
  std::size_t queued_message_count = 0;
  InboxCursor last_inbox_cursor{};
  std::map<std::string, std::uint32_t> drop_counts;
  /// Set from a failed write to the data directory until that store next succeeds.
  std::optional<std::string> storage_error;
  /// An order is corrupt or could not be stored. The node holds no key until it has that order.
  bool is_missing_orders = false;
  /// These four are as in a pump's QuarantineStatus.
  bool is_quarantined = false;
  bool are_revocations_unconfirmed = false;
  std::size_t witness_count = 0;
  std::size_t required_witness_count = 0;
  /// The pump has recognised a restore at its start.
  bool is_restored = false;
  std::optional<DutyKeyStatus> duty_key;
};

inline constexpr std::string_view kMissingOrdersNotice =
    "the node lacks an order that it has had. It refuses the devices that the order may revoke, "
    "and without a key all traffic, until it gets that order from a neighbour or from "
    "`fieldmesh submit`";
inline constexpr std::string_view kQuarantineNotice =
    "revocations unconfirmed: the pump's disk may predate an order, so it stores no reading and "
    "sends only closes. It waits for another pump or enough of its controllers, and for each "
    "revocation that its identity or site list shows. On a new farm, end the wait with "
    "`fieldmesh confirm-restore`. Otherwise repair the silent controllers. If that is not "
    "possible, submit an order from `fieldmesh rotate --cumulative`, so that the pump has every "
    "revocation, and then end the wait with `fieldmesh confirm-restore`";
/// An ordinary start ends its quarantine sooner.
inline constexpr std::chrono::seconds kQuarantineAlarmDelay{5};
/// Returns kQuarantineNotice with the number of witnesses, unless the pump does not wait or is
/// within kQuarantineAlarmDelay of an ordinary start.
std::optional<std::string> describe_quarantine(const Status& status);

struct EpochEvent {
  Epoch epoch{};
  KeyId key_id{};
};
struct RetireEvent {
  Epoch epoch{};
};
struct RevocationEvent {
  std::vector<NodeId> revoked;
};
struct RouteEvent {
  bool is_reachable = false;
};
struct CompletedEvent {
  NodeId destination{};
  MessageId message_id;
  MessageState state{};
  NodeId receiver = destination;  // As in SendResult.
};
/// The node restarted or compacted its event log. The events that follow restate the revocations,
/// the epoch and the route; the client calls await_message() for each of its pending messages.
struct GapEvent {};

/// The default value precedes every event.
struct EventPosition {
  std::optional<BootId> boot;
  std::uint64_t sequence = 0;
};

using EventDetail =
    std::variant<EpochEvent, RetireEvent, RevocationEvent, RouteEvent, CompletedEvent, GapEvent>;

struct Event {
  EventPosition position;
  Timestamp time;
  EventDetail detail;
};

}  // namespace fieldmesh::client
