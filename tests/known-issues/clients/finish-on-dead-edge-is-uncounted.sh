#!/usr/bin/env bash
# Every download that finishes should be counted by some edge. Here an edge dies shortly before its consoles finish.
# Usage: finish-on-dead-edge-is-uncounted.sh TIDECAST
work=$(mktemp -d) || exit 2
trap 'rm -rf "$work"' EXIT
cat >"$work/scenario.toml" <<END
name = "uncounted"
time_limit = "2m"
fleet = { edges = 3 }
object = [{ name = "patch", size = "8MiB" }]
link = [{ name = "backbone", rate = "500Mbit" }]
$([ -n "${CONTROL-}" ] || echo 'event = [{ at = "11s", do = "kill", edge = 1 }]')

[[crowd]]
name = "homes"
under = "backbone"
consoles = 40
wants = { patch = 1.0 }
arrive = { over = "3s" }
line = { min = "6Mbit", max = "7Mbit" }
END
"$1" lab run "$work/scenario.toml" --out "$work/out"
finished=$(grep -c '"outcome":"complete"' "$work/out/consoles.jsonl") || exit 2
counted=$(cat "$work"/out/logs/edge-*.log | grep -c 'outcome="completed"') || exit 2
echo "$finished downloads finished, and the edges counted $counted"
[ "$counted" = "$finished" ]
