#!/usr/bin/env bash
# Lints and type-checks the JavaScript under web/.
set -euo pipefail
cd "$(dirname "$0")"

# A Node.js that is not Debian's does not search the directory of Debian's modules.
NODE_PATH=/usr/share/nodejs eslint .
tsc --project .
