#include "authority/duty_key.h"

#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

constexpr std::string_view kDutySeedLabel = "fieldmesh duty signing seed:";
constexpr std::string_view kDutyChainLabel = "fieldmesh duty token chain end:";

static_assert(kDutyAnchorIndex + kMaxDutyIdCount * kTokenIndexStep < kMaxTokenIndex);

}  // namespace

DutyKey::DutyKey(const DutySecret& secret, const RootPublicKey& root_key)
    : signing_key_(crypto_.compute_prf(secret, {to_bytes(kDutySeedLabel)})),
      token_chain_(root_key, take_prefix<TokenChain::SecretValue>(
                                 crypto_.compute_prf(secret, {to_bytes(kDutyChainLabel)}))) {}

Delegation DutyKey::make_delegation(std::uint32_t id_limit, NodeId last_id) const {
  return {id_limit, last_id, signing_key_.get_public_key(),
          token_chain_.compute_token(kDutyAnchorIndex).value};
}

SignedOrder DutyKey::sign_revocation(std::uint16_t serial, const NodeIdSet& ids,
                                     std::size_t order_number) const {
  DutyWords words;
  for (const NodeId id : ids) Writer(words).write_node_id(id);
  OrderContents contents{.kind = OrderKind::kDuty, .duty_serial = serial, .duty_words = words};
  if (const std::size_t index = kDutyAnchorIndex + order_number * kTokenIndexStep;
      index < kMaxTokenIndex) {
    contents.token = token_chain_.compute_token(static_cast<std::uint16_t>(index));
  }
  SignedOrder order{ByteVector(contents.get_layout().get_total_size()), {ids.begin(), ids.end()}};
  encode_order(crypto_, signing_key_, contents, order.bytes);
  return order;
}

}  // namespace fieldmesh
