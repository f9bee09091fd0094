#!/usr/bin/env bash
# Usage: install_flink.sh [VERSION]
# Installs Apache Flink's jars from PyPI into the cache directory unless they are there, and prints a directory with
# two copies of Flink's lib directory: stock/, and patched/, which has flink-oracle/PatchOffsetDefect.java applied.
# Concurrent calls wait for each other.
set -euo pipefail
version="${1:-2.2.0}"
tools_directory=$(cd "$(dirname "${BASH_SOURCE[0]}")" && pwd)
java_home=$("$tools_directory/install_jdk.sh")
prefix="${XDG_CACHE_HOME:-$HOME/.cache}/lockstep/flink-$version"

exec 9>"$prefix.lock"
flock 9
if [[ ! -e $prefix/.installed ]]; then
  rm -rf "$prefix"
  python3 -m pip install --quiet --no-deps --no-cache-dir --disable-pip-version-check --target "$prefix/package" \
    "apache-flink-libraries==$version" >&2
  mv "$prefix/package/pyflink/lib" "$prefix/stock"
  rm -r "$prefix/package"

  runtime_jar="flink-table-runtime-$version.jar"
  cp --recursive --link "$prefix/stock" "$prefix/patched"
  cp --remove-destination "$prefix/stock/$runtime_jar" "$prefix/patched/$runtime_jar"
  "$java_home/bin/java" -cp "$prefix/stock/*" "$tools_directory/flink-oracle/PatchOffsetDefect.java" \
    "$prefix/patched/$runtime_jar" >&2
  touch "$prefix/.installed"
fi
echo "$prefix"
