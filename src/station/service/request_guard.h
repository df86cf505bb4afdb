#pragma once

#include <httplib.h>

namespace fieldmesh::station {

/// Throws ServiceError if another site's page may have caused `request`, or if the size of its
/// body is not declared. IP addresses and localhost are always allowed as hosts.
void check_request_headers(const httplib::Request& request,
                           const std::vector<std::string>& allowed_hosts);

}  // namespace fieldmesh::station
