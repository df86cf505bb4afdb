#include "core/update/update_slot.h"

#include "core/storage/record_log.h"

namespace fieldmesh {
namespace {

constexpr std::size_t kSlotMarkOffset = 128;
constexpr std::size_t kPageMarkOffset = 256;
constexpr Bytes<kFlashWordBytes> kZeroWord{};
static_assert(kManifestBytes <= kSlotMarkOffset && kManifestBytes % kFlashWordBytes == 0);

constexpr std::size_t count_chunk_pages(std::size_t chunk_count) {
  return (chunk_count + kUpdateChunksPerPage - 1) / kUpdateChunksPerPage;
}

std::optional<UpdateManifest> read_unverified_manifest(Flash& flash, std::size_t address) {
  EncodedManifest bytes;
  flash.read_bytes(address, bytes);
  return parse_manifest(bytes);
}

}  // namespace

bool has_flash_mark(Flash& flash, std::size_t address) {
  Bytes<kFlashWordBytes> word;
  flash.read_bytes(address, word);
  return std::ranges::any_of(word, [](std::uint8_t byte) { return byte != UINT8_MAX; });
}

bool set_flash_mark(Flash& flash, std::size_t address) {
  // After a failed sync, the mark is readable but not durable.
  return (has_flash_mark(flash, address) || flash.write_bytes(address, kZeroWord)) &&
         flash.sync_writes();
}

std::optional<UpdateManifest> load_manifest(Flash& flash, std::size_t address, Crypto& crypto,
                                            const RootPublicKey& root_key) {
  const auto manifest = read_unverified_manifest(flash, address);
  return manifest && verify_manifest(crypto, root_key, *manifest) ? manifest : std::nullopt;
}

UpdateSlot::UpdateSlot(Flash& flash, Crypto& crypto, const RootPublicKey& root_key,
                       FlashRegion region)
    : flash_(flash), crypto_(crypto), region_(region) {
  const auto manifest = load_manifest(flash, get_header_address(), crypto, root_key);
  if (!manifest || count_chunk_pages(manifest->get_chunk_count()) >= region.page_count) return;
  revision_ = manifest->get_revision();
  first_hash_ = manifest->first_hash;
  chunk_count_ = static_cast<std::uint16_t>(manifest->get_chunk_count());
  load_progress();
}

void UpdateSlot::load_progress() {
  prepared_page_count_ = 0;
  while (prepared_page_count_ < count_chunk_pages(chunk_count_) &&
         has_flash_mark(flash_, get_page_mark_address(prepared_page_count_)))
    ++prepared_page_count_;
  stored_count_ = std::min(chunk_count_,
                           static_cast<std::uint16_t>(prepared_page_count_ * kUpdateChunksPerPage));
}

std::size_t UpdateSlot::get_mark_address(Mark mark) const {
  return get_header_address() + kSlotMarkOffset + to_underlying(mark) * kFlashWordBytes;
}

std::size_t UpdateSlot::get_page_mark_address(std::size_t page_offset) const {
  return get_header_address() + kPageMarkOffset + page_offset * kFlashWordBytes;
}

std::size_t UpdateSlot::get_chunk_address(std::size_t index) const {
  return get_header_address() + (1 + index / kUpdateChunksPerPage) * kFlashPageBytes +
         index % kUpdateChunksPerPage * sizeof(UpdateChunk);
}

std::optional<UpdateManifest> UpdateSlot::read_manifest() const {
  if (is_empty()) return std::nullopt;
  const auto manifest = read_unverified_manifest(flash_, get_header_address());
  return manifest && manifest->get_revision() == revision_ ? manifest : std::nullopt;
}

ChunkHash UpdateSlot::read_expected_hash(std::size_t index) const {
  ChunkHash hash = first_hash_;
  if (index > 0) flash_.read_bytes(get_chunk_address(index - 1), hash);
  return hash;
}

std::optional<UpdateChunk> UpdateSlot::read_chunk(std::size_t index) const {
  UpdateChunk chunk;
  flash_.read_bytes(get_chunk_address(index), chunk);
  if (hash_chunk(crypto_, get_serial(revision_), index, chunk) != read_expected_hash(index))
    return std::nullopt;
  return chunk;
}

bool UpdateSlot::has_mark(Mark mark) const {
  return !is_empty() && has_flash_mark(flash_, get_mark_address(mark));
}

bool UpdateSlot::set_mark(Mark mark) { return set_flash_mark(flash_, get_mark_address(mark)); }

void UpdateSlot::discard_contents() {
  // An interrupted erase must not leave a valid manifest with only some of its marks. If this write
  // fails, the next boot finds the old contents again.
  if (!is_empty() && flash_.write_bytes(get_header_address(), kZeroWord))
    static_cast<void>(flash_.sync_writes());
  revision_ = {};
  chunk_count_ = stored_count_ = prepared_page_count_ = 0;
}

void UpdateSlot::rewind_to_page_of(std::size_t index) {
  prepared_page_count_ = static_cast<std::uint16_t>(index / kUpdateChunksPerPage);
  stored_count_ = static_cast<std::uint16_t>(prepared_page_count_ * kUpdateChunksPerPage);
}

void UpdateSlot::discard_corrupt_chunk(std::size_t index) {
  // The corrupt bytes may be its hash, which is in the previous chunk.
  rewind_to_page_of(index == 0 ? 0 : index - 1);
}

void UpdateSlot::verify_chunks() {
  for (std::size_t index = 0; index < stored_count_; ++index) {
    if (!read_chunk(index)) return discard_corrupt_chunk(index);
  }
}

UpdateResult UpdateSlot::start_manifest(const UpdateManifest& manifest) {
  discard_contents();
  if (!erase_page(flash_, region_.first_page) ||
      !flash_.write_bytes(get_header_address(), encode_manifest(manifest)) || !flash_.sync_writes())
    return tl::unexpected(UpdateError::kFlashFailed);
  revision_ = manifest.get_revision();
  first_hash_ = manifest.first_hash;
  chunk_count_ = static_cast<std::uint16_t>(manifest.get_chunk_count());
  return {};
}

bool UpdateSlot::needs_erase(std::size_t chunk_count) const {
  return prepared_page_count_ <
         count_chunk_pages(std::min<std::size_t>(stored_count_ + chunk_count, chunk_count_));
}

bool UpdateSlot::step_erase() {
  const EraseProgress progress = flash_.step_erase(region_.first_page + 1 + prepared_page_count_);
  if (progress == EraseProgress::kComplete) ++prepared_page_count_;
  return progress != EraseProgress::kFailed;
}

UpdateResult UpdateSlot::append_chunk(std::size_t index, const UpdateChunk& chunk) {
  if (is_complete() || index != stored_count_) return tl::unexpected(UpdateError::kUnexpected);
  if (hash_chunk(crypto_, get_serial(revision_), index, chunk) != read_expected_hash(index)) {
    // If the stored hash is the corrupt one, no later chunk could match.
    if (index > 0 && !read_chunk(index - 1)) discard_corrupt_chunk(index - 1);
    return tl::unexpected(UpdateError::kNotAuthentic);
  }
  if (write_next_chunk(chunk)) return {};
  rewind_to_page_of(index);
  return tl::unexpected(UpdateError::kFlashFailed);
}

bool UpdateSlot::write_next_chunk(const UpdateChunk& chunk) {
  while (needs_erase(1)) {
    if (!step_erase()) return false;
  }
  const std::size_t page_offset = stored_count_ / kUpdateChunksPerPage;
  if (!flash_.write_bytes(get_chunk_address(stored_count_++), chunk)) return false;
  if (!is_complete() && stored_count_ % kUpdateChunksPerPage != 0) return true;
  return flash_.sync_writes() && set_flash_mark(flash_, get_page_mark_address(page_offset));
}

bool UpdateSlot::copy_content(const UpdateManifest& manifest, Flash& source) {
  bool is_written = start_manifest(manifest).has_value();
  while (is_written && needs_erase(chunk_count_)) is_written = step_erase();
  build_chunks(
      crypto_, manifest.serial, manifest.content_bytes,
      [&](std::size_t offset, MutableByteView output) { source.read_bytes(offset, output); },
      [&](std::size_t index, const UpdateChunk& chunk) {
        is_written = is_written && flash_.write_bytes(get_chunk_address(index), chunk);
      });
  is_written = is_written && flash_.sync_writes();
  for (std::size_t page_offset = 0; is_written && page_offset < prepared_page_count_; ++page_offset)
    is_written = set_flash_mark(flash_, get_page_mark_address(page_offset));
  load_progress();
  return is_written;
}

}  // namespace fieldmesh
