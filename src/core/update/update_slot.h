// One manifest and its chunks on the update flash. The bootloader reads this layout, so it is
// frozen.
//
// The first page has the manifest and words that are each written once, as marks. The chunks follow
// in the other pages. A page counts only once it has its mark, which is written after its chunks
// are durable, so a restart repeats at most one page.
#pragma once

#include <tl/expected.hpp>

#include "core/update/manifest.h"

namespace fieldmesh {

inline constexpr std::size_t kUpdateChunksPerPage = kFlashPageBytes / sizeof(UpdateChunk);
inline constexpr std::array kImageRegions{FlashRegion{0, 120}, FlashRegion{120, 120}};
inline constexpr FlashRegion kActivationRegion{240, 16};

constexpr std::size_t get_max_content_bytes(UpdateKind kind) {
  const FlashRegion region = kind == UpdateKind::kImage ? kImageRegions[0] : kActivationRegion;
  return (region.page_count - 1) * kUpdateChunksPerPage * kChunkContentBytes;
}

/// A mark is a word that is not erased. A torn write therefore sets it, and it is written once.
bool has_flash_mark(Flash& flash, std::size_t address);
[[nodiscard]] bool set_flash_mark(Flash& flash, std::size_t address);
/// Returns the manifest at `address` if the root has signed it.
std::optional<UpdateManifest> load_manifest(Flash& flash, std::size_t address, Crypto& crypto,
                                            const RootPublicKey& root_key);

enum class UpdateError : std::uint8_t {
  kNotAuthentic,  // A signature or a hash is wrong.
  kTooLarge,
  kOutdated,    // The node has this revision or a later one.
  kUnexpected,  // Not the next chunk.
  kOnTrial,     // The slot that a new image would take holds the image for a revert.
  kFlashFailed,
};

using UpdateResult = tl::expected<void, UpdateError>;

class UpdateSlot {
 public:
  enum class Mark : std::uint8_t {
    kRequested,  // The bootloader may install the image.
    kFailed,     // It was refused or reverted, and is not tried again.
    kInstalled,  // A daemon's installer has succeeded.
    // The bootloader has reverted the image after a trial that proved nothing about it.
    kFirstInconclusiveTrial,
    kSecondInconclusiveTrial,
  };

  /// Loads the slot, which is empty unless its manifest has a valid signature.
  UpdateSlot(Flash& flash, Crypto& crypto, const RootPublicKey& root_key, FlashRegion region);

  Revision get_revision() const { return revision_; }
  bool is_empty() const { return revision_ == Revision{}; }
  std::size_t get_stored_chunk_count() const { return stored_count_; }
  std::uint8_t get_stored_percent() const {
    return static_cast<std::uint8_t>(chunk_count_ == 0 ? 0 : 100 * stored_count_ / chunk_count_);
  }
  /// An empty slot is complete.
  bool is_complete() const { return stored_count_ == chunk_count_; }
  /// Returns nullopt if the slot is empty, or if the manifest has become unreadable.
  std::optional<UpdateManifest> read_manifest() const;
  /// Returns nullopt if the chunk does not match its hash. `index` is below the stored count.
  std::optional<UpdateChunk> read_chunk(std::size_t index) const;
  bool has_mark(Mark mark) const;

  /// Replaces the contents. The caller has verified `manifest`, and its content fits.
  [[nodiscard]] UpdateResult start_manifest(const UpdateManifest& manifest);
  /// Verifies and stores the next chunk. It first erases the page, unless step_erase() has.
  [[nodiscard]] UpdateResult append_chunk(std::size_t index, const UpdateChunk& chunk);
  /// Replaces the contents with `manifest` and the content that starts at address 0 of `source`.
  [[nodiscard]] bool copy_content(const UpdateManifest& manifest, Flash& source);
  [[nodiscard]] bool set_mark(Mark mark);
  void discard_contents();
  /// Has the chunks from about `index` fetched again. It writes nothing, so the marks stay; after a
  /// restart, the next reader finds what is still corrupt.
  void discard_corrupt_chunk(std::size_t index);
  /// Reads every stored chunk, and discards from the first corrupt one.
  void verify_chunks();

  /// True if the next `chunk_count` chunks need a page that is not erased yet.
  bool needs_erase(std::size_t chunk_count) const;
  /// Runs one step of that erase. Returns false on an I/O error.
  [[nodiscard]] bool step_erase();

 private:
  std::size_t get_header_address() const { return region_.first_page * kFlashPageBytes; }
  std::size_t get_mark_address(Mark mark) const;
  std::size_t get_page_mark_address(std::size_t page_offset) const;
  std::size_t get_chunk_address(std::size_t index) const;
  ChunkHash read_expected_hash(std::size_t index) const;
  bool write_next_chunk(const UpdateChunk& chunk);
  void load_progress();
  void rewind_to_page_of(std::size_t index);

  Flash& flash_;
  Crypto& crypto_;
  FlashRegion region_;
  Revision revision_{};
  ChunkHash first_hash_{};
  std::uint16_t chunk_count_ = 0;
  std::uint16_t stored_count_ = 0;
  /// The leading pages of chunks that are erased or hold this manifest's chunks.
  std::uint16_t prepared_page_count_ = 0;
};

}  // namespace fieldmesh
