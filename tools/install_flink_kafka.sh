#!/usr/bin/env bash
# Copies Flink's Kafka connector from Maven Central into the cache directory unless it is there, and prints its
# directory. Concurrent calls wait for each other.
set -euo pipefail
connector_version=4.0.1-2.0
prefix="${XDG_CACHE_HOME:-$HOME/.cache}/lockstep/flink-kafka-$connector_version"

mkdir -p "$prefix"
exec 9>"$prefix.lock"
flock 9
if [[ ! -e $prefix/.installed ]]; then
  mvn --quiet --batch-mode org.apache.maven.plugins:maven-dependency-plugin:3.8.1:copy \
    "-Dartifact=org.apache.flink:flink-sql-connector-kafka:$connector_version" "-DoutputDirectory=$prefix" >&2
  touch "$prefix/.installed"
fi
echo "$prefix"
