# Shared by the peer scripts: a scratch directory that is removed, with all background jobs, on exit.
set -euo pipefail

scratch_directory=$(mktemp -d -t tessera-peer-XXXXXX)

remove_scratch_state() {
  jobs -p | xargs -r kill -KILL 2>/dev/null || true
  wait 2>/dev/null
  rm -rf "$scratch_directory"
}
trap remove_scratch_state EXIT

require_commands() {
  for name in "$@"; do
    command -v "$name" >/dev/null || { echo "$0: $name is not in PATH" >&2; exit 1; }
  done
}

# Refuses ports that are in use, so that the load cannot reach a server that this script did not start.
require_free_ports() {
  for port in "$@"; do
    if grep -qiE "^ *[0-9]+: [0-9a-f]+:$(printf %04x "$port") [0-9a-f]+:0000 0A" /proc/net/tcp /proc/net/tcp6 2>/dev/null; then
      echo "$0: port $port is in use; set BASE_PORT" >&2
      exit 1
    fi
  done
}
