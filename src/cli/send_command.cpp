#include "cli/commands.h"
#include "cli/node_connection.h"
#include "host/file.h"
#include "host/text.h"

namespace fieldmesh {
namespace {

using client::NodeClient;

struct SendOptions {
  ConnectionOptions connection;
  SelectorOptions destination;
  std::string payload;
  bool is_hex = false;
  bool is_file = false;
  bool should_wait = false;
};

Result<ByteVector> read_payload(const SendOptions& options) {
  std::string text = options.payload;
  if (options.is_file) {
    FIELDMESH_TRY_ASSIGN(text, read_file(text == "-" ? "/dev/stdin" : text, kMaxPayloadBytes));
  }
  auto payload = options.is_hex ? decode_hex(text) : ByteVector(text.begin(), text.end());
  if (!payload) return make_input_error("with --hex, the payload must be hexadecimal digit pairs");
  if (payload->size() > kMaxPayloadBytes) {
    return make_input_error("the payload has {} bytes, and the limit is {}", payload->size(),
                            kMaxPayloadBytes);
  }
  return *std::move(payload);
}

void print_state(const client::SendResult& sent, MessageState state, Output& output) {
  client::Json json = sent;
  json["state"] = client::get_state_name(state);
  output.print_result(
      json, fmt::format("Message {} to node {}: {}", client::format_message_id(sent.message_id),
                        sent.receiver, client::get_state_name(state)));
}

Result<> run_send(const SendOptions& options, Output& output) {
  FIELDMESH_TRY_ASSIGN(const ByteVector payload, read_payload(options));
  NodeConnection connection(options.connection);
  FIELDMESH_TRY_ASSIGN(const client::Greeting greeting, connection.connect_socket());
  FIELDMESH_TRY_ASSIGN(const std::optional<NodeId> destination,
                       add_context("--to", connection.find_device(options.destination)));
  if (greeting.role == Role::kPump && !destination) {
    return make_input_error("node {} is a pump, so --to is required", greeting.node);
  }
  FIELDMESH_TRY_ASSIGN(const auto sent, connection.call_method<client::SendResult>(
                                            &NodeClient::send_message, destination, payload));
  if (greeting.role == Role::kPump) connection.warn_about_quarantine();
  if (!options.should_wait) {
    print_state(sent, MessageState::kQueued, output);
    return {};
  }

  const auto state = connection.call_method<MessageState>(&NodeClient::await_message,
                                                          sent.destination, sent.message_id);
  print_state(sent, state.value_or(MessageState::kQueued), output);
  if (!state) {
    return make_failure("no acknowledgement yet: {}; the message stays queued, so do not resend it",
                        state.error().message);
  }
  if (*state == MessageState::kAcknowledged || *state == MessageState::kUnordered) return {};
  return make_failure(
      "the message will not be acknowledged, because a node was revoked, moved or lost its state; "
      "it may have been delivered");
}

}  // namespace

void add_send_command(CLI::App& parent) {
  CLI::App& command = *parent.add_subcommand("send", "Send a message from a running node");
  auto& options = bind_action(command, run_send);
  command.add_option("payload", options.payload, fmt::format("At most {} bytes", kMaxPayloadBytes))
      ->required();
  add_connection_options(command, options.connection);
  add_selector_options(command, "--to", options.destination,
                       "Destination (default: a controller's pump)");
  CLI::Option* hex_flag = command.add_flag("--hex", options.is_hex, "The payload is hexadecimal");
  command.add_flag("--file", options.is_file, "The payload names a file, or - for standard input")
      ->excludes(hex_flag);
  command.add_flag("--wait", options.should_wait, "Wait until the destination has stored it");
}

}  // namespace fieldmesh
