#pragma once

#include <filesystem>

#include "core/transport/high_water_mark.h"

namespace fieldmesh::daemon {

/// A controller's HighWaterMark, in a file that is overwritten in place.
class HighWaterMarkFile {
 public:
  /// A missing or corrupt file at `path` reads as a mark of zeros.
  explicit HighWaterMarkFile(std::filesystem::path path);

  const HighWaterMark& get_mark() const { return mark_; }
  /// Durably saves `mark` if it differs from get_mark(). A failure is only logged, because an
  /// earlier mark is still a lower bound.
  void save_mark(const HighWaterMark& mark);

 private:
  std::filesystem::path path_;
  HighWaterMark mark_;
  bool has_failed_ = false;
};

}  // namespace fieldmesh::daemon
