#!/usr/bin/env bash
# What an edge has counted should outlast it. Here one is killed after a download, and started again.
# Usage: counts-of-a-dead-edge-are-missing.sh TIDECAST
[ -n "${OWN_NETWORK-}" ] || OWN_NETWORK=1 exec unshare --net "$0" "$@"
tidecast=$(realpath "$1") work=$(mktemp -d) || exit 2
trap 'kill "$edge"; wait; rm -rf "$work"' EXIT
start() {
    "$tidecast" edge --config fleet/edge-0/edge.toml 2>>log &
    edge=$!
    "$tidecast" status --fleet fleet --wait 1m >/dev/null || exit 2
}
cd "$work" && ip link set lo up && head -c 1000000 /dev/urandom >patch || exit 2
"$tidecast" init --dir fleet --backbone 1Gbit --interface lo 127.0.0.1 >/dev/null || exit 2
start
"$tidecast" publish --fleet fleet patch --name patch && "$tidecast" get --fleet fleet patch -o copy || exit 2
sleep 3
[ -n "${CONTROL-}" ] || { kill -KILL "$edge"; wait; start; }
"$tidecast" status --fleet fleet --json >status || exit 2
bytes=$(python3 -c 'import json
print(sum(json.load(open("status"))["titles"][0].get("crowd", {}).get("delivered_bytes", {}).values()))') || exit 2
echo "a console got 1000000 bytes, and status shows $bytes"
[ "$bytes" -ge 1000000 ]
