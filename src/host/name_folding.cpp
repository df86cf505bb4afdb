// The functions of text.h that need ICU. They are apart so that only their callers load it.
#include <unicode/normalizer2.h>
#include <unicode/uchar.h>

#include <map>

#include "host/text.h"

namespace fieldmesh {
namespace {

constexpr std::u16string_view kApostrophes = u"'`´ʻʼ‘’′";
constexpr std::wstring_view kQuotationMarks = L"\"“”„";

icu::UnicodeString decompose_name(std::string_view name, const icu::UnicodeString& replacement) {
  auto text = icu::UnicodeString::fromUTF8(name);
  for (const char16_t apostrophe : kApostrophes)
    text.findAndReplace(icu::UnicodeString(apostrophe), replacement);
  UErrorCode error = U_ZERO_ERROR;
  return icu::Normalizer2::getNFKDInstance(error)->normalize(text, error);
}

bool is_ignored(UChar32 character) {
  return ublock_getCode(character) == UBLOCK_COMBINING_DIACRITICAL_MARKS ||
         u_charType(character) == U_FORMAT_CHAR;
}

bool is_separator(UChar32 character) {
  return u_isUWhiteSpace(character) != 0 || u_charType(character) == U_DASH_PUNCTUATION ||
         kQuotationMarks.find(character) != std::wstring_view::npos;
}

/// Spells out the letters that Unicode does not decompose.
std::wstring transliterate_letter(wchar_t letter) {
  static const std::map<wchar_t, std::wstring> kSpellings{
      {L'æ', L"ae"}, {L'ð', L"d"},  {L'đ', L"d"},  {L'ħ', L"h"},  {L'ı', L"i"}, {L'ł', L"l"},
      {L'ø', L"o"},  {L'œ', L"oe"}, {L'ß', L"ss"}, {L'þ', L"th"}, {L'ς', L"σ"}};
  const auto spelling = kSpellings.find(letter);
  return spelling == kSpellings.end() ? std::wstring(1, letter) : spelling->second;
}

/// Joins the words of `text` with single spaces, and passes their characters through `convert`.
std::wstring build_key(const icu::UnicodeString& text, std::wstring (*convert)(UChar32)) {
  std::wstring key;
  for (std::int32_t index = 0; index < text.length(); index = text.moveIndex32(index, 1)) {
    const UChar32 character = text.char32At(index);
    if (!is_separator(character)) {
      key += convert(character);
    } else if (!key.empty() && !key.ends_with(L' ')) {
      key += L' ';
    }
  }
  if (key.ends_with(L' ')) key.pop_back();
  return key;
}

}  // namespace

std::wstring fold_name(std::string_view name) {
  return build_key(decompose_name(name, {}), [](UChar32 character) {
    return is_ignored(character) ? L"" : transliterate_letter(u_tolower(character));
  });
}

std::wstring fold_lookup_name(std::string_view name) {
  const std::wstring key = fold_name(name);
  return key.empty() ? std::wstring(name.begin(), name.end()) : key;
}

std::wstring fold_block_name(std::string_view name) {
  return build_key(decompose_name(name, u"'").foldCase(), [](UChar32 character) {
    return u_charType(character) == U_FORMAT_CHAR ? L"" : std::wstring(1, character);
  });
}

}  // namespace fieldmesh
