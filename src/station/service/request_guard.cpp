#include "station/service/request_guard.h"

#include <asio/ip/address.hpp>

#include "station/service/service_error.h"

namespace fieldmesh::station {
namespace {

std::string get_host_name(const std::string& authority) {
  if (authority.starts_with('[')) return authority.substr(1, authority.find(']') - 1);
  return authority.substr(0, authority.find(':'));
}

// DNS rebinding needs a name that the attacker controls, which an IP address is not.
bool is_host_allowed(const std::string& name, const std::vector<std::string>& allowed_hosts) {
  std::error_code error;
  asio::ip::make_address(name, error);
  return !error || name == "localhost" ||
         std::any_of(allowed_hosts.begin(), allowed_hosts.end(),
                     [&](const std::string& host) { return to_lower_case(host) == name; });
}

bool is_cross_origin(const httplib::Request& request, const std::string& authority) {
  if (request.has_header("Origin")) {
    const std::string origin = to_lower_case(request.get_header_value("Origin"));
    if (origin != "http://" + authority && origin != "https://" + authority) return true;
  }
  // Other sites may link to the console. A page on another port counts as same-site.
  const std::string site = request.get_header_value("Sec-Fetch-Site");
  return request.path != "/" && (site == "cross-site" || site == "same-site");
}

}  // namespace

void check_request_headers(const httplib::Request& request,
                           const std::vector<std::string>& allowed_hosts) {
  const std::string authority = to_lower_case(request.get_header_value("Host"));
  if (!is_host_allowed(get_host_name(authority), allowed_hosts)) {
    throw ServiceError("forbidden", "host {:?} is not allowed; see --allow-host", authority);
  }
  if (is_cross_origin(request, authority)) {
    throw ServiceError("forbidden", "cross-origin requests are not allowed");
  }
  // The library applies its size limit only to Content-Length.
  if (request.has_header("Transfer-Encoding") || request.has_header("Content-Encoding") ||
      (request.method != "GET" && request.method != "HEAD" &&
       !request.has_header("Content-Length"))) {
    throw ServiceError(kBadRequest, "a body must have a Content-Length and no encoding");
  }
}

}  // namespace fieldmesh::station
