#include "station/codec_set.h"

#include <regex>

#include "host/file.h"

namespace fieldmesh::station {
namespace {

constexpr std::size_t kMaxCodecFileBytes = 1 << 20;
constexpr int kMaxCodecDepth = 5;
constexpr std::size_t kMaxCodecTextBytes = 64;

void check_object_keys(const Json& object, const char* name, const std::set<std::string>& keys) {
  if (!object.is_object()) throw ServiceError(kBadRequest, "{} must be an object", name);
  for (const auto& [key, value] : object.items()) {
    if (!keys.contains(key))
      throw ServiceError(kBadRequest, "{} has the key {:?}; expected {}", name, key,
                         fmt::join(keys, ", "));
  }
}

/// Returns the empty list if `key` is absent. A list that is present must have an element.
Json get_codec_list(const Json& object, const char* key) {
  if (!object.contains(key)) return Json::array();
  if (object.at(key).is_array() && !object.at(key).empty()) return object.at(key);
  throw ServiceError(kBadRequest, "{} must be a list that is not empty", key);
}

std::string get_codec_text(const Json& object, const char* key) {
  const Json value = object.value(key, Json(""));
  if (value.is_string() && value.get<std::string>().size() <= kMaxCodecTextBytes) return value;
  throw ServiceError(kBadRequest, "{} must be a string of at most {} bytes", key,
                     kMaxCodecTextBytes);
}

double get_codec_number(const Json& object, const char* key, double default_value) {
  const Json value = object.value(key, Json(default_value));
  if (value.is_number()) return value;
  throw ServiceError(kBadRequest, "{} must be a number", key);
}

std::size_t convert_codec_integer(const Json& value, const char* name, std::size_t max_value) {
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

CodecField parse_codec_field(const Json& json, bool is_cayenne_lpp) {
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
    if (field.lpp_name.empty())
      throw ServiceError(kBadRequest, "{} needs lpp, such as \"humidity_1\"", field.name);
    return field;
  }
  field.type = parse_number_type(get_codec_text(json, "type"));
  field.offset = convert_codec_integer(json.value("offset", Json()), "offset",
                                       kMaxPayloadBytes - field.type.size);
  return field;
}

}  // namespace

CodecSet::CodecSet(std::string_view text) {
  const auto limit_depth = [](int depth, Json::parse_event_t /*event*/, Json& /*value*/) {
    if (depth > kMaxCodecDepth) throw ServiceError(kBadRequest, "the file is nested too deeply");
    return true;
  };
  if (text.find('\0') != std::string_view::npos)
    throw ServiceError(kBadRequest, "the file has a NUL byte, as UTF-16 does; save it as UTF-8");
  Json document;
  try {
    document = Json::parse(text, limit_depth, /*allow_exceptions=*/true, /*ignore_comments=*/true);
  } catch (const Json::exception& error) {
    throw ServiceError(kBadRequest, "{}", error.what());
  }
  check_object_keys(document, "the file", {"codecs"});
  for (const Json& json : get_codec_list(document, "codecs")) {
    try {
      add_entry(json);
    } catch (const ServiceError& error) {
      throw ServiceError(kBadRequest, "codec {}: {}", entries_.size() + 1, error.what());
    }
  }
}

void CodecSet::add_entry(const Json& json) {
  check_object_keys(json, "it", {"blocks", "controllers", "fields", "format", "size"});
  const std::string format = get_codec_text(json, "format");
  Entry entry{.codec = {.is_cayenne_lpp = format == "cayenne_lpp"}};
  PayloadCodec& codec = entry.codec;
  if (!codec.is_cayenne_lpp && (!format.empty() || !json.contains("fields")))
    throw ServiceError(kBadRequest,
                       "it needs either the format \"cayenne_lpp\", or fields and no format");
  if (json.contains("size"))
    codec.size = convert_codec_integer(json.at("size"), "size", kMaxPayloadBytes);
  for (const Json& id : get_codec_list(json, "controllers"))
    entry.controllers.insert(
        static_cast<NodeId>(convert_codec_integer(id, "a controller", kMaxNodeId)));
  for (const Json& block : get_codec_list(json, "blocks")) {
    if (!block.is_string()) throw ServiceError(kBadRequest, "blocks must be a list of names");
    entry.folded_blocks.insert(fold_block_name(block.get<std::string>()));
  }
  for (const Json& field_json : get_codec_list(json, "fields")) {
    CodecField field = parse_codec_field(field_json, codec.is_cayenne_lpp);
    if (std::ranges::count(codec.fields, field.name, &CodecField::name) > 0)
      throw ServiceError(kBadRequest, "two fields have the name {:?}", field.name);
    const auto column =
        std::ranges::find(columns_, field.name, &std::pair<std::string, std::string>::first);
    if (column == columns_.end()) {
      columns_.emplace_back(field.name, field.unit);
    } else if (column->second != field.unit) {
      throw ServiceError(kBadRequest, "{} has another unit in an earlier codec; rename one",
                         field.name);
    }
    codec.fields.push_back(std::move(field));
  }
  entries_.push_back(std::move(entry));
}

const PayloadCodec* CodecSet::find_codec(NodeId controller, const SiteIndex& sites) const {
  std::optional<std::wstring> block;
  for (const Entry& entry : entries_) {
    if (entry.controllers.contains(controller) ||
        (entry.controllers.empty() && entry.folded_blocks.empty()))
      return &entry.codec;
    const Site* site = entry.folded_blocks.empty() ? nullptr : sites.find_site(controller);
    if (site == nullptr) continue;
    if (!block) block = fold_block_name(site->block);
    if (entry.folded_blocks.contains(*block)) return &entry.codec;
  }
  return nullptr;
}

void CodecSet::add_values(const InboxMessage& message, const SiteIndex& sites,
                          Json& reading) const {
  const PayloadCodec* codec = find_codec(message.source, sites);
  if (codec == nullptr) return;
  const DecodedPayload decoded = codec->decode_payload(message.payload);
  Json values = Json::object();
  for (const auto& [name, value, unit] : decoded.values)
    values[name] = {{"value", value}, {"unit", unit}};
  reading["values"] = std::move(values);
  reading["decode_error"] = decoded.error.empty() ? Json() : Json(decoded.error);
}

CodecCache::Snapshot CodecCache::get_snapshot() {
  const std::scoped_lock lock(mutex_);
  std::error_code error;
  if (std::filesystem::symlink_status(path_, error).type() ==
      std::filesystem::file_type::not_found) {
    if (std::exchange(text_, std::nullopt) || snapshot_.error) snapshot_ = {};
    return snapshot_;
  }
  try {
    const std::optional<std::string> previous_text = std::exchange(text_, std::nullopt);
    text_ = unwrap_result(read_file(path_, kMaxCodecFileBytes));
    if (text_ != previous_text) snapshot_ = {std::make_shared<CodecSet>(*text_)};
  } catch (const ServiceError& exception) {
    snapshot_.error = fmt::format("cannot use {}: {}", path_.native(), exception.what());
  }
  return snapshot_;
}

}  // namespace fieldmesh::station
