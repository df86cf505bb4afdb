#include "host/signed_update.h"

#include <cctype>

#include "core/update/update_slot.h"
#include "crypto/host_crypto.h"
#include "host/file.h"

namespace fieldmesh {
namespace {

constexpr std::string_view kUpdateFileMagic = "fieldmesh update\n";

}  // namespace

std::int64_t to_update_serial(std::chrono::system_clock::time_point time) {
  using namespace std::chrono;
  const seconds age = floor<seconds>(time) - sys_days{year{2025} / 1 / 1};
  return std::max<std::int64_t>(age.count(), 0);
}

std::int64_t get_clock_serial() { return to_update_serial(std::chrono::system_clock::now()); }

std::vector<UpdateChunk> split_content(ByteView content, std::uint32_t serial,
                                       ChunkHash& first_hash) {
  std::vector<UpdateChunk> chunks(count_chunks(content.size()));
  HostCrypto crypto;
  first_hash = build_chunks(
      crypto, serial, content.size(),
      [&](std::size_t offset, MutableByteView output) {
        std::ranges::copy(content.subspan(offset, output.size()), output.begin());
      },
      [&](std::size_t index, const UpdateChunk& chunk) { chunks[index] = chunk; });
  return chunks;
}

std::vector<ChunkMessage> list_chunk_messages(const SignedUpdate& update) {
  ChunkHash first_hash;
  std::vector<ChunkMessage> messages;
  for (const UpdateChunk& chunk : split_content(update.content, update.manifest.serial, first_hash))
    messages.push_back({update.manifest.kind, static_cast<std::uint16_t>(messages.size()), chunk});
  return messages;
}

std::string encode_update_file(const SignedUpdate& update) {
  const EncodedManifest manifest = encode_manifest(update.manifest);
  std::string text(kUpdateFileMagic);
  text.append(manifest.begin(), manifest.end());
  return text.append(update.content.begin(), update.content.end());
}

bool is_update_file(std::string_view text) { return text.starts_with(kUpdateFileMagic); }

Result<SignedUpdate> read_update_file(const std::filesystem::path& path) {
  constexpr std::size_t kHeaderBytes = kUpdateFileMagic.size() + kManifestBytes;
  FIELDMESH_TRY_ASSIGN(const std::string text,
                       read_file(path, kHeaderBytes + get_max_content_bytes(UpdateKind::kImage)));
  const auto manifest = is_update_file(text)
                            ? parse_manifest(to_bytes(std::string_view(text).substr(
                                  kUpdateFileMagic.size(), kManifestBytes)))
                            : std::nullopt;
  if (!manifest) {
    return make_input_error(
        "{} is not a file from `fieldmesh firmware sign`, `activate` or `cancel`", path.native());
  }
  const ByteView content = to_bytes(text).subspan(kHeaderBytes);
  ChunkHash first_hash;
  split_content(content, manifest->serial, first_hash);
  if (content.size() != manifest->content_bytes || first_hash != manifest->first_hash) {
    return make_input_error("{} is truncated or corrupt: its content does not match its manifest",
                            path.native());
  }
  return SignedUpdate{*manifest, {content.begin(), content.end()}};
}

std::string format_update_name(const UpdateName& name) {
  return {name.begin(), std::ranges::find(name, 0)};
}

Result<UpdateName> parse_update_name(std::string_view text, std::string_view description) {
  const auto is_allowed = [](unsigned char character) {
    return std::isalnum(character) != 0 ||
           std::string_view("._+-").find(static_cast<char>(character)) != std::string_view::npos;
  };
  if (text.empty() || text.size() > sizeof(UpdateName) || !std::ranges::all_of(text, is_allowed)) {
    return make_input_error("{} is \"{}\", expected 1 to {} letters, digits or characters of ._+-",
                            description, text, sizeof(UpdateName));
  }
  return to_update_name(text);
}

}  // namespace fieldmesh
