#!/usr/bin/env bash
# Copies Apache Kafka's jars from Maven Central into the cache directory unless they are there, and prints their
# directory. Concurrent calls wait for each other. An argument selects another release.
set -euo pipefail
exec "$(dirname "$(realpath "$0")")/install_maven_dependencies.sh" kafka "${1:-4.1.1}"
