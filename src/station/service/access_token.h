#pragma once

#include <filesystem>
#include <string>

namespace fieldmesh::station {

/// A secret that authorizes changes. Each use reads its file, so deleting that revokes it at once.
class AccessToken {
 public:
  explicit AccessToken(std::filesystem::path path);

  /// Reads the file, after writing a random token to it if it does not exist.
  std::string load_text() const;
  /// Throws ServiceError unless `candidate` is the token.
  void check_candidate(std::string_view candidate) const;

 private:
  std::filesystem::path path_;
};

}  // namespace fieldmesh::station
