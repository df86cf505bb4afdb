#pragma once

#include <span>

#include "station/codec_set.h"

namespace fieldmesh::station {

/// Selects for each reading of an export the codec file with which its pump decodes it.
class ExportCodecs {
 public:
  /// The file `override_path` decodes every reading. Without it, all directories of a pump and its
  /// predecessors share one file: that of the newest device, outside a directory that a restore has
  /// replaced, and the first of several such. Throws ServiceError for an unusable file.
  /// `sites` must outlive this object.
  ExportCodecs(std::span<const PumpDirectory> directories, const SiteIndex& sites,
               const std::optional<std::string>& override_path);

  /// One for each directory.
  const std::vector<std::shared_ptr<const CodecSet>>& get_codec_sets() const { return sets_; }
  /// One for each file that is not used, and differs from the one that is.
  const std::vector<std::string>& get_warnings() const { return warnings_; }
  /// A standby's copy is decoded as by the controller's own pump, if that is exported too.
  const CodecSet& select_codecs(const InboxMessage& message, std::size_t directory_index) const;

 private:
  const SiteIndex& sites_;
  std::vector<std::shared_ptr<const CodecSet>> sets_;
  std::map<NodeId, std::shared_ptr<const CodecSet>> pump_sets_;
  std::vector<std::string> warnings_;
};

}  // namespace fieldmesh::station
