#include "core/update/program_store.h"

#include "core/storage/record_log.h"
#include "core/wire/codec.h"

namespace fieldmesh {
namespace {

constexpr std::size_t kInstalledManifestAddress = kMaxCodeBytes;
constexpr std::size_t kTrialMarkAddress = kInstalledManifestAddress + 128;
constexpr std::size_t kMissingPeerMarkAddress = kInstalledManifestAddress + 252;
constexpr std::size_t kRepeatedBootMarkAddress = kInstalledManifestAddress + 256;
/// This page is never erased. An entry is a serial and its complement, which no torn write
/// imitates.
constexpr std::size_t kSerialLogAddress = kInstalledManifestAddress + kFlashPageBytes;
using SerialEntry = Bytes<8>;

}  // namespace

std::optional<UpdateManifest> ProgramStore::load_installed_manifest() const {
  const auto manifest = load_manifest(flash_, kInstalledManifestAddress, crypto_, root_key_);
  const bool is_image = manifest && manifest->kind == UpdateKind::kImage &&
                        manifest->content_bytes > 0 && manifest->content_bytes <= kMaxCodeBytes;
  return is_image ? manifest : std::nullopt;
}

bool ProgramStore::has_intact_code(const UpdateManifest& manifest) const {
  const auto read_code = [this](std::size_t offset, MutableByteView output) {
    flash_.read_bytes(offset, output);
  };
  return build_chunks(crypto_, manifest.serial, manifest.content_bytes, read_code,
                      [](std::size_t, const UpdateChunk&) {}) == manifest.first_hash;
}

bool ProgramStore::install_image(const UpdateManifest& manifest, const UpdateSlot& slot) {
  if (!erase_page(flash_, kCodePageCount)) return false;
  for (std::size_t page = 0; page * kFlashPageBytes < manifest.content_bytes; ++page) {
    if (!erase_page(flash_, page)) return false;
  }
  for (std::size_t index = 0; index < manifest.get_chunk_count(); ++index) {
    const auto chunk = slot.read_chunk(index);
    const std::size_t address = index * kChunkContentBytes;
    const std::size_t word_count =
        (std::min<std::size_t>(kChunkContentBytes, manifest.content_bytes - address) +
         kFlashWordBytes - 1) /
        kFlashWordBytes;
    if (!chunk ||
        !flash_.write_bytes(address, get_content(*chunk).first(word_count * kFlashWordBytes)))
      return false;
  }
  return flash_.sync_writes() && has_intact_code(manifest) &&
         flash_.write_bytes(kInstalledManifestAddress, encode_manifest(manifest)) &&
         flash_.sync_writes();
}

bool ProgramStore::append_mark(std::size_t address, std::size_t mark_count) {
  for (; mark_count > 0; --mark_count, address += kFlashWordBytes) {
    if (!has_flash_mark(flash_, address)) return set_flash_mark(flash_, address);
  }
  return false;
}

bool ProgramStore::record_trial_boot() {
  return append_mark(kTrialMarkAddress, kMaxTrialBootCount);
}

bool ProgramStore::has_begun_trial() const { return has_flash_mark(flash_, kTrialMarkAddress); }

bool ProgramStore::has_used_all_trial_boots() const {
  return has_flash_mark(flash_, kTrialMarkAddress + (kMaxTrialBootCount - 1) * kFlashWordBytes);
}

bool ProgramStore::record_repeated_boot() {
  return append_mark(kRepeatedBootMarkAddress, kMaxRepeatedBootCount);
}

bool ProgramStore::has_used_all_repeated_boots() const {
  return has_flash_mark(flash_,
                        kRepeatedBootMarkAddress + (kMaxRepeatedBootCount - 1) * kFlashWordBytes);
}

bool ProgramStore::record_missing_peer() { return set_flash_mark(flash_, kMissingPeerMarkAddress); }

bool ProgramStore::has_missed_peer() const {
  return has_flash_mark(flash_, kMissingPeerMarkAddress);
}

std::uint32_t ProgramStore::read_confirmed_serial() const {
  std::uint32_t highest = 0;
  for (std::size_t offset = 0; offset < kFlashPageBytes; offset += sizeof(SerialEntry)) {
    SerialEntry entry;
    flash_.read_bytes(kSerialLogAddress + offset, entry);
    Reader reader(entry);
    const std::uint32_t serial = reader.read_u32();
    if (reader.read_u32() == ~serial) highest = std::max(highest, serial);
  }
  return highest;
}

std::optional<std::size_t> ProgramStore::find_free_entry() const {
  for (std::size_t offset = 0; offset < kFlashPageBytes; offset += sizeof(SerialEntry)) {
    const std::size_t address = kSerialLogAddress + offset;
    if (!has_flash_mark(flash_, address) && !has_flash_mark(flash_, address + kFlashWordBytes))
      return address;
  }
  return std::nullopt;
}

bool ProgramStore::confirm_serial(std::uint32_t serial) {
  // A retry must not use up another entry, so it continues one that a failed write has begun.
  if (read_confirmed_serial() == serial) return flash_.sync_writes();
  const auto entry =
      encode_integer<sizeof(SerialEntry)>(std::uint64_t{serial} << 32U | std::uint32_t{~serial});
  const auto address = find_free_entry();
  if (!address) return false;
  bool is_begun = false;
  if (*address != kSerialLogAddress && !has_flash_mark(flash_, *address - kFlashWordBytes)) {
    FlashWord first_word;
    flash_.read_bytes(*address - sizeof(SerialEntry), first_word);
    is_begun = Reader(first_word).read_u32() == serial;
  }
  return (is_begun ? flash_.write_bytes(*address - kFlashWordBytes,
                                        ByteView(entry).last(kFlashWordBytes))
                   : flash_.write_bytes(*address, entry)) &&
         flash_.sync_writes();
}

}  // namespace fieldmesh
