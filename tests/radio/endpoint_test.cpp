#include "radio/udp/endpoint.h"

#include <gtest/gtest.h>

namespace fieldmesh::radio {
namespace {

TEST(EndpointTest, NumericAddressesRoundTrip) {
  for (const std::string_view text : {"127.0.0.1:7400", "127.0.0.1:0", "[::1]:65535"}) {
    EXPECT_EQ(format_endpoint(resolve_endpoint(text).value()), text);
  }
}

TEST(EndpointTest, RejectsAMissingHostAndAnInvalidPort) {
  for (const std::string_view text : {"", "7400", ":7400", "127.0.0.1", "127.0.0.1:", "[::1]",
                                      "127.0.0.1:65536", "127.0.0.1:-1", "127.0.0.1:74x"}) {
    EXPECT_FALSE(resolve_endpoint(text)) << text;
  }
}

}  // namespace
}  // namespace fieldmesh::radio
