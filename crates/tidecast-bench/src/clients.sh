# What runs in a home. Each client leaves a checked and synced copy of $TITLE in "copy", which is a file or a folder as $KIND says.
set -euo pipefail

from_nginx() { curl -q -fsS --noproxy '*' --cacert "$PROVIDER/cert.pem" "https://$SERVER/$TITLE" "$@"; }
console=(--profile "$PROVIDER/fleet/console.toml" --token-file "$TOKEN")
if [ -v MIRROR_KEY ]; then
    console=(--mirror "https://$SERVER/export/public" --mirror-key "$MIRROR_KEY" --ca-file "$PROVIDER/cert.pem")
    export NO_PROXY='*'
fi

get() { exec "$TIDECAST" get "${console[@]}" "$TITLE" -o copy "$@"; }

unicast() { get --unicast-only; }

rust() { exec "${TIDECAST%/*}/rust-client" "$PROVIDER/fleet/console.toml" "$TOKEN" "$TITLE" "$KIND" copy; }

c() {
    [ "$KIND" = file ] || exec "${TIDECAST%/*}/c-installer" "$(<"$PROVIDER/fleet/console.toml")" "$(<"$TOKEN")" "$TITLE" copy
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
    [ "$KIND" = file ] || { unpack; return; }
    from_nginx -o copy
    sync copy
    dd if=copy iflag=direct bs=4M status=none | b3sum --num-threads 1
}

# Applies an archive of scripts/games, and reads back from the disk every file that it wrote.
unpack() {
    mkdir -p copy && cd copy
    from_nginx | tar -x --zstd
    while read -r path; do
        xdelta3 -d -s "$path" "$path.delta" "$path.new"
        mv "$path.new" "$path" && rm "$path.delta"
    done <.lists/patched
    xargs -r -d '\n' rm <.lists/gone
    xargs -r -d '\n' dirname <.lists/gone | sort -ru | xargs -r -d '\n' rmdir -p --ignore-fail-on-non-empty 2>/dev/null || true
    sync --file-system .
    cut -c 67- .lists/sums | vmtouch -qe -b -
    b3sum --check --quiet --no-mmap --num-threads 1 .lists/sums
    rm -r .lists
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
