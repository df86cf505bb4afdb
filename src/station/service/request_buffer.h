#pragma once

#include <optional>
#include <string>

namespace fieldmesh::station {

/// Collects the bytes of one HTTP request, and finds its end without interpreting it.
class RequestBuffer {
 public:
  static constexpr std::size_t kMaxHeaderBytes = std::size_t{32} * 1024;
  static constexpr std::size_t kMaxBodyBytes = std::size_t{128} * 1024;

  void append_bytes(std::string_view bytes);

  /// True if the request has ended, or is known to exceed a limit.
  bool is_complete() const { return is_header_too_large_ || (size_ && text_.size() >= *size_); }
  bool is_header_too_large() const { return is_header_too_large_; }
  /// Returns true once if the client waits for status 100 before it sends the body.
  bool take_continue_request();
  const std::string& get_text() const { return text_; }

 private:
  void parse_header(std::size_t header_size);

  std::string text_;
  /// Known once the header has ended.
  std::optional<std::size_t> size_;
  bool is_header_too_large_ = false;
  bool expects_continue_ = false;
};

}  // namespace fieldmesh::station
