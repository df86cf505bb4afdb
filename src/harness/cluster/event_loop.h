// An event loop that sequential code waits on, and that SIGINT, SIGTERM or SIGPIPE interrupts.
#pragma once

#include <asio/io_context.hpp>
#include <asio/signal_set.hpp>
#include <functional>

#include "core/base/time.h"
#include "host/result.h"

namespace fieldmesh::cluster {

class EventLoop {
 public:
  EventLoop();

  asio::io_context& get_context() { return io_context_; }

  /// Runs handlers until `condition` holds or `timeout` expires, and returns whether it holds.
  /// Fails once a signal has arrived.
  [[nodiscard]] Result<bool> wait_until(const std::function<bool()>& condition, Duration timeout);
  /// Runs one ready handler even if `duration` is not positive.
  [[nodiscard]] Result<> run_for(Duration duration);

 private:
  Result<> check_interruption() const;

  asio::io_context io_context_{1};
  asio::signal_set signals_{io_context_, SIGINT, SIGTERM, SIGPIPE};
  int signal_number_ = 0;
};

}  // namespace fieldmesh::cluster
