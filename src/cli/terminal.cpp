#include "cli/terminal.h"

#include <termios.h>
#include <unistd.h>

#include <iostream>

#include "host/text.h"

namespace fieldmesh {

bool is_interactive() { return ::isatty(STDIN_FILENO) == 1; }

Result<std::string> read_hidden_line(std::string_view prompt) {
  termios original{};
  const bool is_terminal = ::tcgetattr(STDIN_FILENO, &original) == 0;
  termios hidden = original;
  hidden.c_lflag = (hidden.c_lflag & ~ECHO) | ECHONL;
  hidden.c_iflag |= IUTF8;  // Backspace then erases a whole character.
  if (!is_terminal || ::tcsetattr(STDIN_FILENO, TCSANOW, &hidden) != 0) {
    return make_failure("cannot disable terminal echo: {}", describe_errno());
  }
  std::cerr << prompt;
  std::string line;
  std::getline(std::cin, line);
  ::tcsetattr(STDIN_FILENO, TCSANOW, &original);
  return line;
}

Result<> request_confirmation(std::string_view question) {
  if (!is_interactive()) {
    return make_input_error("confirmation is required, but stdin is not a terminal; pass --yes");
  }
  std::cerr << question << " Type \"yes\" to continue: ";
  std::string answer;
  std::getline(std::cin, answer);
  if (to_lower_case(trim_whitespace(answer)) == "yes") return {};
  return make_failure("cancelled; nothing was changed");
}

ProgressBar::ProgressBar(std::string_view label)
    : label_(label), is_visible_(::isatty(STDERR_FILENO) == 1) {}

void ProgressBar::operator()(std::size_t done_count, std::size_t total_count) {
  constexpr std::size_t kBarWidth = 40;
  const std::size_t percent = done_count * 100 / total_count;
  if (!is_visible_ || percent == percent_) return;
  percent_ = percent;
  std::cerr << fmt::format("\r{} [{:<{}}] {}/{}{}", label_,
                           std::string(percent * kBarWidth / 100, '#'), kBarWidth, done_count,
                           total_count, percent == 100 ? "\n" : "");
}

}  // namespace fieldmesh
