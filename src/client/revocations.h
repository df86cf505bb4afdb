// Reads the pages of the `revocations` method.
#pragma once

#include "client/protocol_json.h"

namespace fieldmesh::client {

/// Returns one result with every revoked id and assignment. `send_request` takes a request and
/// returns a tl::expected of its result.
template <typename Sender>
auto fetch_revocations(const Sender& send_request) -> std::invoke_result_t<Sender, Json> {
  for (;;) {
    FIELDMESH_TRY_ASSIGN(Json state, send_request(Json{{"method", "revocations"}}));
    Json first_id = state.value("next", Json());
    for (Json offset = state.value("next_revoked_offset", Json());;) {
      const bool has_more_ids = !offset.is_null();
      if (!has_more_ids && first_id.is_null()) return state;
      Json request{{"method", "revocations"}};
      request[has_more_ids ? "revoked_offset" : "first"] = has_more_ids ? offset : first_id;
      FIELDMESH_TRY_ASSIGN(const Json page, send_request(request));
      if (page.at("state_digest") != state.at("state_digest")) break;  // An order has arrived.
      const char* const field = has_more_ids ? "revoked" : "assignments";
      for (const Json& entry : page.at(field)) state.at(field).push_back(entry);
      if (has_more_ids) {
        offset = page.value("next_revoked_offset", Json());
      } else {
        first_id = page.at("next");
      }
    }
  }
}

}  // namespace fieldmesh::client
