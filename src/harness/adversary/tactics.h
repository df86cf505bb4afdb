// What the files that implement the attacks share.
#pragma once

#include "core/epoch/status_message.h"
#include "harness/adversary/attacks.h"

namespace fieldmesh::harness {

using AttackFrame = std::optional<FrameBuffer>;
using Tactic = std::function<AttackBurst(AttackContext& context, NodeId victim)>;

/// The range over which a thief varies its transmit power.
inline constexpr std::size_t kPowerSweepDb = 16;

// ---- handshake_attacks.cpp ----

AttackFrame forge_neighbor_hello(AttackContext& context, NodeId victim);
AttackFrame rejoin_with_stolen_identity(AttackContext& context, NodeId victim);
std::vector<Tactic> list_handshake_flood_tactics();

// ---- key_attacks.cpp ----

StatusMessage build_status(const AttackContext& context, const RevocationState& state);
/// Offers a key of the thief for the state that `order`, a single chunk, would lead to.
AttackBurst offer_key_with_order(AttackContext& context, NodeId victim, ByteView order);
AttackBurst offer_key_with_public_order(AttackContext& context, NodeId victim);
std::vector<Tactic> list_epoch_forgery_tactics();
std::vector<Tactic> list_key_request_tactics();
std::vector<Tactic> list_key_grinding_tactics();

// ---- order_attacks.cpp ----

/// Returns an order with a random signature for `id_count` ids from that of a neighbour on.
ByteVector forge_order(AttackContext& context, std::uint32_t id_count,
                       const std::optional<OrderToken>& token = {});
AttackFrame replay_order_chunk(AttackContext& context, NodeId victim);
AttackFrame broadcast_forged_order(AttackContext& context, NodeId victim);
AttackFrame broadcast_altered_chunk(AttackContext& context, NodeId victim);
AttackBurst forge_from_overheard_order(AttackContext& context, NodeId victim);
std::vector<Tactic> list_order_replay_tactics();
std::vector<Tactic> list_order_race_tactics();

// ---- duty_attacks.cpp ----

std::vector<Tactic> list_duty_key_tactics();

// ---- fetch_attacks.cpp ----

std::vector<Tactic> list_fetch_stalling_tactics();

// ---- routing_attacks.cpp ----

std::vector<Tactic> list_receipt_forgery_tactics();
std::vector<Tactic> list_framing_tactics();

// ---- update_attacks.cpp ----

std::vector<Tactic> list_update_tactics();

// ---- wake_attacks.cpp ----

/// Uses up the wake token of the newest signed order.
AttackBurst start_newest_wave(AttackContext& context, NodeId victim);
AttackBurst build_false_wake(AttackContext& context, NodeId victim);

}  // namespace fieldmesh::harness
