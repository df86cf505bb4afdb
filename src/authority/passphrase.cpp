#include "authority/passphrase.h"

#include <unicode/normalizer2.h>
#include <unicode/uchar.h>

namespace fieldmesh {
namespace {

constexpr std::int32_t kMinPassphraseLength = 8;

/// A later version of Unicode may normalize an unassigned code point differently. U+FFFD is what a
/// failed conversion has left of another character.
bool is_reproducible(UChar32 character) {
  return u_charType(character) != U_CONTROL_CHAR && u_charType(character) != U_UNASSIGNED &&
         character != u'\uFEFF' && character != u'\uFFFD';
}

}  // namespace

std::optional<std::string> normalize_passphrase(std::string_view passphrase) {
  const auto text = icu::UnicodeString::fromUTF8(passphrase);
  if (std::string decoded; text.toUTF8String(decoded) != passphrase) return std::nullopt;
  UErrorCode error = U_ZERO_ERROR;
  std::string normalized;
  return icu::Normalizer2::getNFKCInstance(error)->normalize(text, error).toUTF8String(normalized);
}

Result<std::string> normalize_new_passphrase(std::string_view passphrase) {
  const std::optional<std::string> normalized = normalize_passphrase(passphrase);
  if (!normalized) {
    return make_input_error(
        "the passphrase is not valid UTF-8; save its file as UTF-8, or use a UTF-8 terminal");
  }
  const auto text = icu::UnicodeString::fromUTF8(*normalized);
  for (std::int32_t index = 0; index < text.length(); index = text.moveIndex32(index, 1)) {
    if (is_reproducible(text.char32At(index))) continue;
    return make_input_error(
        "the passphrase has the character U+{:04X}, which cannot be typed at a prompt; use one "
        "line "
        "of UTF-8 without control characters",
        text.char32At(index));
  }
  if (text.countChar32() < kMinPassphraseLength) {
    return make_input_error("the passphrase must have at least {} characters",
                            kMinPassphraseLength);
  }
  return *normalized;
}

}  // namespace fieldmesh
