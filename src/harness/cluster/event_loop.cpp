#include "harness/cluster/event_loop.h"

namespace fieldmesh::cluster {

EventLoop::EventLoop() {
  signals_.async_wait([this](std::error_code error, int signal_number) {
    if (error) return;
    signal_number_ = signal_number;
    io_context_.stop();
  });
}

Result<bool> EventLoop::wait_until(const std::function<bool()>& condition, Duration timeout) {
  const auto deadline = std::chrono::steady_clock::now() + timeout;
  bool is_satisfied = condition();
  while (!is_satisfied && io_context_.run_one_until(deadline) > 0) is_satisfied = condition();
  FIELDMESH_TRY(check_interruption());
  return is_satisfied;
}

Result<> EventLoop::run_for(Duration duration) {
  io_context_.poll_one();
  io_context_.run_for(duration);
  return check_interruption();
}

Result<> EventLoop::check_interruption() const {
  if (signal_number_ != 0) return make_failure("interrupted by signal {}", signal_number_);
  return {};
}

}  // namespace fieldmesh::cluster
