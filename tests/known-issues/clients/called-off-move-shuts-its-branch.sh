#!/usr/bin/env bash
# A branch's move is called off while the archive is down. Players should still get the old build.
source "$(dirname "$0")/studio_lib.sh"
mkdir old new && echo 1 >old/data && echo 2 >new/data || exit 2
set_up publish --fleet ci old --name game-1
set_up publish --fleet ci new --name game-2 --hold
set_up branch set --fleet ci game-live game-1
set_up branch set --fleet ci game-live game-2 --release-in 20s
[ -n "${CONTROL:-}" ] || mv fleet.archive away
"$tidecast" branch set --fleet ci game-live game-1
sleep 21
"$tidecast" get --fleet fleet game-live -o copy --timeout 10s && cmp old/data copy/data || exit 1
