#include "station/service_error.h"

namespace fieldmesh::station {

client::RequestError describe_exception(const std::exception& exception) {
  if (const auto* error = dynamic_cast<const ServiceError*>(&exception)) {
    return {error->get_code(), error->what()};
  }
  if (const auto* error = dynamic_cast<const client::RequestFailure*>(&exception)) {
    return {error->get_code(), error->what()};
  }
  return {kInternalError, exception.what()};
}

std::string serialize_json(const Json& json) {
  return json.dump(-1, ' ', false, Json::error_handler_t::replace);
}

}  // namespace fieldmesh::station
