#pragma once

#include "station/http_message.h"
#include "station/station_context.h"

namespace fieldmesh::station {

/// Each lane has its own threads, so a request waits only for others of its lane.
enum class HttpLane : std::uint8_t {
  /// Passes commands to the CommandDispatcher, in order of arrival.
  kCommand,
  /// A pause, a resumption or a deletion of a program, in order of arrival. None calls the node.
  kProgramChange,
  /// Definitions of programs, and settings.
  kConfiguration,
  /// Orders and pings, which wait for the mesh.
  kMesh,
  /// Status and metrics, which must report a stalled node.
  kHealth,
  /// Queries that wait for the other pumps' answers.
  kLockout,
  /// The other queries that call the node.
  kNode,
  /// Queries that answer without the node.
  kDatabase
};

struct HttpRoute {
  /// A GET route also serves HEAD. A POST route needs the token.
  std::string_view method;
  /// One `*` may stand for a controller's id.
  std::string_view path;
  HttpLane lane;
  /// Calls the responder or throws.
  std::function<void(const HttpRequest&, const HttpResponder&)> handle_request;
  /// Equal requests can share a response, unless it is streamed or has an effect.
  bool is_shareable = false;

  bool matches_request(const HttpRequest& request) const;
};

/// Returns the requests of docs/station-api.md, except for the static files.
std::vector<HttpRoute> list_http_routes(StationContext& station);

}  // namespace fieldmesh::station
