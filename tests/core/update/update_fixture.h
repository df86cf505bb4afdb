#pragma once

#include <gmock/gmock.h>

#include "authority/authority.h"
#include "core/update/activation.h"
#include "core/update/update_store.h"
#include "flash/memory_flash.h"

namespace fieldmesh {

inline constexpr UpdateName kTestBoard = to_update_name("test");

/// All flash of one controller: the update flash, and then the program flash. They lose power
/// together.
class UpdateHardware {
 public:
  UpdateHardware() = default;
  UpdateHardware(const UpdateHardware& other) : chips_(other.chips_) {}
  UpdateHardware& operator=(const UpdateHardware&) = delete;

  Flash& get_update_flash() { return update_flash_; }
  Flash& get_program_flash() { return program_flash_; }
  void corrupt_update_byte(std::size_t address) {
    chips_[address / kChipBytes].corrupt_byte(address % kChipBytes, 1);
  }
  void corrupt_program_byte(std::size_t address) { chips_[2].corrupt_byte(address, 1); }

  /// Interrupts the operation that follows `operation_count` others.
  void schedule_power_loss(std::int64_t operation_count) { remaining_count_ = operation_count; }
  bool has_lost_power() const { return remaining_count_ < 0; }
  /// Fails the `failure_count` operations that follow `operation_count` others.
  void schedule_error(std::int64_t operation_count, std::int64_t failure_count = 1) {
    count_until_error_ = operation_count;
    failure_count_ = failure_count;
  }
  bool has_had_error() const { return count_until_error_ < 0; }
  void cycle_power(std::uint64_t seed) {
    for (MemoryFlash& chip : chips_) chip.cycle_power(seed);
    remaining_count_ = count_until_error_ = INT64_MAX;
  }

 private:
  static constexpr std::size_t kChipBytes = kFlashPageCount * kFlashPageBytes;

  class View final : public Flash {
   public:
    View(UpdateHardware& hardware, std::size_t first_chip)
        : hardware_(hardware), first_chip_(first_chip) {}

    void read_bytes(std::size_t address, MutableByteView output) override {
      get_chip(address).read_bytes(address % kChipBytes, output);
    }
    bool write_bytes(std::size_t address, ByteView bytes) override {
      return begin_operation() && get_chip(address).write_bytes(address % kChipBytes, bytes) &&
             !hardware_.has_lost_power();
    }
    EraseProgress step_erase(std::size_t page_index) override {
      if (!begin_operation()) return EraseProgress::kFailed;
      const EraseProgress progress =
          get_chip(page_index * kFlashPageBytes).step_erase(page_index % kFlashPageCount);
      return hardware_.has_lost_power() ? EraseProgress::kFailed : progress;
    }
    bool sync_writes() override {
      return begin_operation() && !hardware_.has_lost_power() && get_chip(0).sync_writes() &&
             (first_chip_ != 0 || get_chip(kChipBytes).sync_writes());
    }

   private:
    MemoryFlash& get_chip(std::size_t address) {
      return hardware_.chips_.at(first_chip_ + address / kChipBytes);
    }
    bool begin_operation() {
      const std::int64_t count = hardware_.count_until_error_--;
      return (count > 0 || count <= -hardware_.failure_count_) && hardware_.remaining_count_-- >= 0;
    }

    UpdateHardware& hardware_;
    std::size_t first_chip_;
  };

  std::array<MemoryFlash, 3> chips_;
  std::int64_t remaining_count_ = INT64_MAX;
  std::int64_t count_until_error_ = INT64_MAX;
  std::int64_t failure_count_ = 1;
  View update_flash_{*this, 0};
  View program_flash_{*this, 2};
};

class UpdateFixture : public testing::Test {
 protected:
  static Authority create_authority(std::uint8_t seed) {
    RootSecret secret;
    secret[0] = seed;
    return {secret, {}};
  }

  /// The default size takes two pages in a slot and in the program flash, and ends within a word.
  static SignedUpdate sign_image(const Authority& signer, std::uint32_t serial,
                                 std::size_t size = 4301, const UpdateName& board = kTestBoard) {
    ByteVector content(size);
    for (std::size_t index = 0; index < size; ++index)
      content[index] = static_cast<std::uint8_t>(index * serial + index / 256);
    return signer.sign_update({.kind = UpdateKind::kImage, .serial = serial, .board = board},
                              content);
  }

  static SignedUpdate sign_activation(const Authority& signer, std::uint32_t serial,
                                      const SignedUpdate& image,
                                      const std::vector<ActivationRange>& ranges) {
    const auto revision = encode_integer<8>(to_underlying(image.manifest.get_revision()));
    ByteVector content(revision.begin(), revision.end());
    for (const ActivationRange& range : ranges)
      std::ranges::copy(encode_activation_range(range), std::back_inserter(content));
    return signer.sign_update({.kind = UpdateKind::kActivation, .serial = serial}, content);
  }

  UpdateStore open_store(UpdateHardware& hardware, Revision running_revision = {}) {
    return {{&hardware.get_update_flash(), kTestBoard, running_revision},
            crypto_,
            authority_.get_root_key()};
  }

  /// Adds what `store` lacks of `update`, and returns false at the first failure.
  static bool store_update(UpdateStore& store, const SignedUpdate& update) {
    const UpdateKind kind = update.manifest.kind;
    if (store.get_progress()[kind].revision != update.manifest.get_revision() &&
        !store.add_manifest(update.manifest))
      return false;
    return std::ranges::all_of(list_chunk_messages(update), [&](const ChunkMessage& message) {
      return message.index < store.get_progress()[kind].chunk_count || store.add_chunk(message);
    });
  }

  HostCrypto crypto_;
  const Authority authority_ = create_authority(1);
  UpdateHardware hardware_;
};

}  // namespace fieldmesh
