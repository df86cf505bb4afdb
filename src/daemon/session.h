#pragma once

#include <list>

#include "client/line_socket.h"
#include "daemon/streams.h"

namespace fieldmesh::daemon {

/// The daemon's end of one local socket connection.
class Session final : public client::LineSocket {
 public:
  Session(Socket socket, NodeHost& host) : LineSocket(std::move(socket)), host_(host) {}

  void start_serving();
  /// Sends `failure` instead of the greeting.
  void refuse_connection(const RequestFailure& failure) { write_error(Json(), failure); }
  void handle_changes(const Changes& changes);

 private:
  using StreamFactory = std::unique_ptr<Stream> (*)(NodeHost&, Request&);

  struct OpenStream {
    std::uint64_t request_id;
    std::unique_ptr<Stream> stream;
  };

  void handle_line(std::string_view line) override;
  void handle_read_error(std::error_code error) override;
  void handle_output_drained() override;

  void dispatch_request(std::uint64_t request_id, Request& request);
  void await_message(std::uint64_t request_id, Request& request);
  void add_stream(std::uint64_t request_id, StreamFactory open_stream, Request& request);
  void resume_streams();
  /// Returns true if the stream has ended.
  bool write_items(const OpenStream& entry);
  bool has_output_capacity() const;

  void write_result(std::uint64_t request_id, const Json& result);
  void write_state(std::uint64_t request_id, NodeId destination, MessageId id, MessageState state);
  void write_error(const Json& request_id, const RequestFailure& failure);

  NodeHost& host_;
  const std::chrono::steady_clock::time_point accepted_at_ = std::chrono::steady_clock::now();
  std::list<OpenStream> streams_;
  std::multimap<std::pair<NodeId, MessageId>, std::uint64_t> await_request_ids_;
  InboxCursor read_cursor_{};
  bool is_input_paused_ = false;
};

}  // namespace fieldmesh::daemon
