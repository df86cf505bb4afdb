#pragma once

#include <vector>

#include "core/base/time.h"
#include "core/transport/tag_archive.h"
#include "host/file.h"

namespace fieldmesh::daemon {

/// A controller's TagArchive, as an append-only file of big-endian 64-bit tags.
class TagArchiveFile final : public TagArchive {
 public:
  /// Creates `path` if it is missing. Fails only if an existing file cannot be read.
  [[nodiscard]] static Result<TagArchiveFile> open_archive(const std::filesystem::path& path);

  void add_tag(std::uint64_t tag) override;
  void save_tags() override;
  bool contains_tag(std::uint64_t tag) const override;

  /// Repeats a failed save_tags(), at most once a second.
  void retry_save(Instant now);

 private:
  explicit TagArchiveFile(std::filesystem::path path) : path_(std::move(path)) {}

  /// Also allocates space ahead, so that a full disk refuses none of the next writes.
  Result<> write_new_tags() const;

  std::filesystem::path path_;
  /// Sorted. The file has these, in any order.
  std::vector<std::uint64_t> saved_tags_;
  std::vector<std::uint64_t> new_tags_;
  bool has_failed_ = false;
  Instant next_save_at_{};
};

}  // namespace fieldmesh::daemon
