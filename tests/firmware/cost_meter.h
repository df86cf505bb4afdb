// Measures the image's work, and sums what the simulator's model charges for the same work.
#pragma once

#include <vector>

#include "core/platform/platform.h"
#include "harness/sim/cost_model.h"
#include "instruction_counter.h"

namespace fieldmesh::test {

using harness::CpuTime;

struct Cost {
  mps2::Ticks ticks{};
  CpuTime model_time{};
  /// The cryptography's share of both.
  mps2::Ticks crypto_ticks{};
  CpuTime crypto_model_time{};
  /// For writes and erases, which take the same time in the model and on the chip.
  Duration flash_wait_time{};

  Cost& operator+=(const Cost& other);
  Cost exclude_crypto() const {
    return {ticks - crypto_ticks, model_time - crypto_model_time, {}, {}, flash_wait_time};
  }
  /// The processor's time, without flash_wait_time.
  CpuTime estimate_image_time() const;
  CpuTime estimate_blocked_time() const { return estimate_image_time() + flash_wait_time; }
};

/// The cryptography and the flash of one node.
class CostMeter final : public Crypto, public Flash {
 public:
  explicit CostMeter(Crypto& crypto) : crypto_(crypto) {}

  /// `base_cost` is what the model charges for `function` besides its cryptography and flash.
  template <typename Function>
  Cost measure_cost(CpuTime base_cost, Function function) {
    start_measurement(base_cost);
    {
      const ScopedTickCounter counter(cost_.ticks);
      function();
    }
    return finish_measurement();
  }

  void add_model_time(CpuTime time) { cost_.model_time += time; }

  Digest compute_hash(ByteParts parts) override;
  Secret<32> compute_prf(ByteView key, ByteParts parts) override;
  void seal_aead(const SymmetricKey& key, const AeadNonce& nonce, ByteView associated_data,
                 ByteView plaintext, MutableByteView output) override;
  bool open_aead(const SymmetricKey& key, const AeadNonce& nonce, ByteView associated_data,
                 ByteView sealed, MutableByteView output) override;
  PublicKey derive_public_key(const PrivateKey& private_key) override;
  std::optional<Secret<32>> compute_shared_secret(const PrivateKey& private_key,
                                                  const PublicKey& public_key) override;
  bool verify_signature(const RootPublicKey& root_key, ByteView message,
                        const Signature& signature) override;

  void read_bytes(std::size_t address, MutableByteView output) override;
  bool write_bytes(std::size_t address, ByteView bytes) override;
  EraseProgress step_erase(std::size_t page_index) override;
  bool sync_writes() override { return true; }

 private:
  /// Reads are only counted by size while a measurement runs, so that pricing them adds nothing.
  static constexpr std::size_t kMaxCountedReadBytes = 256;

  ScopedTickCounter charge_crypto(CpuTime model_time);
  void start_measurement(CpuTime base_cost);
  Cost finish_measurement();

  Crypto& crypto_;
  std::vector<std::uint8_t> flash_ =
      std::vector<std::uint8_t>(kFlashPageCount * kFlashPageBytes, 0xFF);
  std::array<Duration, kFlashPageCount> erase_times_{};
  std::array<std::uint32_t, kMaxCountedReadBytes + 1> read_counts_{};
  /// The emulation of writes and erases, which the chip's flash controller does.
  mps2::Ticks excluded_ticks_{};
  Cost cost_;
};

}  // namespace fieldmesh::test
