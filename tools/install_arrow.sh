#!/usr/bin/env bash
# Installs the headers and libraries of Apache Arrow into the cache directory unless they are there, and prints their
# directory. Debian has no package of them, so they come from Arrow's own wheel. Concurrent calls wait for each other.
set -euo pipefail
requirement=$(grep '^pyarrow==' "$(dirname "$0")/requirements.txt")
prefix="${XDG_CACHE_HOME:-$HOME/.cache}/lockstep/arrow-${requirement#*==}"

mkdir -p "$(dirname "$prefix")"
exec 9>"$prefix.lock"
flock 9
if [[ ! -e $prefix/.installed ]]; then
  rm -rf "$prefix"
  python3 -m pip install --quiet --no-deps --only-binary :all: --disable-pip-version-check \
    --root-user-action ignore --target "$prefix/package" "$requirement" >&2
  mv "$prefix"/package/pyarrow/{include,libarrow.so.*,libparquet.so.*} "$prefix"/package/*.dist-info/licenses "$prefix"
  rm -r "$prefix/package"
  touch "$prefix/.installed"
fi
echo "$prefix"
