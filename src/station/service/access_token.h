#pragma once

#include <filesystem>
#include <string>

namespace fieldmesh::station {

/// A secret that authorizes changes.
class AccessToken {
 public:
  /// Reads `path`, after writing a random token to it if it does not exist.
  explicit AccessToken(const std::filesystem::path& path);

  const std::string& get_text() const { return text_; }
  /// Throws ServiceError unless `candidate` is the token.
  void check_candidate(std::string_view candidate) const;

 private:
  std::string file_name_;
  std::string text_;
};

}  // namespace fieldmesh::station
