#include "cost_meter.h"

#include <algorithm>
#include <cstring>

namespace fieldmesh::test {
namespace {

std::size_t count_bytes(ByteParts parts) {
  std::size_t byte_count = 0;
  for (const ByteView part : parts) byte_count += part.size();
  return byte_count;
}

}  // namespace

Cost& Cost::operator+=(const Cost& other) {
  ticks += other.ticks;
  model_time += other.model_time;
  crypto_ticks += other.crypto_ticks;
  crypto_model_time += other.crypto_model_time;
  flash_wait_time += other.flash_wait_time;
  return *this;
}

CpuTime Cost::estimate_image_time() const {
  return to_processor_time(to_instruction_count(crypto_ticks), kCryptoCyclesPer100Instructions) +
         to_processor_time(to_instruction_count(ticks - crypto_ticks),
                           kOtherCyclesPer100Instructions);
}

Digest CostMeter::compute_hash(ByteParts parts) {
  const auto counter = charge_crypto(harness::get_hash_cost(count_bytes(parts), false));
  return crypto_.compute_hash(parts);
}

Secret<32> CostMeter::compute_prf(ByteView key, ByteParts parts) {
  const auto counter = charge_crypto(harness::get_hash_cost(count_bytes(parts), true));
  return crypto_.compute_prf(key, parts);
}

void CostMeter::seal_aead(const SymmetricKey& key, const AeadNonce& nonce, ByteView associated_data,
                          ByteView plaintext, MutableByteView output) {
  const auto counter =
      charge_crypto(harness::get_aead_cost(associated_data.size(), plaintext.size()));
  crypto_.seal_aead(key, nonce, associated_data, plaintext, output);
}

bool CostMeter::open_aead(const SymmetricKey& key, const AeadNonce& nonce, ByteView associated_data,
                          ByteView sealed, MutableByteView output) {
  const auto counter = charge_crypto(harness::get_aead_cost(associated_data.size(), output.size()));
  return crypto_.open_aead(key, nonce, associated_data, sealed, output);
}

PublicKey CostMeter::derive_public_key(const PrivateKey& private_key) {
  const auto counter = charge_crypto(harness::kX25519Cost);
  return crypto_.derive_public_key(private_key);
}

std::optional<Secret<32>> CostMeter::compute_shared_secret(const PrivateKey& private_key,
                                                           const PublicKey& public_key) {
  const auto counter = charge_crypto(harness::kX25519Cost);
  return crypto_.compute_shared_secret(private_key, public_key);
}

bool CostMeter::verify_signature(const RootPublicKey& root_key, ByteView message,
                                 const Signature& signature) {
  const auto counter = charge_crypto(harness::kSignatureCheckCost);
  return crypto_.verify_signature(root_key, message, signature);
}

void CostMeter::read_bytes(std::size_t address, MutableByteView output) {
  if (output.size() <= kMaxCountedReadBytes) {
    ++read_counts_[output.size()];
  } else {
    cost_.model_time += harness::get_flash_read_cost(output.size());
  }
  std::memcpy(output.data(), &flash_[address], output.size());
}

bool CostMeter::write_bytes(std::size_t address, ByteView bytes) {
  const ScopedTickCounter counter(excluded_ticks_);
  for (const std::uint8_t byte : bytes) flash_[address++] &= byte;
  cost_.flash_wait_time +=
      static_cast<int>(bytes.size() / kFlashWordBytes) * harness::kControllerCosts.word_write;
  return true;
}

EraseProgress CostMeter::step_erase(std::size_t page_index) {
  const ScopedTickCounter counter(excluded_ticks_);
  cost_.flash_wait_time += harness::kControllerCosts.erase_step;
  erase_times_[page_index] += harness::kControllerCosts.erase_step;
  if (erase_times_[page_index] < harness::kControllerCosts.page_erase) {
    return EraseProgress::kInProgress;
  }
  erase_times_[page_index] = {};
  std::fill_n(&flash_[page_index * kFlashPageBytes], kFlashPageBytes, 0xFF);
  return EraseProgress::kComplete;
}

ScopedTickCounter CostMeter::charge_crypto(CpuTime model_time) {
  cost_.crypto_model_time += model_time;
  return ScopedTickCounter(cost_.crypto_ticks);
}

void CostMeter::start_measurement(CpuTime base_cost) {
  cost_ = {.model_time = base_cost};
  excluded_ticks_ = {};
  read_counts_ = {};
}

Cost CostMeter::finish_measurement() {
  cost_.ticks -= excluded_ticks_;
  cost_.model_time += cost_.crypto_model_time;
  for (std::size_t size = 0; size < read_counts_.size(); ++size) {
    if (read_counts_[size] == 0) continue;
    cost_.model_time += read_counts_[size] * harness::get_flash_read_cost(size);
  }
  return cost_;
}

}  // namespace fieldmesh::test
