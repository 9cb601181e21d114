#!/usr/bin/env bash
# A build holds a copy of the studio's key folder. `publish` should refuse it, as it does the folder itself.
source "$(dirname "$0")/studio_lib.sh"
mkdir build && echo 1 >build/data && cp -r ci build/keys || exit 2
folder=ci
[ -z "${CONTROL:-}" ] || folder=build/keys
! "$tidecast" publish --fleet $folder build --name game-1
