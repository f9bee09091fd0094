#!/usr/bin/env bash
# Installs what this machine lacks, and does nothing if it lacks nothing. Usage: install_packages.sh GROUP...
#   build    the compiler and the libraries
#   test     also the sanitizer runtimes, a PostgreSQL server, and the Python tools in .venv
#   lint     also clang-format, clang-tidy, ShellCheck, the headers that a benchmark includes, and the Python tools in .venv
#   package  also the tools that make a Debian package
#   deploy   also Chromium, Prometheus and systemd, for the tests of the status page and of deploy/
set -euo pipefail
cd "$(dirname "$0")/.."

packages=(
  ca-certificates ccache clang-19 cmake g++ lld-19 ninja-build pkg-config python3 python3-pip tzdata
  libabsl-dev libasio-dev libboost-context-dev libboost-dev libcli11-dev libcpp-httplib-dev libcurl4-openssl-dev
  libfast-float-dev libfmt-dev libgmock-dev libgtest-dev libicu-dev libisal-dev libjemalloc-dev liblz4-dev libpcre2-dev
  libpq-dev libpugixml-dev libre2-dev libsimdjson-dev libsnappy-dev libspdlog-dev libssl-dev libxxhash-dev
  libprotobuf-dev libzstd-dev nlohmann-json3-dev prometheus-cpp-dev protobuf-compiler zlib1g-dev
)
needs_python_tools=false
for group in "$@"; do
  case $group in
    build) ;;
    test) packages+=(curl libclang-rt-19-dev llvm-19 maven openssl patch postgresql python3-venv time) needs_python_tools=true ;;
    lint) packages+=(clang-format-19 clang-tidy-19 clang-tools-19 git librdkafka-dev python3-venv shellcheck) needs_python_tools=true ;;
    package) packages+=(dpkg-dev file) ;;
    deploy) packages+=(chromium prometheus systemd) ;;
    *) echo "error: unknown group '$group'; expected build, test, lint, package or deploy" >&2 && exit 2 ;;
  esac
done

install_debian_packages() {
  if ! command -v dpkg-query >/dev/null; then
    echo "note: this is not Debian or Ubuntu, so install the equivalents of: ${packages[*]}" >&2
    return
  fi
  local missing=() runner=(env DEBIAN_FRONTEND=noninteractive)
  mapfile -t missing < <(comm -23 <(printf '%s\n' "${packages[@]}" | sort -u) \
    <(dpkg-query --show --showformat='${db:Status-Status} ${Package}\n' | sed -n 's/^installed //p' | sort -u))
  ((${#missing[@]} > 0)) || return 0
  echo "Installing ${missing[*]}" >&2
  ((EUID == 0)) || runner=(sudo "${runner[@]}")
  "${runner[@]}" apt-get update --quiet
  "${runner[@]}" apt-get install --quiet --yes --no-install-recommends -o DPkg::Lock::Timeout=600 "${missing[@]}"
}

install_python_tools() {
  local stamp_path
  stamp_path=.venv/installed-$(cksum <tools/requirements.txt | tr ' ' -)
  [[ ! -e $stamp_path ]] || return 0
  [[ -x .venv/bin/pip ]] || python3 -m venv .venv
  .venv/bin/pip install --quiet --disable-pip-version-check --requirement tools/requirements.txt
  rm -f .venv/installed-*
  touch "$stamp_path"
}

# Parallel make targets wait for each other.
exec 9<tools/install_packages.sh
flock 9
install_debian_packages
if $needs_python_tools; then install_python_tools; fi
