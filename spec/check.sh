#!/usr/bin/env bash
# Verifies epochs.pml exhaustively, and checks that each mutation violates the expected property.
# Usage: check.sh [NODE_COUNT ATTACK_COUNT CRASH_COUNT]
# With arguments, it verifies only the unmutated model of that size.
set -euo pipefail

# Mutation, the property that it must violate, node count, attack count, crash count.
readonly CASES='
NONE none 3 1 0
NONE none 3 0 1
NONE none 2 3 2
NO_HONEST_PUMP none 2 2 1
SEAL_FOR_REVOKED secrecy 2 2 1
OPEN_SEAL_IN_OTHER_STATE secrecy 2 2 1
RANK_FINAL_KEY_BY_COMMITMENT finality 2 2 1
OPEN_SEAL_ONLY_WITHOUT_KEY convergence 2 2 1
WRAP_FOR_REVOKED secrecy 2 2 1
CHECK_SENDER_BEFORE_MERGE secrecy 2 2 1
REUSE_KEY_AFTER_MERGE secrecy 2 2 1
ADOPT_FROM_REVOKED secrecy 2 2 1
RELAY_WITHOUT_TOKEN bounded_forgery 2 2 1
REUSE_TOKEN bounded_forgery 2 2 1
STORE_UNVERIFIED authenticity 2 2 1
ADOPT_FOR_OLDER_STATE monotonicity 2 2 1
VOLATILE_REVOCATION monotonicity 2 2 1
NO_GENERATION_TIMEOUT convergence 2 2 1
KEEP_FIRST_KEY convergence 2 2 1
KEEP_LAST_KEY convergence 3 0 0'

# Prints the property that the verifier output in file $1 reports as violated.
get_violation() {
  if grep -q 'acceptance cycle (at depth' "$1"; then
    echo convergence
  elif grep -q 'errors: 0' "$1" && ! grep -Eq 'not completed|depth too small' "$1"; then
    echo none
  else
    sed -n 's/.*assertion violated \([a-z_]*\) .*/\1/p' "$1"
  fi
}

check_case() {
  local mutation=$1 expected=$2 actual
  cd "$(mktemp -d -p "$WORK_DIRECTORY")"
  if ! spin "-DMUTATE_$mutation" "-DNODE_COUNT=$3" "-DATTACK_COUNT=$4" "-DCRASH_COUNT=$5" \
    -a "$MODEL" > spin.log; then
    cat spin.log
    return 1
  fi
  gcc -O1 -w -DNOREDUCE -DNOFAIR -o pan pan.c
  ./pan -a -n > pan.log
  actual=$(get_violation pan.log)
  if [[ $actual != "$expected" ]]; then
    cat pan.log
    echo "FAILED: mutation $mutation: expected violation '$expected', got '$actual'"
    return 1
  fi
  printf 'ok: mutation %-28s size %s  violation %-15s %9s states\n' "$mutation" "$3/$4/$5" \
    "$actual" "$(awk '/states, stored/ { print $1 }' pan.log)"
}

MODEL=$(realpath "$(dirname "$0")/epochs.pml")
WORK_DIRECTORY=$(mktemp -d)
trap 'rm -rf "$WORK_DIRECTORY"' EXIT
export MODEL WORK_DIRECTORY
export -f get_violation check_case
if (($# > 0)); then
  check_case NONE none "$@"
else
  xargs -n 5 -P "$(nproc)" bash -euc 'check_case "$@"' check_case <<< "$CASES"
fi
