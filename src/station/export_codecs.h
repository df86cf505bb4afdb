#pragma once

#include <span>

#include "station/codec_set.h"

namespace fieldmesh::station {

/// Selects for each reading of an export the codec file with which its pump decodes it.
class ExportCodecs {
 public:
  /// The file `override_path` decodes every reading. Without it, a directory that has no file, as a
  /// backup, takes the first one of the same pump. Throws ServiceError for an unusable file.
  /// `sites` must outlive this object.
  ExportCodecs(std::span<const PumpDirectory> directories, const SiteIndex& sites,
               const std::optional<std::string>& override_path);

  /// One for each directory.
  const std::vector<std::shared_ptr<const CodecSet>>& get_codec_sets() const { return sets_; }
  /// A standby's copy is decoded as by the controller's own pump, if that is exported too.
  const CodecSet& select_codecs(const InboxMessage& message, std::size_t directory_index) const;

 private:
  const SiteIndex& sites_;
  std::vector<std::shared_ptr<const CodecSet>> sets_;
  std::map<NodeId, std::shared_ptr<const CodecSet>> pump_sets_;
};

}  // namespace fieldmesh::station
