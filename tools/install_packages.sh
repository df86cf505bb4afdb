#!/usr/bin/env bash
# Usage: install_packages.sh LIST_FILE...
# Installs the Debian packages named in the files, one per line, unless they are installed already.
set -euo pipefail

required=$(sort --unique "$@")
installed=$(dpkg-query --show --showformat '${db:Status-Status} ${Package}\n' |
  sed -n 's/^installed //p' | sort --unique)
mapfile -t missing < <(comm -23 <(echo "$required") <(echo "$installed"))
((${#missing[@]} > 0)) || exit 0

echo "Installing Debian packages: ${missing[*]}"
apt_get=(env DEBIAN_FRONTEND=noninteractive apt-get -o DPkg::Lock::Timeout=600)
((EUID == 0)) || apt_get=(sudo "${apt_get[@]}")
"${apt_get[@]}" update
"${apt_get[@]}" install --yes --no-install-recommends "${missing[@]}"
