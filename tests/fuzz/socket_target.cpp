// One line of the local socket, as the daemon and as a client parse it.
#include "client/request.h"
#include "fuzz/fuzz_target.h"

namespace fieldmesh::fuzz {
namespace {

using client::Json;
using Replies =
    std::tuple<client::RequestError, client::Greeting, client::SendResult, client::InboxItem,
               client::InboxResult, client::SubmitResult, client::Status, client::Event>;

/// Any exception but RequestFailure would end the daemon, as would one from encoding the reply.
template <typename Field>
void parse_request(std::string_view line, const char* field_name) {
  try {
    client::Request request(line);
    request.take_optional<Field>(field_name);
    request.reject_unknown_fields();
  } catch (const client::RequestFailure& failure) {
    Json(client::RequestError{failure.get_code(), failure.what()}).dump();
  }
}

template <typename Reply>
void parse_reply(const Json& json, Reply reply) {
  try {
    json.get_to(reply);
  } catch (const std::exception&) {
    return;
  }
  const Json encoded = reply;
  check_property(Json(encoded.get<Reply>()) == encoded, "a reply does not survive a round trip");
}

void run_socket_input(ByteView input) {
  const std::string_view line = to_string_view(input);
  parse_request<std::uint64_t>(line, "id");
  parse_request<std::string>(line, "method");
  parse_request<bool>(line, "follow");
  parse_request<std::chrono::seconds>(line, "duration_s");
  parse_request<ByteVector>(line, "payload");
  parse_request<NodeId>(line, "destination");
  parse_request<MessageId>(line, "message_id");
  parse_request<client::BootId>(line, "boot_id");
  const Json json = Json::parse(line, nullptr, /*allow_exceptions=*/false);
  std::apply([&](const auto&... replies) { (parse_reply(json, replies), ...); }, Replies{});
}

Seeds generate_socket_seeds() {
  Seeds seeds;
  seeds.add_text(R"({"id":1,"method":"send","destination":2,"payload":"00ff"})");
  seeds.add_text(R"({"message_id":"0123456789abcdef-7","duration_s":60})");
  seeds.add_text(R"({"follow":true,"boot_id":"0123456789abcdef"})");
  Replies examples;
  std::get<client::Event>(examples).position.boot = client::BootId{};
  std::apply([&](const auto&... replies) { (seeds.add_text(Json(replies).dump()), ...); },
             examples);
  return seeds;
}

}  // namespace

const FuzzTarget kSocketTarget{"socket", run_socket_input, generate_socket_seeds};

}  // namespace fieldmesh::fuzz
