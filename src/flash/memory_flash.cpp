#include "flash/memory_flash.h"

#include <algorithm>
#include <stdexcept>
#include <string>

namespace fieldmesh {
namespace {

constexpr std::uint8_t kErasedByte = 0xFF;
constexpr std::size_t kFlashBytes = kFlashPageCount * kFlashPageBytes;
constexpr std::size_t kAllocationBytes = 512;

void check_access(bool is_valid, std::size_t address, const char* problem) {
  if (is_valid) return;
  throw std::logic_error("flash access at address " + std::to_string(address) + " " + problem);
}

void check_range(std::size_t address, std::size_t size) {
  check_access(address <= kFlashBytes && size <= kFlashBytes - address, address, "is out of range");
}

}  // namespace

void MemoryFlash::read_bytes(std::size_t address, MutableByteView output) {
  counters_.read_byte_count += output.size();
  copy_bytes(address, output);
}

bool MemoryFlash::write_bytes(std::size_t address, ByteView bytes) {
  check_access(address % kFlashWordBytes == 0 && bytes.size() % kFlashWordBytes == 0, address,
               "is not word-aligned");
  const Fault fault = begin_operation();
  if (fault == Fault::kUnpowered) return false;
  if (fault == Fault::kIoError) {
    bytes = bytes.first(bytes.size() / kFlashWordBytes / 2 * kFlashWordBytes);
  }
  PageBytes previous = load_bytes(address, bytes.size());
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    check_access((bytes[index] & ~previous[index]) == 0, address + index, "sets a cleared bit");
    check_access(pages_[(address + index) / kFlashPageBytes].erase_step_count == 0, address + index,
                 "writes to a page whose erase is in progress");
  }
  std::vector<std::size_t> rewritten_words = count_rewrites(address, previous);
  store_bytes(address, bytes);
  unsynced_.push_back({address,
                       false,
                       std::move(previous),
                       {bytes.begin(), bytes.end()},
                       std::move(rewritten_words)});
  counters_.written_word_count += bytes.size() / kFlashWordBytes;
  return fault == Fault::kNone;
}

EraseProgress MemoryFlash::step_erase(std::size_t page_index) {
  Page& page = pages_.at(page_index);
  const Fault fault = begin_operation();
  if (fault == Fault::kUnpowered || fault == Fault::kIoError) return EraseProgress::kFailed;
  ++counters_.erase_step_count;
  const bool is_complete = ++page.erase_step_count == kEraseStepCount;
  if (is_complete) {
    unsynced_.push_back(
        {page_index * kFlashPageBytes, true, page.bytes ? *page.bytes : PageBytes{}});
    page = Page{.erase_count = page.erase_count + 1};
  }
  if (fault == Fault::kInterrupted) return EraseProgress::kFailed;
  return is_complete ? EraseProgress::kComplete : EraseProgress::kInProgress;
}

bool MemoryFlash::sync_writes() {
  if (begin_operation() != Fault::kNone) return false;
  unsynced_.clear();
  return true;
}

void MemoryFlash::schedule_power_loss(std::uint64_t operation_count) {
  power_loss_operation_ = counters_.operation_count + operation_count;
}

void MemoryFlash::cycle_power(std::uint64_t seed) {
  std::mt19937_64 random(seed);
  std::for_each(unsynced_.rbegin(), unsynced_.rend(), [this](const UnsyncedOperation& operation) {
    store_bytes(operation.address, operation.previous_bytes);
  });
  for (const UnsyncedOperation& operation : unsynced_) {
    if (operation.is_erase) {
      replay_erase(operation.address / kFlashPageBytes, random);
    } else {
      replay_write(operation, random);
      for (const std::size_t address : operation.rewritten_words) {
        const ByteView previous = ByteView(operation.previous_bytes)
                                      .subspan(address - operation.address, kFlashWordBytes);
        if (std::ranges::equal(load_bytes(address, kFlashWordBytes), previous))
          rewritten_words_.erase(address);
      }
    }
  }
  for (std::size_t page_index = 0; page_index < kFlashPageCount; ++page_index) {
    if (pages_[page_index].erase_step_count != 0) replay_erase(page_index, random);
    pages_[page_index].erase_step_count = 0;
  }
  unsynced_.clear();
  power_loss_operation_.reset();
  has_lost_power_ = false;
}

void MemoryFlash::inject_io_errors(std::uint64_t skipped_count, std::uint64_t failure_count) {
  first_failing_operation_ = counters_.operation_count + skipped_count;
  remaining_failure_count_ = failure_count;
}

void MemoryFlash::corrupt_byte(std::size_t address, std::uint8_t mask) {
  PageBytes bytes = load_bytes(address, 1);
  bytes[0] ^= mask;
  store_bytes(address, bytes);
}

void MemoryFlash::corrupt_page(std::size_t page_index, std::uint64_t seed) {
  std::mt19937_64 random(seed);
  auto bytes = std::make_shared<PageBytes>(kFlashPageBytes);
  for (std::uint8_t& byte : *bytes) byte = static_cast<std::uint8_t>(random());
  pages_.at(page_index).bytes = std::move(bytes);
}

std::uint32_t MemoryFlash::get_erase_count(std::size_t page_index) const {
  return pages_.at(page_index).erase_count;
}

std::size_t MemoryFlash::get_allocated_bytes() const {
  std::size_t total = sizeof(*this);
  for (const Page& page : pages_) total += page.bytes ? page.bytes->capacity() : 0;
  return total;
}

MemoryFlash::Fault MemoryFlash::begin_operation() {
  const std::uint64_t operation = counters_.operation_count++;
  if (has_lost_power_) return Fault::kUnpowered;
  if (operation == power_loss_operation_) {
    has_lost_power_ = true;
    return Fault::kInterrupted;
  }
  if (operation < first_failing_operation_ || remaining_failure_count_ == 0) return Fault::kNone;
  --remaining_failure_count_;
  return Fault::kIoError;
}

void MemoryFlash::copy_bytes(std::size_t address, MutableByteView output) const {
  check_range(address, output.size());
  std::fill(output.begin(), output.end(), kErasedByte);
  while (!output.empty()) {
    const std::size_t offset = address % kFlashPageBytes;
    const std::size_t size = std::min(output.size(), kFlashPageBytes - offset);
    const PageBytes* page = pages_[address / kFlashPageBytes].bytes.get();
    if (page != nullptr && offset < page->size()) {
      std::copy_n(page->data() + offset, std::min(size, page->size() - offset), output.data());
    }
    address += size;
    output = output.subspan(size);
  }
}

MemoryFlash::PageBytes MemoryFlash::load_bytes(std::size_t address, std::size_t size) const {
  PageBytes bytes(size);
  copy_bytes(address, bytes);
  return bytes;
}

void MemoryFlash::store_bytes(std::size_t address, ByteView bytes) {
  while (!bytes.empty()) {
    const std::size_t offset = address % kFlashPageBytes;
    const std::size_t size = std::min(bytes.size(), kFlashPageBytes - offset);
    std::shared_ptr<PageBytes>& page = pages_[address / kFlashPageBytes].bytes;
    if (page.use_count() != 1) page = std::make_shared<PageBytes>(page ? *page : PageBytes{});
    if (page->size() < offset + size) {
      page->reserve((offset + size + kAllocationBytes - 1) / kAllocationBytes * kAllocationBytes);
      page->resize(offset + size, kErasedByte);
    }
    std::copy_n(bytes.data(), size, page->data() + offset);
    address += size;
    bytes = bytes.subspan(size);
  }
}

std::vector<std::size_t> MemoryFlash::count_rewrites(std::size_t address, ByteView previous_bytes) {
  std::vector<std::size_t> addresses;
  for (std::size_t offset = 0; offset < previous_bytes.size(); offset += kFlashWordBytes) {
    const ByteView word = previous_bytes.subspan(offset, kFlashWordBytes);
    if (std::ranges::min(word) == kErasedByte) {
      rewritten_words_.erase(address + offset);
    } else {
      check_access(rewritten_words_.insert(address + offset).second, address + offset,
                   "is the third write since its erase");
      addresses.push_back(address + offset);
    }
  }
  return addresses;
}

void MemoryFlash::replay_write(const UnsyncedOperation& write, std::mt19937_64& random) {
  enum Outcome : std::uint8_t { kKept, kLost, kPrefixKept, kRandomBitsKept, kOutcomeCount };
  const auto outcome = random() % kOutcomeCount;
  if (outcome == kLost || write.written_bytes.empty()) return;
  PageBytes bytes = load_bytes(write.address, write.written_bytes.size());
  if (outcome == kPrefixKept) bytes.resize(random() % bytes.size());
  for (std::size_t index = 0; index < bytes.size(); ++index) {
    const std::uint64_t unprogrammed_bits = outcome == kRandomBitsKept ? random() : 0;
    bytes[index] &= static_cast<std::uint8_t>(write.written_bytes[index] | unprogrammed_bits);
  }
  store_bytes(write.address, bytes);
}

void MemoryFlash::replay_erase(std::size_t page_index, std::mt19937_64& random) {
  enum Outcome : std::uint8_t { kKept, kLost, kPrefix, kSuffix, kRandomBits, kOutcomeCount };
  const auto outcome = random() % kOutcomeCount;
  if (outcome == kLost) return;
  PageBytes bytes = load_bytes(page_index * kFlashPageBytes, kFlashPageBytes);
  const std::size_t begin = outcome == kSuffix ? random() % kFlashPageBytes : 0;
  const std::size_t end = outcome == kPrefix ? random() % kFlashPageBytes : kFlashPageBytes;
  for (std::size_t index = begin; index < end; ++index) {
    bytes[index] |= outcome == kRandomBits ? static_cast<std::uint8_t>(random()) : kErasedByte;
  }
  store_bytes(page_index * kFlashPageBytes, bytes);
}

}  // namespace fieldmesh
