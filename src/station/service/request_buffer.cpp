#include "station/service/request_buffer.h"

#include <httplib.h>

#include <charconv>
#include <utility>

#include "host/text.h"

namespace fieldmesh::station {
namespace {

constexpr std::string_view kLineEnd = "\r\n";
constexpr std::string_view kHeaderEnd = "\r\n\r\n";
/// The library refuses a longer line.
constexpr std::size_t kMaxLineBytes = CPPHTTPLIB_HEADER_MAX_LENGTH - kLineEnd.size();

/// `header` and `name` are in lower case. Returns an empty string if there is no such field.
std::string_view find_field(std::string_view header, const std::string& name) {
  const std::size_t start = header.find(std::string(kLineEnd) + name + ':');
  if (start == std::string_view::npos) return {};
  header.remove_prefix(start + kLineEnd.size() + name.size() + 1);
  return trim_whitespace(header.substr(0, header.find(kLineEnd)));
}

}  // namespace

void RequestBuffer::append_bytes(std::string_view bytes) {
  const std::size_t searched_size = text_.size() - std::min(text_.size(), kHeaderEnd.size());
  text_ += bytes;
  if (size_) return;
  const std::size_t end = text_.find(kHeaderEnd, searched_size);
  const std::size_t header_size = end == std::string::npos ? text_.size() : end + kHeaderEnd.size();
  is_header_too_large_ = header_size > kMaxHeaderBytes;
  if (end != std::string::npos && !is_header_too_large_) parse_header(header_size);
}

bool RequestBuffer::take_continue_request() {
  return std::exchange(expects_continue_, false) && !is_complete();
}

void RequestBuffer::parse_header(std::size_t header_size) {
  // Only a field that the station ignores, such as another program's cookies, is validly that long.
  for (std::size_t start = text_.find(kLineEnd) + kLineEnd.size(); start < header_size;) {
    const std::size_t size = text_.find(kLineEnd, start) - start;
    const std::size_t kept_size = std::min(size, kMaxLineBytes);
    text_.erase(start + kept_size, size - kept_size);
    header_size -= size - kept_size;
    start += kept_size + kLineEnd.size();
  }
  const std::string header = to_lower_case(text_.substr(0, header_size));
  const std::string_view length = find_field(header, "content-length");
  std::size_t body_size = 0;
  std::from_chars(length.begin(), length.end(), body_size);
  size_ = header_size + (body_size > kMaxBodyBytes ? 0 : body_size);
  expects_continue_ = find_field(header, "expect") == "100-continue";
}

}  // namespace fieldmesh::station
