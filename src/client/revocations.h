// Reads the pages of the `revocations` method.
#pragma once

#include "client/protocol_json.h"

namespace fieldmesh::client {

/// Returns one result with every assignment. `send_request` takes a request and returns a
/// tl::expected of its result.
template <typename Sender>
auto fetch_revocations(const Sender& send_request) -> std::invoke_result_t<Sender, Json> {
  for (;;) {
    FIELDMESH_TRY_ASSIGN(Json state, send_request(Json{{"method", "revocations"}}));
    for (Json first_id = state.value("next", Json());;) {
      if (first_id.is_null()) return state;
      const Json request{{"method", "revocations"}, {"first", first_id}};
      FIELDMESH_TRY_ASSIGN(const Json page, send_request(request));
      if (page.at("state_digest") != state.at("state_digest")) break;  // An order has arrived.
      for (const Json& entry : page.at("assignments")) state.at("assignments").push_back(entry);
      first_id = page.at("next");
    }
  }
}

}  // namespace fieldmesh::client
