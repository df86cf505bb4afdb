// The commands that the bridge receives, and their responses.
#pragma once

#include "station/access_token.h"
#include "station/command_executor.h"
#include "station/mqtt_client.h"

namespace fieldmesh::station {

/// A received command. One that is invalid keeps its turn, and gets an error as its response.
class MqttCommand {
 public:
  /// Returns nullopt unless `message` is a command. `sequence` increases with each message.
  static std::optional<MqttCommand> parse_message(const MqttMessage& message,
                                                  std::uint64_t sequence);

  bool is_group() const { return command_ && command_->is_group(); }
  bool is_single_close() const { return command_ && command_->is_single_close(); }
  /// See CommandSource::precedes_outage.
  void mark_outage() { source_.precedes_outage = true; }

  /// Returns the response, with the command's MqttMessage::backlog_end. Does not throw.
  MqttMessage execute_command(CommandExecutor& executor, const AccessToken& token) const;

 private:
  void parse_payload(const MqttMessage& message, const std::string& device,
                     const std::string& name);

  std::string topic_;
  std::string response_topic_;
  std::optional<std::string> id_;
  /// Empty if the payload was refused before its token was read.
  std::optional<std::string> token_;
  /// Either the command, or why it is invalid.
  std::optional<StationCommand> command_;
  client::RequestError error_;
  CommandSource source_{};
  SteadyTime backlog_end_;
};

/// True if both are large results, which only a group has, for the same `id`.
bool is_repeated_response(const MqttMessage& response, const MqttMessage& other);

/// Removes the largest optional part of `response`, and sets `truncated`. Returns false if there
/// is none.
[[nodiscard]] bool shorten_response(MqttMessage& response);

}  // namespace fieldmesh::station
