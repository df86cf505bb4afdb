// Prompts and progress on stderr.
#pragma once

#include <string>

#include "host/result.h"

namespace fieldmesh {

/// True if stdin is a terminal.
bool is_interactive();

/// Reads one line from the terminal without echoing it.
[[nodiscard]] Result<std::string> read_hidden_line(std::string_view prompt);

/// Succeeds only if the user answers "yes" on a terminal.
[[nodiscard]] Result<> request_confirmation(std::string_view question);

/// Draws nothing unless stderr is a terminal.
class ProgressBar {
 public:
  explicit ProgressBar(std::string_view label);

  void operator()(std::size_t done_count, std::size_t total_count);

 private:
  std::string_view label_;
  bool is_visible_;
  std::size_t percent_ = 0;
};

}  // namespace fieldmesh
