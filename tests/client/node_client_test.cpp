#include "client/node_client.h"

#include <gmock/gmock.h>

#include <asio/write.hpp>

#include "client/protocol_json.h"
#include "client/socket_address.h"
#include "support/temporary_directory.h"

namespace fieldmesh::client {
namespace {

using testing::ElementsAre;
using testing::IsEmpty;
using Protocol = asio::local::stream_protocol;

constexpr std::string_view kGreeting =
    R"({"protocol":1,"node":7,"role":"pump","boot":"0000000000000001","accepted_us":0,)"
    R"("host_boot":"0000000000000002",)"
    R"("root_key":"0000000000000000000000000000000000000000000000000000000000000000"})";

/// A client with two open requests to a scripted node.
struct NodeClientTest : testing::Test {
  NodeClientTest() {
    client->connect(path, [this](const Reply<Greeting>& reply) {
      outcomes.push_back(reply ? "greeting" : reply.error().code);
    });
    for (int count = 0; count < 2; ++count) {
      client->await_message(NodeId{1}, {}, [this](const Reply<MessageState>& reply) {
        outcomes.emplace_back(reply ? get_state_name(*reply) : reply.error().code);
      });
    }
    acceptor.accept(node);
  }

  void write_line(std::string_view line) {
    asio::write(node, asio::buffer(std::string(line) + '\n'));
    io_context.poll();
  }

  TemporaryDirectory directory;
  std::filesystem::path path = directory.get_path() / kSocketFileName;
  asio::io_context io_context;
  Protocol::acceptor acceptor{io_context, resolve_socket_address(path).value().endpoint};
  Protocol::socket node{io_context};
  std::optional<NodeClient> client{io_context};
  std::vector<std::string> outcomes;
};

TEST_F(NodeClientTest, MatchesRepliesOutOfOrderAndFailsTheRestOnClose) {
  write_line(kGreeting);
  write_line(R"({"id":2,"result":{"state":"failed"}})");
  node.close();
  io_context.run();
  EXPECT_THAT(outcomes, ElementsAre("greeting", "failed", kConnectionLost));
}

TEST_F(NodeClientTest, SendsNothingToAnotherProtocolVersion) {
  write_line(R"({"protocol":2})");
  io_context.run();
  EXPECT_THAT(outcomes, ElementsAre(kNotConnected, kNotConnected, kNotConnected));
  EXPECT_EQ(node.available(), 0);
}

TEST_F(NodeClientTest, InvalidReplyEndsTheConnection) {
  write_line(kGreeting);
  write_line(R"({"id":1,"result":{"state":5}})");
  io_context.run();
  EXPECT_THAT(outcomes, ElementsAre("greeting", kConnectionLost, kConnectionLost));
}

TEST_F(NodeClientTest, DestructionSilencesHandlersOfEarlierConnectionsToo) {
  client->connect(path, [this](const Reply<Greeting>&) { outcomes.emplace_back("reconnected"); });
  client.reset();
  io_context.run();
  EXPECT_THAT(outcomes, IsEmpty());
}

}  // namespace
}  // namespace fieldmesh::client
