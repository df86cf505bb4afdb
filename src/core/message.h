// Messages as a node's clients see them.
#pragma once

#include <compare>
#include <cstdint>
#include <string_view>

#include "core/base/static_vector.h"
#include "core/base/types.h"
#include "core/limits.h"

namespace fieldmesh {

/// The random name of the stream that one boot of a sender starts.
enum class StreamId : std::uint64_t {};
enum class SequenceNumber : std::uint32_t {};

constexpr SequenceNumber operator+(SequenceNumber sequence, std::size_t count) {
  return SequenceNumber{to_underlying(sequence) + static_cast<std::uint32_t>(count)};
}
constexpr std::size_t operator-(SequenceNumber later, SequenceNumber earlier) {
  return to_underlying(later) - to_underlying(earlier);
}

/// Unique among the messages from one sender to one destination.
struct MessageId {
  StreamId stream{};
  SequenceNumber sequence{};

  auto operator<=>(const MessageId&) const = default;
};

/// A pump's wall time, in ticks of kPumpTimeTick since 1970. It has 40 bits; 0 is unknown.
enum class PumpTime : std::uint64_t {};
inline constexpr Duration kPumpTimeTick = 4ms;

constexpr PumpTime get_successor(PumpTime time) { return PumpTime{to_underlying(time) + 1}; }

/// A controller's boot clock, rounded down.
using Uptime = std::chrono::duration<std::uint32_t>;

/// Selects the consumer at the destination. A controller's kinds share one stream.
enum class MessageKind : std::uint8_t {
  kApplication = 0,
  kValve = 1,
  /// Only in a pump's inbox: an application message that may have been sent before earlier ones in
  /// the inbox. See docs/transport.md#unordered-readings.
  kUnordered = 2,
  /// Only in a pump's inbox: an application message that it has stored as a standby. The
  /// controller's owner gets it too. See docs/transport.md#failover.
  kStandby = 3,
};

using Payload = ByteBuffer<kMaxPayloadBytes>;

/// A position in a node's inbox. It increases with each stored message; 0 precedes the first.
enum class InboxCursor : std::uint64_t {};

struct InboxMessage {
  InboxCursor cursor{};
  NodeId source{};
  MessageId id;
  MessageKind kind{};
  Payload payload;
  /// Only in a pump's inbox: when the source accepted the message, to about a second.
  PumpTime sent_at{};
  /// How far `sent_at` can be wrong; zero if that is unknown.
  std::chrono::duration<std::uint32_t, std::milli> sent_error{};
};

enum class SendError : std::uint8_t {
  kPayloadTooLarge,
  kInvalidDestination,
  kDestinationRevoked,
  kSenderRevoked,
  kOutboxFull,
  kStorageFailure,
  kInvalidValveCommand,
  kIdentityCloned,
  /// The write failed and could not be undone, so a later boot may find the message and deliver it.
  kOutcomeUnknown,
  kVersionConflict,
  kStandbyOnly,
};

std::string_view describe_send_error(SendError error);

enum class MessageState : std::uint8_t {
  kUnknown,       // Not in this node's store.
  kQueued,        // In the durable outbox.
  kAcknowledged,  // The destination has stored it durably.
  kFailed,        // A disk fault or a revocation prevents an acknowledgement.
  kUnordered,     // The destination has stored it durably, as MessageKind::kUnordered.
};

}  // namespace fieldmesh
