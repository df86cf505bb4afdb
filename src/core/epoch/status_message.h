// The payload of kStatus: a node's state, and its key wrapped for the receiver.
#pragma once

#include "core/epoch/key_wrap.h"
#include "core/link/link_keys.h"

namespace fieldmesh {

struct StatusMessage {
  struct Key {
    KeyCommitment commitment{};
    KeyWrap wrap{};
  };

  bool is_query = false;   // The receiver answers with its own status.
  std::int8_t snr_db = 0;  // Of the receiver's frames at the sender.
  std::uint32_t boot_id = 0;
  std::uint32_t beacon_counter = 0;
  Epoch epoch{};
  StateDigest digest{};
  std::optional<Key> key;
  /// The sender may lack an order that it once had, so its digest does not confirm a state.
  bool is_unconfirmed = false;
  /// The sender stores an order that names the final key of its state.
  bool has_final_key_order = false;
  /// RestartWatch::get_radius().
  std::uint8_t restart_radius = 0;
  /// RestartWatch::get_age_s(). It is sent only with a `restart_radius` above 0.
  std::uint8_t restart_age_s = 0;
};

LinkPayload encode_status(const StatusMessage& status);
[[nodiscard]] std::optional<StatusMessage> parse_status(ByteView payload);

}  // namespace fieldmesh
