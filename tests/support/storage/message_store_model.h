// A reference model of MessageStore that never evicts, and operations that run on both.
#pragma once

#include <string>
#include <vector>

#include "core/transport/flash_message_store.h"
#include "support/storage/flash_faults.h"

namespace fieldmesh {

inline constexpr NodeId kModelPump{3};
inline constexpr StreamId kModelStream{0x0102030405060708};

/// Of the application log's pages, one is free and the newest may hold a single message. The others
/// hold at least as many messages as fit when each has the largest record.
inline constexpr std::size_t kMinHeldApplicationCount =
    (kInboxApplicationRegion.page_count - 2) *
        (kPageCapacityBytes / get_record_bytes(24 + kMaxPayloadBytes)) +
    1;

/// The payload is `size` copies of a byte that depends on `index`, and includes 0x00 and 0xFF.
inline std::vector<std::uint8_t> make_payload(std::size_t index, std::size_t size) {
  return std::vector<std::uint8_t>(size, static_cast<std::uint8_t>(index % 6 * 51));
}

inline SequenceNumber to_sequence(std::size_t index) {
  return SequenceNumber{static_cast<std::uint32_t>(index)};
}

enum class Action : std::uint8_t { kSend, kAcknowledge, kFail, kOpenStream, kReceive, kSaveValve };

struct MessageStoreModel {
  struct Sent {
    std::size_t size;
    MessageState state;
  };
  struct Received {
    std::size_t size;
    MessageId id;

    /// Valve messages are short.
    MessageKind get_kind() const {
      return size < 3 ? MessageKind::kValve : MessageKind::kApplication;
    }
  };

  /// Applies the action to the model unconditionally, and returns whether `store` accepted it.
  /// `size` is a payload size. A completion does nothing if it is 0.
  bool apply_action(MessageStore& store, Action action, std::size_t size);
  /// Returns the first difference from `store`, or an empty string. Compares at most
  /// `message_count` of the newest messages in each direction.
  std::string find_difference(const MessageStore& store,
                              std::size_t message_count = SIZE_MAX) const;

  std::vector<Sent> outbox;
  std::size_t first_queued = 0;
  std::vector<Received> inbox;
  InboxMarks marks;
  /// That of the next received message. A valve message takes one too, but moves no mark.
  MessageId next_id;
  ValveRecord valve_record;
};

}  // namespace fieldmesh
