// One line of live progress.
#pragma once

#include <chrono>
#include <cstdio>
#include <string_view>

namespace fieldmesh {

/// On a terminal, the line is redrawn in place. Elsewhere, it is printed once per `log_interval`.
class StatusLine {
 public:
  StatusLine(std::FILE* stream, std::chrono::seconds log_interval);
  StatusLine(const StatusLine&) = delete;
  ~StatusLine() { erase_status(); }

  void update_status(std::string_view text);
  /// Prints permanent text above the status.
  void print_line(std::string_view text);

 private:
  void erase_status();

  std::FILE* stream_;
  bool is_terminal_;
  std::chrono::milliseconds interval_;
  std::chrono::steady_clock::time_point last_update_ = std::chrono::steady_clock::now();
};

}  // namespace fieldmesh
