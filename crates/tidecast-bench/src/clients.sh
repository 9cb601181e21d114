# What runs in a home. Each client leaves a checked and synced copy of $TITLE in the file "copy".
set -euo pipefail

from_nginx() { curl -q -fsS --noproxy '*' --cacert "$PROVIDER/cert.pem" "https://$SERVER/$TITLE" "$@"; }
console=(--profile "$PROVIDER/fleet/console.toml" --token-file "$TOKEN")

get() { exec "$TIDECAST" get "${console[@]}" "$TITLE" -o copy "$@"; }

unicast() { get --unicast-only; }

rust() { exec "${TIDECAST%/*}/rust-client" "$PROVIDER/fleet/console.toml" "$TOKEN" "$TITLE" copy; }

c() {
    "${TIDECAST%/*}/c-client" "$PROVIDER/fleet/console.toml" "$TOKEN" 0 "$TITLE"
    mv "$TITLE" copy
}

gateway() {
    "$TIDECAST" gateway "${console[@]}" --store store &
    until (: </dev/tcp/127.0.0.1/4480) 2>/dev/null; do kill -0 $!; sleep 0.01; done
    curl -q -fsS --noproxy '*' -o copy "http://127.0.0.1:4480/$TITLE"
    sync copy
    kill $!
    wait
}

peer() {
    from_nginx | tee copy | b3sum --num-threads 1
    sync copy
}

# The neighbours, which go on until they are ended.

download() { while true; do from_nginx -o /dev/null; done; }

# 15 Mbit/s, in a segment every 4 s.
video() {
    while true; do
        sleep 4 &
        from_nginx -o /dev/null -r 0-7499999
        wait
    done
}

"$1"
