#include "daemon/session.h"

#include "daemon/methods.h"
#include "daemon/order_stream.h"
#include "daemon/ping.h"
#include "daemon/submission.h"
#include "host/host_boot.h"
#include "pump/store_error.h"

namespace fieldmesh::daemon {
namespace {

/// Above this much unwritten output, the session pauses its input and streams. It also bounds the
/// work of one turn of the event loop.
constexpr std::size_t kOutputWindowBytes = std::size_t{16} * 1024;
constexpr std::size_t kMaxStreamCount = 16;
constexpr std::size_t kMaxAwaitCount = 4096;

void check_open_count(std::size_t open_count, std::size_t limit, std::string_view kind) {
  if (open_count < limit) return;
  throw RequestFailure(kLimitExceeded,
                       fmt::format("a connection may have at most {} open {}", limit, kind));
}

/// No failure of one request ends the daemon.
RequestFailure convert_exception(const std::exception& exception) {
  if (const auto* failure = dynamic_cast<const RequestFailure*>(&exception)) return *failure;
  const bool is_store_error = dynamic_cast<const StoreError*>(&exception) != nullptr;
  return {is_store_error ? kStorageFailure : "internal_error", exception.what()};
}

/// A controller's message may be completed by another pump than the one that it was sent to.
std::pair<NodeId, MessageId> make_await_key(const Identity& identity, NodeId destination,
                                            MessageId id) {
  return {identity.is_pump() ? destination : kNoNode, id};
}

}  // namespace

void Session::start_serving() {
  const Identity& identity = host_.get_identity();
  write_line(client::Greeting{identity.get_id(), identity.certificate.role, host_.get_boot_id(),
                              identity.root_key,
                              client::HostTime{client::BootId{get_host_boot_id()}, accepted_at_}});
  read_line();
}

void Session::handle_changes(const Changes& changes) {
  for (const auto& [destination, message_id, state, receiver] : changes.completed_messages) {
    while (const auto entry = await_request_ids_.extract(
               make_await_key(host_.get_identity(), destination, message_id))) {
      write_state(entry.mapped(), destination, message_id, state);
    }
  }
  resume_streams();
}

void Session::handle_line(std::string_view line) {
  Json request_id;
  try {
    Request request(line, accepted_at_, read_cursor_);
    request_id = request.take_required<std::uint64_t>("id");
    dispatch_request(request_id, request);
  } catch (const std::exception& exception) {
    host_.get_role().commit_batch();  // Earlier requests are answered first.
    write_error(request_id, convert_exception(exception));
  }
  host_.run_timers();
  is_input_paused_ = !has_output_capacity();
  if (!is_input_paused_) read_line();
}

// The session ends when its remaining output has been written.
void Session::handle_read_error(std::error_code error) {
  if (error == asio::error::not_found) {
    write_error(Json(), {kBadRequest,
                         fmt::format("a line may have at most {} bytes", client::kMaxLineBytes)});
  }
  streams_.clear();
  await_request_ids_.clear();
}

void Session::handle_output_drained() {
  if (std::exchange(is_input_paused_, false)) read_line();
  resume_streams();
}

void Session::dispatch_request(std::uint64_t request_id, Request& request) {
  const auto method = request.take_required<std::string>("method");
  NodeRole& role = host_.get_role();
  if (!role.is_batched_method(method)) role.commit_batch();
  if (method == "await") return await_message(request_id, request);
  if (method == "inbox") return add_stream(request_id, open_inbox_stream, request);
  if (method == "subscribe") return add_stream(request_id, open_event_stream, request);
  if (method == "submit") return add_stream(request_id, submit_order, request);
  if (method == "orders") return add_stream(request_id, open_order_stream, request);
  if (method == "ping") return add_stream(request_id, start_ping, request);
  role.await_commit(
      [this, self = shared_from_this(), request_id, method,
       result = execute_method(host_, method, request)](std::optional<SendError> error) {
        try {
          // A close is sent whether or not the disk has it.
          if (error)
            throw RequestFailure(method == "valve_close" ? SendError::kStorageFailure : *error);
          write_result(request_id, host_.get_role().complete_result(method, result));
        } catch (const std::exception& exception) {
          write_error(request_id, convert_exception(exception));
        }
      });
}

void Session::await_message(std::uint64_t request_id, Request& request) {
  const auto destination = request.take_required<NodeId>("destination");
  const auto message_id = request.take_required<MessageId>("message_id");
  request.reject_unknown_fields();

  const MessageState state = host_.get_node().get_message_state(destination, message_id);
  if (state != MessageState::kQueued)
    return write_state(request_id, destination, message_id, state);
  check_open_count(await_request_ids_.size(), kMaxAwaitCount, "await requests");
  await_request_ids_.emplace(make_await_key(host_.get_identity(), destination, message_id),
                             request_id);
}

void Session::add_stream(std::uint64_t request_id, StreamFactory open_stream, Request& request) {
  check_open_count(streams_.size(), kMaxStreamCount, "inbox, ping, subscribe and submit requests");
  streams_.push_back({request_id, open_stream(host_, request)});
  resume_streams();
}

// Round robin, so that a long inbox does not starve the other streams.
void Session::resume_streams() {
  for (std::size_t count = streams_.size(); count > 0 && has_output_capacity(); --count) {
    const bool has_ended = write_items(streams_.front());
    read_cursor_ = std::max(read_cursor_, streams_.front().stream->get_read_cursor());
    if (has_ended) {
      streams_.pop_front();
    } else {
      streams_.splice(streams_.end(), streams_, streams_.begin());
    }
  }
}

bool Session::write_items(const OpenStream& entry) {
  try {
    while (const std::optional<Json> item = entry.stream->read_item()) {
      write_line({{"id", entry.request_id}, {"item", *item}});
      if (!has_output_capacity()) return false;
    }
  } catch (const std::exception& exception) {
    write_error(entry.request_id, convert_exception(exception));
    return true;
  }
  const std::optional<Json> result = entry.stream->get_result();
  if (result) write_result(entry.request_id, *result);
  return result.has_value();
}

bool Session::has_output_capacity() const { return get_unwritten_size() < kOutputWindowBytes; }

void Session::write_result(std::uint64_t request_id, const Json& result) {
  write_line({{"id", request_id}, {"result", result}});
}

void Session::write_state(std::uint64_t request_id, NodeId destination, MessageId id,
                          MessageState state) {
  Json result{{"state", client::get_state_name(state)}};
  if (state == MessageState::kFailed)
    result["delivery"] = host_.get_role().is_undelivered(destination, id) ? "none" : "unknown";
  write_result(request_id, result);
}

void Session::write_error(const Json& request_id, const RequestFailure& failure) {
  write_line(
      {{"id", request_id}, {"error", client::RequestError{failure.get_code(), failure.what()}}});
}

}  // namespace fieldmesh::daemon
