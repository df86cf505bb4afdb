#!/usr/bin/env bash
# Usage: lint.sh JOB_COUNT
# Runs every format and lint check, and fails if any did. Needs `cmake --preset lint`.
set -uo pipefail
job_count=${1:?usage: lint.sh JOB_COUNT}
cd "$(dirname "$0")/.." || exit

list_files() {
  git ls-files -z --cached --others --exclude-standard -- "$@"
}

status=0
list_files '*.h' '*.cpp' | xargs -0 clang-format --dry-run --Werror || status=1
list_files '*.sh' .ci/run packaging/debian/{postinst,prerm} | xargs -0 shellcheck || status=1
list_files '*.py' | xargs -0 /usr/bin/python3 -m flake8 || status=1
list_files '*.py' ':!tests' | xargs -0 -r /usr/bin/python3 -m mypy --strict || status=1
list_files '*.lua' | xargs -0 luacheck --quiet || status=1
tools/check_layers.py || status=1
web/lint.sh || status=1
list_files '*.cpp' |
  xargs -0 -n 1 -P "$job_count" clang-tidy -p build/lint --quiet \
    --extra-arg=-fno-caret-diagnostics || status=1
exit "$status"
