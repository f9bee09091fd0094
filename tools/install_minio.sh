#!/usr/bin/env bash
# Installs the MinIO server from conda-forge into the cache directory unless it is there, and prints its path.
# Concurrent calls wait for each other.
set -euo pipefail
exec "$(dirname "$(realpath "$0")")/install_conda_package.sh" minio minio-server bin/minio
