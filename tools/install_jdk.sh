#!/usr/bin/env bash
# Installs JDK 21 from conda-forge into the cache directory unless it is there, and prints its JAVA_HOME.
# Concurrent calls wait for each other.
set -euo pipefail
cache_directory="${XDG_CACHE_HOME:-$HOME/.cache}/lockstep"
prefix="$cache_directory/jdk-21"

mkdir -p "$cache_directory"
exec 9>"$prefix.lock"
flock 9
if [[ ! -e $prefix/.installed ]]; then
  command -v micromamba >/dev/null || { echo "error: micromamba is required to install JDK 21" >&2; exit 1; }
  rm -rf "$prefix"
  micromamba create --quiet --yes --prefix "$prefix" --override-channels --channel conda-forge openjdk=21 >&2
  touch "$prefix/.installed"
fi
echo "$prefix/lib/jvm"
