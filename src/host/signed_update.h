// An image or an activation with its manifest, as `fieldmesh firmware` writes it to a file.
#pragma once

#include <chrono>
#include <filesystem>
#include <vector>

#include "core/update/update_messages.h"
#include "host/result.h"
#include "host/text.h"

namespace fieldmesh {

struct SignedUpdate {
  UpdateManifest manifest;
  ByteVector content;
};

/// The most that a serial may exceed every earlier one and the clock, which may be unset: 17 years.
/// So no file uses up the serials.
inline constexpr std::int64_t kMaxSerialStep = std::int64_t{1} << 29U;

/// Returns the seconds since 2025, which no backup of the authority repeats, or 0 before that.
std::int64_t to_update_serial(std::chrono::system_clock::time_point time);
std::int64_t get_clock_serial();

/// Returns the chunks of `content` under `serial`, and sets `first_hash`.
std::vector<UpdateChunk> split_content(ByteView content, std::uint32_t serial,
                                       ChunkHash& first_hash);
std::vector<ChunkMessage> list_chunk_messages(const SignedUpdate& update);

std::string encode_update_file(const SignedUpdate& update);
bool is_update_file(std::string_view text);
/// Checks the content against the manifest, but not the manifest's signature.
[[nodiscard]] Result<SignedUpdate> read_update_file(const std::filesystem::path& path);

/// Removes the padding.
std::string format_update_name(const UpdateName& name);
/// Accepts 1 to 16 letters, digits and `._+-`. `description` names the value in the error.
[[nodiscard]] Result<UpdateName> parse_update_name(std::string_view text,
                                                   std::string_view description);

}  // namespace fieldmesh
