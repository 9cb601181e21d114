# Sourced by the scripts on builds. It starts a fleet on loopback, with a studio whose folder is "ci".
tidecast=$(realpath "$1") work=$(mktemp -d)
cd "$work" || exit 2
"$tidecast" up --dir fleet >up.log 2>&1 &
trap "kill $!; wait; rm -rf '$work'" EXIT
set_up() { "$tidecast" "$@" >/dev/null || exit 2; }
timeout 90 sh -c 'until grep -q "The fleet is up" up.log; do sleep 0.2; done' || exit 2
set_up certificate issue-studio --fleet fleet game --dir ci
