#include "station/request_guard.h"

#include <asio/ip/address.hpp>

#include "host/text.h"

namespace fieldmesh::station {
namespace {

std::string get_host_name(const std::string& authority) {
  if (authority.starts_with('[')) return authority.substr(1, authority.find(']') - 1);
  return authority.substr(0, authority.find(':'));
}

// DNS rebinding needs a name that the attacker controls, which an IP address is not.
void check_host(const std::string& authority, const std::vector<std::string>& allowed_hosts) {
  const std::string name = get_host_name(authority);
  std::error_code error;
  asio::ip::make_address(name, error);
  if (!error || name == "localhost" ||
      std::any_of(allowed_hosts.begin(), allowed_hosts.end(),
                  [&](const std::string& host) { return to_lower_case(host) == name; }))
    return;
  throw ServiceError("forbidden", "host {:?} is not allowed; see --allow-host", authority);
}

[[noreturn]] void refuse_cross_origin_request() {
  throw ServiceError("forbidden", "cross-origin requests are not allowed");
}

/// A proxy replaces Host or drops its port, so only the browser can tell that `origin` is the
/// station's. It sends Sec-Fetch-Site only over TLS and to loopback addresses. It sends a custom
/// header to another origin only after a CORS preflight, which the station never grants.
bool is_origin_confirmed(const HttpRequest& request, const std::string& origin) {
  return request.get_header("sec-fetch-site") == "same-origin" ||
         to_lower_case(request.get_header("fieldmesh-origin")) == origin;
}

}  // namespace

void check_request_source(const HttpRequest& request, const std::vector<std::string>& allowed_hosts,
                          bool is_static_file) {
  const std::string host = to_lower_case(request.get_header("host"));
  check_host(host, allowed_hosts);
  // Other sites may link to the console. A page on another port counts as same-site.
  const std::string site = request.get_header("sec-fetch-site");
  if (request.path != "/" && (site == "cross-site" || site == "same-site"))
    refuse_cross_origin_request();

  if (!request.headers.contains("origin")) return;
  const std::string origin = to_lower_case(request.get_header("origin"));
  if (!origin.starts_with("http://") && !origin.starts_with("https://"))
    refuse_cross_origin_request();
  const std::string authority = origin.substr(origin.find("//") + 2);
  if (authority == host) return;
  // The request for a script module has an Origin, but cannot have a custom header.
  if (!is_static_file && !is_origin_confirmed(request, origin)) refuse_cross_origin_request();
  check_host(authority, allowed_hosts);
}

}  // namespace fieldmesh::station
