#!/usr/bin/env bash
# Usage: fetch_sources.sh OUTPUT_DIRECTORY PACKAGE...
# Unpacks Debian source packages into OUTPUT_DIRECTORY/PACKAGE, unless they are there already.
# APT checks their signatures. It gets its own source list and state, so the host's stay unchanged.
set -euo pipefail

mkdir -p "$1/lists/partial"
cd "$1"
shift
echo "deb-src [signed-by=/usr/share/keyrings/debian-archive-keyring.gpg]" \
  "http://deb.debian.org/debian bookworm main" >sources.list
apt_get=(apt-get -qq -o "Dir::Etc::SourceList=$PWD/sources.list" -o Dir::Etc::SourceParts=/dev/null
  -o "Dir::State::Lists=$PWD/lists" -o "Dir::Cache=$PWD")

for package in "$@"; do
  [[ ! -d $package ]] || continue
  "${apt_get[@]}" update
  "${apt_get[@]}" source --only-source "$package"
  mv "$package"-*/ "$package"
done
