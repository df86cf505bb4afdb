#!/usr/bin/env bash
# Usage: fuzz.sh OUTPUT_DIRECTORY TARGET [LIBFUZZER_OPTION...]
# Runs one fuzz target, and keeps its corpus, log and failing input in OUTPUT_DIRECTORY.
set -euo pipefail
usage="usage: fuzz.sh OUTPUT_DIRECTORY TARGET [LIBFUZZER_OPTION...]"
target=${2:?$usage}
corpus_directory=$1/$target
shift 2
fuzzer=$(dirname "$0")/../build/fuzz/bin/fieldmesh_fuzz

mkdir -p "$corpus_directory"
if ! "$fuzzer" --target="$target" "$corpus_directory" -artifact_prefix="$corpus_directory-" \
  -timeout=60 -len_control=0 "$@" 2>"$corpus_directory.log"; then
  tail -n 60 "$corpus_directory.log"
  echo "To reproduce: $fuzzer --target=$target $corpus_directory-*"
  exit 1
fi
echo "$target: $(tail -n 1 "$corpus_directory.log")"
