#!/usr/bin/env bash
# Usage: install_maven_artifact.sh GROUP:ARTIFACT:VERSION[:PACKAGING:CLASSIFIER]
# Copies one file from Maven Central into the cache directory unless it is there, and prints its directory. Concurrent
# calls wait for each other.
set -euo pipefail
prefix="${XDG_CACHE_HOME:-$HOME/.cache}/lockstep/${1//:/-}"

mkdir -p "$prefix"
exec 9>"$prefix.lock"
flock 9
if [[ ! -e $prefix/.installed ]]; then
  mvn --quiet --batch-mode org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy \
    "-Dartifact=$1" "-DoutputDirectory=$prefix" >&2
  touch "$prefix/.installed"
fi
echo "$prefix"
