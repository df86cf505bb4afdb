// How names match a search. fold_name() in src/host applies the same rule on the command line, and
// tests/host/name_folding.tsv has the cases that both must pass.

const APOSTROPHES = /['`´ʻʼ‘’′]/gu;
const ACCENTS_AND_INVISIBLES = /[\u0300-\u036f]|\p{Cf}/gu;
const SEPARATORS = /[\s\p{Pd}"“”„]+/gu;
/**
 * The letters that Unicode does not decompose.
 * @type {Record<string, string>}
 */
const SPELLINGS = {
  æ: "ae", ð: "d", đ: "d", ħ: "h", ı: "i", ł: "l", ø: "o", œ: "oe", ß: "ss", þ: "th", ς: "σ",
};

/**
 * Ignores letter case, accents and apostrophes, and the kind and number of spaces and dashes.
 * @param {string} name
 */
export function foldName(name) {
  return name.replace(APOSTROPHES, "").normalize("NFKD").toLowerCase()
    .replace(ACCENTS_AND_INVISIBLES, "")
    .replace(/[^ -~]/gu, (letter) => SPELLINGS[letter] || letter)
    .replace(SEPARATORS, " ").trim();
}

/**
 * Equates the characters that Unicode's full case folding equates.
 * @param {string} character
 */
function foldCase(character) {
  return character === "ı" ? character : character.toLowerCase().toUpperCase().toLowerCase();
}

/**
 * As foldName(), but accents and apostrophes count, as in fold_block_name().
 * @param {string} name
 */
export function foldBlockName(name) {
  return name.replace(APOSTROPHES, "'").normalize("NFKD").replace(/./gu, foldCase)
    .replace(/\p{Cf}/gu, "").replace(SEPARATORS, " ").trim();
}

/**
 * Returns a predicate that is true if each word of `query` is in `text`, or is one of `ids`.
 * @param {string} query
 * @returns {(text: string, ids?: number[]) => boolean}
 */
export function createTextMatcher(query) {
  const words = foldName(query).split(" ").filter(Boolean);
  return (text, ids = []) =>
    words.every((word) => foldName(text).includes(word) || ids.map(String).includes(word));
}
