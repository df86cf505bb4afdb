// The codec file, which says how the payloads of each controller are decoded.
#pragma once

#include "station/payload_codec.h"
#include "station/service_error.h"
#include "station/site_index.h"

namespace fieldmesh::station {

/// The name and the unit of a declared field.
using CodecColumn = std::pair<std::string, std::string>;

class CodecSet {
 public:
  CodecSet() = default;
  /// Resolves the blocks in `sites`. Throws ServiceError on bad input, and for a field that can
  /// never match. Its time is linear in the size of `text`.
  CodecSet(std::string_view text, const SiteIndex& sites);

  bool is_empty() const { return codecs_.empty(); }
  /// Describes the first unknown block or unused codec. A change of the site list can cause either,
  /// so the other codecs still apply.
  const std::optional<std::string>& get_warning() const { return warning_; }
  /// Each name is there once.
  const std::vector<CodecColumn>& get_columns() const { return columns_; }
  /// Returns the first codec that selects `controller`, or null.
  const PayloadCodec* find_codec(NodeId controller) const;
  /// Without a codec, the result has neither values nor an error.
  DecodedPayload decode_message(const InboxMessage& message) const;
  /// Sets `values` and `decode_error` of `reading`, if a codec selects the source of `message`.
  void add_values(const InboxMessage& message, Json& reading) const;

 private:
  class BlockResolver;

  void add_codec(PayloadCodec codec);
  /// Gives the last codec the controllers that `json` selects and no earlier one has. Returns a
  /// warning, if there is one.
  std::optional<std::string> select_controllers(const nlohmann::json& json, const SiteIndex& sites,
                                                BlockResolver& blocks);
  /// A declared name may also be that of a Cayenne LPP value that no field renames.
  void check_lpp_units() const;

  std::vector<PayloadCodec> codecs_;
  /// Both are indexes of `codecs_`.
  std::unordered_map<NodeId, std::size_t> codec_indexes_;
  std::optional<std::size_t> default_index_;
  std::optional<std::string> warning_;
  std::vector<CodecColumn> columns_;
  /// By name.
  std::map<std::string, std::string> units_;
};

/// Unlike CodecCache, it also reads a pipe.
[[nodiscard]] Result<std::shared_ptr<const CodecSet>> load_codec_file(
    const std::filesystem::path& path, const SiteIndex& sites);

/// A codec file, which is parsed again whenever it or the site list changes. It need not exist.
/// Thread-safe.
class CodecCache {
 public:
  using SiteSource = std::function<std::shared_ptr<const SiteIndex>()>;

  struct Snapshot {
    /// The last valid contents.
    std::shared_ptr<const CodecSet> codecs = std::make_shared<CodecSet>();
    /// Why the current file, or a part of it, is unusable.
    std::optional<std::string> error;
  };

  CodecCache(std::filesystem::path path, SiteSource get_sites)
      : path_(std::move(path)), get_sites_(std::move(get_sites)) {}

  Snapshot get_snapshot();

 private:
  /// Keeps the previous result if the last valid text does not fit `sites_`.
  void resolve_valid_text();

  std::filesystem::path path_;
  SiteSource get_sites_;
  std::mutex mutex_;
  std::shared_ptr<const SiteIndex> sites_;
  std::optional<std::string> text_;
  std::optional<std::string> valid_text_;
  Snapshot snapshot_;
};

}  // namespace fieldmesh::station
