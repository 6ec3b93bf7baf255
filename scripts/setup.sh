# shellcheck shell=bash
# Set-up functions shared by demo, test, scripts/ and .ci/run. Source it in the repository root.

build_packages=(
  cmake g++ ninja-build pkgconf protobuf-compiler etcd-client etcd-server
  libboost-dev libcli11-dev libcsv-dev libeigen3-dev libfmt-dev libgrpc++-dev libprotobuf-dev
  libsodium-dev libspdlog-dev libsqlite3-dev libssl-dev libtomlplusplus-dev nlohmann-json3-dev
  libabsl-dev libcjose-dev libcurl4-openssl-dev libjansson-dev libmodbus-dev libpugixml-dev
  libmimalloc-dev prometheus-cpp-dev tzdata zlib1g-dev
)
# The console is bundled with npm. Debian's package conflicts with other builds of Node.js.
if ! command -v node >/dev/null || ! command -v npm >/dev/null; then
  build_packages+=(ca-certificates npm)
fi
# shellcheck disable=SC2034  # Used by the scripts that source this file.
test_packages=(
  "${build_packages[@]}"
  libbenchmark-dev libgmock-dev libgtest-dev librapidcheck-dev libvalijson-dev python3
  iproute2 openssl python3-pymodbus python3-scapy python3-serial-asyncio tshark
)

run_as_root() {
  if ((EUID == 0)); then
    "$@"
  elif command -v sudo >/dev/null; then
    sudo "$@"
  else
    echo "sudo is not installed. Run this as root, then try again: $*" >&2
    return 1
  fi
}

# Debian starts etcd as a system service. Zomara needs only the program.
disable_etcd_service() {
  if [[ -d /run/systemd/system ]]; then
    run_as_root systemctl disable --now --quiet etcd.service
  else
    run_as_root /usr/sbin/invoke-rc.d --quiet etcd stop
    run_as_root /usr/sbin/update-rc.d etcd disable
  fi
}

# Installs those of the given Debian packages that are missing.
install_packages() {
  if ! command -v dpkg-query >/dev/null; then
    echo "This is not Debian. Assuming that the equivalents of these are installed: $*" >&2
    return
  fi
  local package missing_packages=()
  for package in "$@"; do
    if [[ $(dpkg-query --show --showformat='${db:Status-Abbrev}' "$package" 2>&1) != ?i\ * ]]; then
      missing_packages+=("$package")
    fi
  done
  if ((${#missing_packages[@]} == 0)); then
    return
  fi
  echo "Installing ${missing_packages[*]}"
  run_as_root sh -c "apt-get update -qq; DEBIAN_FRONTEND=noninteractive \
apt-get install -qq --no-install-recommends ${missing_packages[*]}"
  if [[ " ${missing_packages[*]} " == *" etcd-server "* ]]; then
    disable_etcd_service
  fi
}

# Installs the console's lint and test tools, unless they are newer than the lock file.
install_web_tools() {
  if [[ web/package-lock.json -nt web/node_modules/.package-lock.json ]]; then
    (cd web && npm ci --include=dev --prefer-offline --loglevel=error)
  fi
}

# Prints one job for each core, but at most one for each 1.5 GiB of memory. The limits of a
# container count. CMAKE_BUILD_PARALLEL_LEVEL overrides the result.
get_job_count() {
  local job_count memory_bytes limit period
  job_count=$(nproc)
  memory_bytes=$(($(awk '/^MemAvailable:/ { print $2 }' /proc/meminfo) * 1024))
  if read -r limit period 2>/dev/null </sys/fs/cgroup/cpu.max && [[ $limit != max ]]; then
    job_count=$((limit / period < job_count ? limit / period : job_count))
  fi
  if read -r limit 2>/dev/null </sys/fs/cgroup/memory.max && [[ $limit != max ]]; then
    memory_bytes=$((limit < memory_bytes ? limit : memory_bytes))
  fi
  limit=$((memory_bytes / (1536 * 1024 * 1024)))
  job_count=$((limit < job_count ? limit : job_count))
  echo "${CMAKE_BUILD_PARALLEL_LEVEL:-$((job_count > 0 ? job_count : 1))}"
}

# build_preset PRESET [CMAKE_OPTION...] configures and builds a preset of CMakePresets.json.
build_preset() {
  cmake --preset "$@" --log-level=WARNING
  cmake --build --preset "$1" --parallel "$(get_job_count)"
}

# test_preset PRESET [CTEST_OPTION...] builds a preset and runs its tests.
test_preset() {
  build_preset "$1"
  ctest --preset "$@" --parallel "$(get_job_count)"
}
