#!/usr/bin/env bash
# Lints and type-checks the JavaScript under web/.
set -euo pipefail
cd "$(dirname "$0")"

# A Node.js that is not Debian's does not search the directory of Debian's modules.
# The default format needs packages that eslint only recommends.
NODE_PATH=/usr/share/nodejs eslint --format unix .
tsc --project .
