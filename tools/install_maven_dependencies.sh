#!/usr/bin/env bash
# Usage: install_maven_dependencies.sh PROJECT VERSION
# Copies the dependencies of servers/PROJECT-pom.xml, with VERSION as its property main.version, from Maven Central into
# the cache directory unless they are there, and prints their directory. Concurrent calls wait for each other.
set -euo pipefail
tools_directory="$(dirname "$(realpath "$0")")"
cache_directory="${XDG_CACHE_HOME:-$HOME/.cache}/lockstep"
prefix="$cache_directory/$1-$2"

mkdir -p "$cache_directory"
exec 9>"$prefix.lock"
flock 9
if [[ ! -e $prefix/.installed ]]; then
  command -v mvn >/dev/null || { echo "error: Maven (mvn) is required to install $1" >&2; exit 1; }
  rm -rf "$prefix"
  mvn --quiet --batch-mode --file "$tools_directory/servers/$1-pom.xml" \
    org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy-dependencies \
    "-Dmain.version=$2" "-DoutputDirectory=$prefix" -DincludeScope=runtime >&2
  touch "$prefix/.installed"
fi
echo "$prefix"
