#!/usr/bin/env bash
# Usage: install_conda_package.sh NAME PACKAGE PATH
# Installs PACKAGE from conda-forge into the directory NAME of the cache directory unless it is there, and prints the
# absolute form of PATH within it. Concurrent calls wait for each other.
set -euo pipefail
cache_directory="${XDG_CACHE_HOME:-$HOME/.cache}/lockstep"
prefix="$cache_directory/$1"

mkdir -p "$cache_directory"
exec 9>"$prefix.lock"
flock 9
if [[ ! -e $prefix/.installed ]]; then
  command -v micromamba >/dev/null || { echo "error: micromamba is required to install $2" >&2; exit 1; }
  rm -rf "$prefix"
  micromamba create --quiet --yes --prefix "$prefix" --override-channels --channel conda-forge "$2" >&2
  touch "$prefix/.installed"
fi
echo "$prefix/$3"
