#pragma once

#include <filesystem>
#include <mutex>
#include <string>

#include "station/token_holder.h"

namespace fieldmesh::station {

/// A secret that authorizes changes. Each use reads its file, so deleting that revokes it at once.
class AccessToken {
 public:
  explicit AccessToken(std::filesystem::path path);

  /// Reads the file, after writing a random token to it if it does not exist.
  std::string load_text() const;
  /// Throws ServiceError unless `candidate` is the token or one of its NamedTokens. While the file
  /// is unreadable, but neither deleted nor changed, the token is the last one read, so that a
  /// failed disk prevents no close.
  TokenHolder check_candidate(std::string_view candidate) const;

 private:
  std::string reload_text() const;

  std::filesystem::path path_;
  mutable std::mutex mutex_;
  mutable std::string last_text_;
  mutable std::filesystem::file_time_type last_write_time_;
};

}  // namespace fieldmesh::station
