#include "core/identity/order_token.h"

#include <cassert>

#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

constexpr std::string_view kTokenLabel = "fieldmesh order token:";

}  // namespace

OrderToken compute_previous_token(Crypto& crypto, const RootPublicKey& root_key,
                                  const OrderToken& token) {
  assert(token.index > 0);
  const Digest hash = crypto.compute_hash(
      {to_bytes(kTokenLabel), root_key, encode_integer<2>(token.index), token.value});
  return {.index = static_cast<std::uint16_t>(token.index - 1),
          .value = take_prefix<OrderToken::Value>(hash)};
}

}  // namespace fieldmesh
