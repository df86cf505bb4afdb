// Turns a program into one of another protocol version. With the linker's --wrap, it changes the
// domain labels of the link layer, so that the two versions share no beacon, session or key.

#include <cstdint>
#include <string_view>

// NOLINTBEGIN(bugprone-reserved-identifier,readability-identifier-naming)
extern "C" int __real_crypto_generichash_update(void* state, const char* input, std::uint64_t size);

extern "C" int __wrap_crypto_generichash_update(void* state, const char* input,
                                                std::uint64_t size) {
  const std::string_view part(input, static_cast<std::size_t>(size));
  if (part.starts_with("fieldmesh8 link") || part.starts_with("fieldmesh8 beacon")) {
    constexpr std::string_view kPrefix = "next version of ";
    __real_crypto_generichash_update(state, kPrefix.data(), kPrefix.size());
  }
  return __real_crypto_generichash_update(state, input, size);
}
// NOLINTEND(bugprone-reserved-identifier,readability-identifier-naming)
