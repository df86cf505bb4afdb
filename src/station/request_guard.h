// Keeps the pages of other sites from using a browser to reach the station.
#pragma once

#include "station/http_message.h"

namespace fieldmesh::station {

/// Throws ServiceError if another site's page may have caused `request`. IP addresses and localhost
/// are always allowed as hosts. `is_static_file` is true if the response holds no data of the farm.
void check_request_source(const HttpRequest& request, const std::vector<std::string>& allowed_hosts,
                          bool is_static_file);

}  // namespace fieldmesh::station
