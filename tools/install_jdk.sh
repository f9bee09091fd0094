#!/usr/bin/env bash
# Installs JDK 21 from conda-forge into the cache directory unless it is there, and prints its JAVA_HOME.
# Concurrent calls wait for each other.
set -euo pipefail
exec "$(dirname "$(realpath "$0")")/install_conda_package.sh" jdk-21 openjdk=21 lib/jvm
