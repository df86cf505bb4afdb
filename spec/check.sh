#!/usr/bin/env bash
# Verifies the models exhaustively, and checks that each mutation violates the expected property.
# Usage: check.sh [MODEL NODE_COUNT ATTACK_COUNT CRASH_COUNT]
# With arguments, it verifies only the unmutated model of that size.
set -euo pipefail

# Model, mutation, the property that it must violate, node count, attack count, crash count.
readonly CASES='
epochs NONE none 3 1 0
epochs NONE none 3 0 1
epochs NONE none 2 3 2
epochs NO_HONEST_PUMP none 2 2 1
epochs SEAL_FOR_REVOKED secrecy 2 2 1
epochs OPEN_SEAL_IN_OTHER_STATE secrecy 2 2 1
epochs RANK_FINAL_KEY_BY_COMMITMENT finality 2 2 1
epochs OPEN_SEAL_ONLY_WITHOUT_KEY convergence 2 2 1
epochs WRAP_FOR_REVOKED secrecy 2 2 1
epochs CHECK_SENDER_BEFORE_MERGE secrecy 2 2 1
epochs REUSE_KEY_AFTER_MERGE secrecy 2 2 1
epochs ADOPT_FROM_REVOKED secrecy 2 2 1
epochs RELAY_WITHOUT_TOKEN bounded_forgery 2 2 1
epochs REUSE_TOKEN bounded_forgery 2 2 1
epochs STORE_UNVERIFIED authenticity 2 2 1
epochs ADOPT_FOR_OLDER_STATE monotonicity 2 2 1
epochs VOLATILE_REVOCATION monotonicity 2 2 1
epochs NO_GENERATION_TIMEOUT convergence 2 2 1
epochs KEEP_FIRST_KEY convergence 2 2 1
epochs KEEP_LAST_KEY convergence 3 0 0
duty_key NONE none 3 3 1
duty_key NONE none 2 4 2
duty_key REFUSE_PAST_LIMIT convergence 2 3 1
duty_key DIGEST_KEEPS_IDS_WHEN_CLOSED convergence 2 3 1
duty_key DIGEST_KEEPS_IDS_WHEN_VOID convergence 2 3 1
duty_key DIGEST_HAS_ONLY_COUNT secrecy 2 3 1
duty_key ACCEPT_UNION bounded_damage 2 3 1
duty_key REVOKE_PUMP bounded_damage 2 3 1
duty_key ACCEPT_WHEN_VOID bounded_damage 2 3 1
duty_key ACCEPT_LATE_BROADCAST cancellation 2 3 1
duty_key DROP_IDS_WHEN_RETIRED completeness 2 3 1
duty_key FORGET_IDS_WHEN_CLOSED monotonicity 2 3 1
duty_key APPLY_EVIDENCE permanence 2 3 1'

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
  local model=$1 mutation=$2 expected=$3 actual
  shift
  cd "$(mktemp -d -p "$WORK_DIRECTORY")"
  if ! spin "-DMUTATE_$mutation" "-DNODE_COUNT=$3" "-DATTACK_COUNT=$4" "-DCRASH_COUNT=$5" \
    -a "$MODEL_DIRECTORY/$model.pml" > spin.log; then
    cat spin.log
    return 1
  fi
  gcc -O1 -w -DNOREDUCE -DNOFAIR -o pan pan.c
  ./pan -a -n > pan.log
  actual=$(get_violation pan.log)
  if [[ $actual != "$expected" ]]; then
    cat pan.log
    echo "FAILED: $model, mutation $mutation: expected violation '$expected', got '$actual'"
    return 1
  fi
  printf 'ok: %-8s mutation %-31s size %s  violation %-15s %9s states\n' "$model" "$mutation" \
    "$3/$4/$5" "$actual" "$(awk '/states, stored/ { print $1 }' pan.log)"
}

MODEL_DIRECTORY=$(realpath "$(dirname "$0")")
WORK_DIRECTORY=$(mktemp -d)
trap 'rm -rf "$WORK_DIRECTORY"' EXIT
export MODEL_DIRECTORY WORK_DIRECTORY
export -f get_violation check_case
if (($# > 0)); then
  check_case "$1" NONE none "${@:2}"
else
  xargs -n 6 -P "$(nproc)" bash -euc 'check_case "$@"' check_case <<< "$CASES"
fi
