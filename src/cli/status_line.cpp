#include "cli/status_line.h"

#include <fmt/format.h>
#include <unistd.h>

namespace fieldmesh {
namespace {

constexpr std::chrono::milliseconds kRedrawInterval{100};
constexpr const char* kEraseLine = "\r\x1b[K";
constexpr const char* kDisableLineWrap = "\x1b[?7l";
constexpr const char* kEnableLineWrap = "\x1b[?7h";

}  // namespace

StatusLine::StatusLine(std::FILE* stream, std::chrono::seconds log_interval)
    : stream_(stream),
      is_terminal_(isatty(fileno(stream)) != 0),
      interval_(is_terminal_ ? kRedrawInterval : log_interval) {}

void StatusLine::update_status(std::string_view text) {
  const auto now = std::chrono::steady_clock::now();
  if (now - last_update_ < interval_) return;
  last_update_ = now;
  if (!is_terminal_) return print_line(text);
  fmt::print(stream_, "{}{}{}{}", kEraseLine, kDisableLineWrap, text, kEnableLineWrap);
  std::fflush(stream_);
}

void StatusLine::print_line(std::string_view text) {
  erase_status();
  fmt::print(stream_, "{}\n", text);
  std::fflush(stream_);
}

void StatusLine::erase_status() {
  if (is_terminal_) std::fputs(kEraseLine, stream_);
  std::fflush(stream_);
}

}  // namespace fieldmesh
