#include "station/codec_set.h"

#include <regex>

#include "client/valve_client.h"
#include "host/file.h"
#include "host/text.h"

namespace fieldmesh::station {
namespace {

/// Unlike Json, it inserts a key in logarithmic time. It is never copied, because a copy recurses
/// as deeply as the file is nested.
using CodecJson = nlohmann::json;

constexpr std::size_t kMaxCodecFileBytes = 1 << 20;
/// More than a payload has bytes. It bounds the time that each reading takes.
constexpr std::size_t kMaxCodecFieldCount = 256;
/// Both bound the time for folding the names.
constexpr std::size_t kMaxCodecBlockCount = 10'000;
constexpr std::size_t kMaxCodecBlockBytes = 400;
/// A channel, a type and one byte.
constexpr std::size_t kMinLppBytes = 3;
constexpr std::size_t kMaxCodecTextBytes = 64;

void check_object_keys(const CodecJson& object, const char* name,
                       const std::set<std::string>& keys) {
  if (!object.is_object()) throw ServiceError(kBadRequest, "{} must be an object", name);
  for (const auto& [key, value] : object.items()) {
    if (!keys.contains(key))
      throw ServiceError(kBadRequest, "{} has the key {:?}; expected {}", name,
                         key.substr(0, kMaxCodecTextBytes), fmt::join(keys, ", "));
  }
}

const CodecJson& get_codec_member(const CodecJson& object, const char* key) {
  static const CodecJson kAbsent;
  return object.contains(key) ? object.at(key) : kAbsent;
}

/// Returns no elements if `key` is absent. A list that is present must have an element.
const CodecJson& get_codec_list(const CodecJson& object, const char* key) {
  const CodecJson& list = get_codec_member(object, key);
  if (!object.contains(key) || (list.is_array() && !list.empty())) return list;
  throw ServiceError(kBadRequest, "{} must be a list that is not empty", key);
}

std::string get_codec_text(const CodecJson& object, const char* key) {
  if (!object.contains(key)) return {};
  const CodecJson& value = object.at(key);
  if (value.is_string() && value.get<std::string>().size() <= kMaxCodecTextBytes) return value;
  throw ServiceError(kBadRequest, "{} must be a string of at most {} bytes", key,
                     kMaxCodecTextBytes);
}

double get_codec_number(const CodecJson& object, const char* key, double default_value) {
  if (!object.contains(key)) return default_value;
  if (object.at(key).is_number()) return object.at(key);
  throw ServiceError(kBadRequest, "{} must be a number", key);
}

std::size_t convert_codec_integer(const CodecJson& value, const char* name, std::size_t max_value) {
  if (value.is_number_unsigned() && value.get<std::size_t>() <= max_value) return value;
  throw ServiceError(kBadRequest, "{} must be an integer from 0 to {}", name, max_value);
}

NumberType parse_number_type(const std::string& text) {
  static const std::regex kPattern("[us]8|([us](16|24|32)|f32)[bl]e");
  if (!std::regex_match(text, kPattern)) {
    throw ServiceError(kBadRequest,
                       "type is {:?}; expected u8, s8, or u16, s16, u24, s24, u32, s32 or f32 "
                       "followed by be or le",
                       text);
  }
  using Kind = NumberType::Kind;
  const Kind integer_kind = text.starts_with('u') ? Kind::kUnsigned : Kind::kSigned;
  return {text.starts_with('f') ? Kind::kFloat : integer_kind, std::stoul(text.substr(1)) / 8,
          !text.ends_with("le")};
}

CodecField parse_codec_field(const CodecJson& json, bool is_cayenne_lpp) {
  check_object_keys(json, "a field",
                    is_cayenne_lpp
                        ? std::set<std::string>{"name", "lpp", "scale", "add", "unit"}
                        : std::set<std::string>{"name", "offset", "type", "scale", "add", "unit"});
  CodecField field{.name = get_codec_text(json, "name"),
                   .unit = get_codec_text(json, "unit"),
                   .scale = get_codec_number(json, "scale", 1),
                   .addend = get_codec_number(json, "add", 0),
                   .lpp_name = get_codec_text(json, "lpp")};
  if (field.name.empty()) throw ServiceError(kBadRequest, "a field needs a name");
  if (is_cayenne_lpp) {
    const std::optional<std::string_view> unit = find_lpp_unit(field.lpp_name);
    if (!unit) {
      throw ServiceError(kBadRequest,
                         "lpp of {} is {:?}; expected a Cayenne LPP type and a channel, such as "
                         "\"humidity_1\"",
                         field.name, field.lpp_name);
    }
    if (!json.contains("unit") && field.scale == 1) field.unit = *unit;
    return field;
  }
  field.type = parse_number_type(get_codec_text(json, "type"));
  field.offset = convert_codec_integer(get_codec_member(json, "offset"), "offset",
                                       kMaxPayloadBytes - field.type.size);
  return field;
}

PayloadCodec parse_codec(const CodecJson& json) {
  check_object_keys(json, "it", {"blocks", "controllers", "fields", "format", "size"});
  const std::string format = get_codec_text(json, "format");
  PayloadCodec codec{.is_cayenne_lpp = format == "cayenne_lpp"};
  if (!codec.is_cayenne_lpp && (!format.empty() || !json.contains("fields")))
    throw ServiceError(kBadRequest,
                       "it needs either the format \"cayenne_lpp\", or fields and no format");
  if (get_codec_list(json, "fields").size() > kMaxCodecFieldCount)
    throw ServiceError(kBadRequest, "it has over {} fields", kMaxCodecFieldCount);
  std::size_t min_size = codec.is_cayenne_lpp ? kMinLppBytes : 0;
  for (const CodecJson& field_json : get_codec_list(json, "fields")) {
    CodecField field = parse_codec_field(field_json, codec.is_cayenne_lpp);
    if (std::ranges::count(codec.fields, field.name, &CodecField::name) > 0)
      throw ServiceError(kBadRequest, "two fields have the name {:?}", field.name);
    min_size = std::max(min_size, field.offset + field.type.size);
    codec.fields.push_back(std::move(field));
  }
  if (json.contains("size"))
    codec.size = convert_codec_integer(json.at("size"), "size", kMaxPayloadBytes);
  if (codec.size.value_or(min_size) < min_size)
    throw ServiceError(kBadRequest, "size is {}, but it needs {} bytes", *codec.size, min_size);
  return codec;
}

CodecJson parse_codec_document(std::string_view text) {
  if (text.find('\0') != std::string_view::npos)
    throw ServiceError(kBadRequest, "the file has a NUL byte, as UTF-16 does; save it as UTF-8");
  try {
    // With a callback, the parser's time is quadratic in the objects of a list.
    return CodecJson::parse(text, nullptr, /*allow_exceptions=*/true, /*ignore_comments=*/true);
  } catch (const CodecJson::exception& error) {
    // The message starts with the library's id, and quotes a token of any length.
    const std::string_view message = error.what();
    throw ServiceError(kBadRequest, "the file is not JSON in UTF-8: {:.300}",
                       message.substr(message.find(' ') + 1));
  }
}

}  // namespace

/// Finds blocks as a valve command does, in a time that does not depend on the number of sites.
class CodecSet::BlockResolver {
 public:
  explicit BlockResolver(const SiteIndex& sites) : sites_(sites) {}

  /// Returns the devices of the block `name` that no earlier call has returned.
  std::vector<NodeId> take_devices(const std::string& name) {
    if (names_.empty()) build_index();
    if (!names_.insert(name).second) return {};
    if (names_.size() > kMaxCodecBlockCount)
      throw ServiceError(kBadRequest, "the file names over {} blocks", kMaxCodecBlockCount);
    const auto samples = client::select_group_sites(name, samples_[fold_lookup_name(name)]);
    if (!samples) {
      // All sites give the better message.
      if (!error_) error_ = client::select_group_sites(name, sites_.get_sites()).error().message;
      return {};
    }
    std::vector<NodeId> ids;
    for (const Site* sample : *samples)
      std::ranges::copy(std::exchange(devices_[sample->block], {}), std::back_inserter(ids));
    return ids;
  }

  /// Describes the first name of take_devices() that is no block.
  const std::optional<std::string>& get_error() const { return error_; }

  /// Returns the devices of each block that take_devices() has not returned.
  std::vector<NodeId> list_remaining_devices() const {
    std::vector<NodeId> ids;
    for (const auto& [block, devices] : devices_) {
      if (!block.empty()) std::ranges::copy(devices, std::back_inserter(ids));
    }
    return ids;
  }

 private:
  void build_index() {
    for (const Site& site : sites_.get_sites()) {
      if (site.role != Role::kController) continue;
      const auto [entry, is_new] = devices_.try_emplace(site.block);
      if (is_new) samples_[fold_lookup_name(site.block)].push_back(site);
      entry->second.push_back(site.id);
      std::ranges::copy(site.replaced_ids, std::back_inserter(entry->second));
    }
  }

  const SiteIndex& sites_;
  std::set<std::string> names_;
  std::optional<std::string> error_;
  /// By the block's spelling in the site list.
  std::unordered_map<std::string, std::vector<NodeId>> devices_;
  /// One site of each spelling, by fold_lookup_name().
  std::unordered_map<std::wstring, std::vector<Site>> samples_;
};

CodecSet::CodecSet(std::string_view text, const SiteIndex& sites) {
  const CodecJson document = parse_codec_document(text);
  check_object_keys(document, "the file", {"codecs"});
  BlockResolver blocks(sites);
  for (std::size_t number = 1; const CodecJson& json : get_codec_list(document, "codecs")) {
    try {
      add_codec(parse_codec(json));
      if (const auto warning = select_controllers(json, sites, blocks); warning && !warning_)
        warning_ = fmt::format("codec {}: {}", number, *warning);
    } catch (const ServiceError& error) {
      throw ServiceError(kBadRequest, "codec {}: {}", number, error.what());
    }
    ++number;
  }
  check_lpp_units();
}

void CodecSet::add_codec(PayloadCodec codec) {
  for (const CodecField& field : codec.fields) {
    const auto [entry, is_new] = units_.try_emplace(field.name, field.unit);
    if (is_new) columns_.emplace_back(field.name, field.unit);
    if (entry->second == field.unit) continue;
    throw ServiceError(kBadRequest,
                       "{} has the unit {:?}, but {:?} in an earlier codec; rename one", field.name,
                       field.unit, entry->second);
  }
  codecs_.push_back(std::move(codec));
}

std::optional<std::string> CodecSet::select_controllers(const CodecJson& json,
                                                        const SiteIndex& sites,
                                                        BlockResolver& blocks) {
  std::vector<NodeId> ids;
  for (const CodecJson& value : get_codec_list(json, "controllers")) {
    const auto id = static_cast<NodeId>(convert_codec_integer(value, "a controller", kMaxNodeId));
    // A controller that the site list lacks can send readings too.
    if (const Site* site = sites.find_site(id);
        id == kNoNode || (site != nullptr && site->role != Role::kController))
      throw ServiceError(kBadRequest, "{} is not a controller", id);
    ids.push_back(id);
  }
  const bool has_sites = !sites.get_sites().empty();
  for (const CodecJson& block : get_codec_list(json, "blocks")) {
    if (!block.is_string() || block.get<std::string>().size() > kMaxCodecBlockBytes) {
      throw ServiceError(kBadRequest, "blocks must be a list of names of at most {} bytes",
                         kMaxCodecBlockBytes);
    }
    if (has_sites) std::ranges::copy(blocks.take_devices(block), std::back_inserter(ids));
  }
  if (default_index_) return "it is never used, because an earlier codec selects all controllers";
  const std::size_t selected_count = codec_indexes_.size();
  for (const NodeId id : ids) codec_indexes_.try_emplace(id, codecs_.size() - 1);
  if (json.contains("blocks") && !has_sites) {
    // Any other controller may be in one of these blocks.
    default_index_ = codecs_.size();
    codecs_.push_back({.error = "without a site list, the controller's block is unknown"});
    return "its blocks need a site list";
  }
  if (!json.contains("blocks") && !json.contains("controllers")) {
    default_index_ = codecs_.size() - 1;
    if (!blocks.get_error()) return std::nullopt;
    // The missing block may have been renamed to any that the file does not name.
    for (const NodeId id : blocks.list_remaining_devices())
      codec_indexes_.try_emplace(id, codecs_.size());
    codecs_.push_back({.error = "the codec file names a block that the site list lacks"});
  }
  if (blocks.get_error() || codec_indexes_.size() > selected_count) return blocks.get_error();
  return "it is never used, because earlier codecs select all of its controllers";
}

void CodecSet::check_lpp_units() const {
  std::size_t lpp_codec_count = 0;
  std::map<std::string, std::size_t> rename_counts;
  for (const PayloadCodec& codec : codecs_) {
    lpp_codec_count += codec.is_cayenne_lpp ? 1 : 0;
    std::set<std::string> names;
    for (const CodecField& field : codec.fields) names.insert(field.lpp_name);
    for (const std::string& name : names) ++rename_counts[name];
  }
  for (const auto& [name, unit] : columns_) {
    if (rename_counts[name] >= lpp_codec_count || find_lpp_unit(name).value_or(unit) == unit)
      continue;
    throw ServiceError(kBadRequest,
                       "{} is also the name of a Cayenne LPP value with another unit; rename it",
                       name);
  }
}

const PayloadCodec* CodecSet::find_codec(NodeId controller) const {
  const auto entry = codec_indexes_.find(controller);
  if (entry != codec_indexes_.end()) return &codecs_[entry->second];
  return default_index_ ? &codecs_[*default_index_] : nullptr;
}

DecodedPayload CodecSet::decode_message(const InboxMessage& message) const {
  const PayloadCodec* codec = find_codec(message.source);
  return codec ? codec->decode_payload(message.payload) : DecodedPayload{};
}

void CodecSet::add_values(const InboxMessage& message, Json& reading) const {
  if (find_codec(message.source) == nullptr) return;
  const DecodedPayload decoded = decode_message(message);
  Json values = Json::object();
  for (const auto& [name, value, unit] : decoded.values)
    values[name] = {{"value", value}, {"unit", unit}};
  reading["values"] = std::move(values);
  reading["decode_error"] = decoded.error.empty() ? Json() : Json(decoded.error);
}

CodecCache::Snapshot CodecCache::get_snapshot() {
  std::error_code error;
  const bool is_absent =
      std::filesystem::symlink_status(path_, error).type() == std::filesystem::file_type::not_found;
  const std::shared_ptr<const SiteIndex> sites = is_absent ? nullptr : get_sites_();
  const std::scoped_lock lock(mutex_);
  const bool has_new_sites = std::exchange(sites_, sites) != sites;
  if (is_absent) {
    text_ = valid_text_ = std::nullopt;
    if (has_new_sites) snapshot_ = {};
    return snapshot_;
  }
  try {
    const std::optional<std::string> previous_text = std::exchange(text_, std::nullopt);
    // Opening a FIFO would block.
    if (std::filesystem::is_other(path_, error))
      throw ServiceError(kBadRequest, "it is not a regular file");
    text_ = unwrap_result(read_file(path_, kMaxCodecFileBytes));
    if (text_ == previous_text && !has_new_sites) return snapshot_;
    snapshot_ = {std::make_shared<CodecSet>(*text_, *sites_)};
    if (const auto& warning = snapshot_.codecs->get_warning())
      snapshot_.error = fmt::format("cannot use all of {}: {}", path_.native(), *warning);
    valid_text_ = text_;
  } catch (const ServiceError& exception) {
    snapshot_.error = fmt::format("cannot use {}: {}", path_.native(), exception.what());
    if (has_new_sites) resolve_valid_text();
  }
  return snapshot_;
}

void CodecCache::resolve_valid_text() {
  if (!valid_text_ || valid_text_ == text_) return;
  try {
    snapshot_.codecs = std::make_shared<CodecSet>(*valid_text_, *sites_);
  } catch (const ServiceError&) {
    // The controllers keep their codecs, and the snapshot has an error already.
  }
}

Result<std::shared_ptr<const CodecSet>> load_codec_file(const std::filesystem::path& path,
                                                        const SiteIndex& sites) {
  try {
    return std::make_shared<const CodecSet>(unwrap_result(read_file(path, kMaxCodecFileBytes)),
                                            sites);
  } catch (const ServiceError& error) {
    return make_input_error("cannot use {}: {}", path.native(), error.what());
  }
}

}  // namespace fieldmesh::station
