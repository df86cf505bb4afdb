#include "core/storage/crc32.h"

namespace fieldmesh {
namespace {

constexpr std::uint32_t kReflectedPolynomial = 0xEDB88320;

/// Table n has the remainder of each byte that n zero bytes follow ("slicing by 4").
constexpr auto kTables = [] {
  std::array<std::array<std::uint32_t, 256>, 4> tables{};
  for (std::uint32_t byte = 0; byte < 256; ++byte) {
    std::uint32_t remainder = byte;
    for (auto& table : tables) {
      for (int bit = 0; bit < 8; ++bit) {
        remainder = (remainder >> 1U) ^ ((remainder & 1U) * kReflectedPolynomial);
      }
      table[byte] = remainder;
    }
  }
  return tables;
}();
constexpr const auto& kRemainders = kTables[0];

/// The top bytes of the remainders all differ, so one identifies the index of its remainder.
constexpr auto kIndexesByTopByte = [] {
  std::array<std::uint8_t, 256> indexes{};
  for (std::size_t index = 0; index < indexes.size(); ++index) {
    indexes[kRemainders[index] >> 24U] = static_cast<std::uint8_t>(index);
  }
  return indexes;
}();

/// Returns the remainder from which `byte` leads to `remainder`.
std::uint32_t revert_byte(std::uint32_t remainder, std::uint8_t byte) {
  const std::uint8_t index = kIndexesByTopByte[remainder >> 24U];
  return (remainder ^ kRemainders[index]) << 8U | (index ^ byte);
}

}  // namespace

std::uint32_t compute_crc32(ByteView bytes, std::uint32_t previous) {
  std::uint32_t remainder = ~previous;
  for (; bytes.size() >= 4; bytes = bytes.subspan(4)) {
    remainder ^= std::uint32_t{bytes[0]} | std::uint32_t{bytes[1]} << 8U |
                 std::uint32_t{bytes[2]} << 16U | std::uint32_t{bytes[3]} << 24U;
    remainder = kTables[3][remainder & 0xFFU] ^ kTables[2][remainder >> 8U & 0xFFU] ^
                kTables[1][remainder >> 16U & 0xFFU] ^ kTables[0][remainder >> 24U];
  }
  for (const std::uint8_t byte : bytes) {
    remainder = kRemainders[(remainder ^ byte) & 0xFFU] ^ (remainder >> 8U);
  }
  return ~remainder;
}

Bytes<4> solve_crc32_prefix(ByteView suffix, std::uint32_t checksum) {
  std::uint32_t remainder = ~checksum;
  for (auto byte = suffix.rbegin(); byte != suffix.rend(); ++byte) {
    remainder = revert_byte(remainder, *byte);
  }
  // The prefix acts as 4 zeros would, after an XOR into the initial remainder in little-endian
  // order.
  Bytes<4> prefix{};
  for (const std::uint8_t zero : prefix) remainder = revert_byte(remainder, zero);
  for (std::uint8_t& byte : prefix) {
    byte = static_cast<std::uint8_t>(~remainder);
    remainder >>= 8U;
  }
  return prefix;
}

}  // namespace fieldmesh
