// The codec file, which says how the payloads of each controller are decoded.
#pragma once

#include "station/payload_codec.h"
#include "station/service_error.h"
#include "station/site_index.h"

namespace fieldmesh::station {

class CodecSet {
 public:
  CodecSet() = default;
  /// Throws ServiceError on bad input.
  explicit CodecSet(std::string_view text);

  bool is_empty() const { return entries_.empty(); }
  /// The names of the declared fields, each once, with their units.
  const std::vector<std::pair<std::string, std::string>>& get_columns() const { return columns_; }
  /// Returns the first codec that selects `controller`, or null.
  const PayloadCodec* find_codec(NodeId controller, const SiteIndex& sites) const;
  /// Sets `values` and `decode_error` of `reading`, if a codec selects the source of `message`.
  void add_values(const InboxMessage& message, const SiteIndex& sites, Json& reading) const;

 private:
  struct Entry {
    PayloadCodec codec;
    /// If both are empty, it selects every controller.
    std::set<NodeId> controllers;
    std::set<std::wstring> folded_blocks;
  };

  void add_entry(const Json& json);

  std::vector<Entry> entries_;
  std::vector<std::pair<std::string, std::string>> columns_;
};

/// A codec file, which is parsed again whenever it changes. It need not exist. Thread-safe.
class CodecCache {
 public:
  struct Snapshot {
    /// The last valid contents.
    std::shared_ptr<const CodecSet> codecs = std::make_shared<CodecSet>();
    /// Why the current file is unusable.
    std::optional<std::string> error;
  };

  explicit CodecCache(std::filesystem::path path) : path_(std::move(path)) {}

  Snapshot get_snapshot();

 private:
  std::filesystem::path path_;
  std::mutex mutex_;
  std::optional<std::string> text_;
  Snapshot snapshot_;
};

}  // namespace fieldmesh::station
