//! Homes that block UDP, on the kernel's network, with an edge, a relay and a stock nginx.

use std::fs;
use std::process::Command;
use std::time::{Duration, Instant};

use rustix::process::Signal;
use tidecast_testing::{system, with_private_mounts};

use crate::bridge::{Bridge, RECEIVED, SENT};
use crate::gateway::Gateway;
use crate::harness::{Running, Workdir, wait_for};
use crate::relays::{OBJECT, RELAYS, edge_unicast, start_fleet, start_relay, wait_to_hold};

const CACHE: u8 = 7;

/// Has this host's firewall drop what `rule` matches, on its way in or out.
fn block(hook: &str, rule: &str) {
    system("nft add table inet wall");
    system(&format!("nft add chain inet wall {hook} {{ type filter hook {hook} priority 0 ; }}"));
    system(&format!("nft add rule inet wall {hook} {rule} drop"));
}

fn block_udp() {
    ["input", "output"].into_iter().for_each(|hook| block(hook, "meta l4proto udp"));
}

fn get(work: &Workdir, host: u8, options: &str) -> Running {
    work.start(&format!("get --fleet fleet patch --console home-{host} -o {host} {options}"))
}

#[test]
fn a_home_that_blocks_udp_in_any_way_completes_from_its_edge_and_is_checked_like_any_other() {
    Bridge::run("192.0.2.", "/24", |bridge| {
        let (work, _edge) = start_fleet(bridge, "1GB");
        let hash = work.publish("patch", OBJECT as usize / 4);
        let walls: [fn(); 4] = [
            block_udp,
            || block("input", "meta l4proto udp"),
            || block("output", "meta l4proto udp"),
            // Probes pass, and QUIC does not.
            || block("input", "udp length > 40"),
        ];
        let start = |(host, wall): (u8, fn())| {
            (host, bridge.on_new_host(host, || (wall(), get(&work, host, "")).1))
        };
        for (host, mut console) in Vec::from_iter((11..).zip(walls).map(start)) {
            console.succeed();
            assert_eq!(work.hash(&host.to_string()), hash);
        }
        wait_for("the downloads to be counted", || work.status()["titles"][0]["completed"] == 4);

        work.run("revoke --fleet fleet banned");
        bridge.on_new_host(20, || {
            block_udp();
            work.refuse("get --fleet fleet patch --console banned -o banned", "revoked");
            assert_eq!(Gateway::start(&work, "").hash("patch"), hash);
        });
    });
}

#[test]
fn a_gateway_in_a_home_that_blocks_udp_keeps_up_with_many_names() {
    Bridge::run("192.0.2.", "/24", |bridge| {
        let (work, _edge) = start_fleet(bridge, "1GB");
        let names = Vec::from_iter((0..24).map(|number| format!("file-{number}")));
        names.iter().for_each(|name| drop(work.publish(name, 100)));
        bridge.on_new_host(11, || {
            block_udp();
            let gateway = &Gateway::start(&work, "");
            std::thread::scope(|scope| {
                for name in &names {
                    scope.spawn(move || assert_eq!(gateway.status(name), 200));
                }
            });
        });
    });
}

#[test]
fn a_download_goes_on_when_udp_is_blocked_and_returns_to_its_channels_afterwards() {
    Bridge::run("192.0.2.", "/24", |bridge| {
        let (work, _edge) = start_fleet(bridge, "1GB");
        let hash = work.publish("patch", OBJECT as usize);
        bridge.on_new_host(11, || {
            let mut console = get(&work, 11, "--max-rate 8Mbit");
            work.wait_for_partial("11", OBJECT / 16);
            block_udp();
            work.wait_for_partial("11", OBJECT / 4);
            system("nft flush ruleset");
            let has_tcp = || !system("ss -Htn state established").is_empty();
            wait_for("the tunnel to close", || !has_tcp());
            assert!(console.is_running());
            console.succeed();
        });
        assert_eq!(work.hash("11"), hash);
        assert!(edge_unicast(&work) < OBJECT * 3 / 4);
    });
}

#[test]
fn a_relay_serves_over_https_and_its_console_outlives_it() {
    Bridge::run("192.0.2.", "/24", |bridge| {
        let (work, _edge) = start_fleet(bridge, "1GB");
        let mut relay = bridge.on_new_host(RELAYS[0], || start_relay(&work, RELAYS[0]));
        let hash = work.publish("patch", OBJECT as usize + 1234);
        wait_to_hold(&work, 0, &["patch"]);
        let before = edge_unicast(&work);
        let mut console =
            bridge.on_new_host(11, || (block_udp(), get(&work, 11, "--max-rate 20Mbit")).1);
        wait_for("the relay to serve", || bridge.bytes(RELAYS[0], SENT) > OBJECT / 2);
        assert!(edge_unicast(&work) - before < OBJECT / 8);
        relay.stop(Signal::KILL);
        console.succeed();
        assert_eq!(work.hash("11"), hash);
    });
}

#[test]
fn a_home_that_blocks_tcp_uses_its_relay_by_quic() {
    Bridge::run("192.0.2.", "/24", |bridge| {
        let (work, _edge) = start_fleet(bridge, "1GB");
        let _relay = bridge.on_new_host(RELAYS[0], || start_relay(&work, RELAYS[0]));
        let hash = work.publish("patch", OBJECT as usize);
        wait_to_hold(&work, 0, &["patch"]);
        let get = || get(&work, 11, "--unicast-only --max-rate 10Mbit");
        bridge.on_new_host(11, || (block("output", "meta l4proto tcp"), get()).1).succeed();
        assert_eq!(work.hash("11"), hash);
        assert!(bridge.bytes(RELAYS[0], SENT) > OBJECT / 2);
    });
}

#[test]
fn a_stock_nginx_carries_blocks_and_serves_no_revoked_console() {
    Bridge::run("192.0.2.", "/24", |bridge| {
        let (work, _edge) = start_fleet(bridge, "1GB");
        let mut origin = bridge.on_new_host(RELAYS[0], || start_relay(&work, RELAYS[0]));
        let mut nginx = start_cache(bridge, &work, 1);
        let hash = work.publish("patch", OBJECT as usize + 1234);
        // The cache comes after both relays in the map.
        wait_to_hold(&work, 2, &["patch"]);

        let sent =
            || [edge_unicast(&work), bridge.bytes(RELAYS[0], SENT), bridge.bytes(CACHE, SENT)];
        let download = |host: u8, wall: fn(), options| {
            let before = sent();
            bridge.on_new_host(host, || (wall(), get(&work, host, options)).1).succeed();
            assert_eq!(work.hash(&host.to_string()), hash);
            let after = sent();
            [0, 1, 2].map(|place| (after[place] - before[place]) as f64 / OBJECT as f64)
        };
        let [edge, relay, cache] = download(11, block_udp, "");
        assert!(edge < 0.1 && relay > 0.9 && cache > 0.9, "{edge} {relay} {cache}");
        let [edge, relay, cache] = download(12, || (), "--unicast-only");
        assert!(edge < 0.1 && relay < 0.1 && cache > 0.9, "{edge} {relay} {cache}");
        let consoles = || work.status()["relays"][2]["state"]["consoles"].as_u64();
        wait_for("the cache's consoles to be counted", || consoles() > Some(0));

        // A revoked console goes on with its last ticket, for a chunk that is cached.
        let mut console =
            bridge.on_new_host(13, || (block_udp(), get(&work, 13, "--max-rate 2Mbit")).1);
        work.wait_for_partial("13", 100_000);
        let (asked, _revoke) = (Instant::now(), work.start("revoke --fleet fleet home-13"));
        assert!(!console.end().success() && console.printed().contains("revoked"));
        let (path, ticket) = &last_request(&work);
        let status = |host: u8, ticket: &str| chunk_status(&work, host, path, ticket);
        let mut last_served = None;
        for host in [CACHE, RELAYS[0]] {
            assert_eq!(status(host, ticket), "200");
            assert_eq!(
                [status(host, ""), status(host, &ticket.replacen('.', ".1", 1))],
                ["403"; 2]
            );
        }
        // It keeps no answer, since it would date that by its own clock.
        origin.signal(Signal::STOP);
        assert_eq!(status(CACHE, ticket), "500");
        origin.signal(Signal::CONT);
        wait_for("the ticket to end", || {
            // An answer that the ticket's end cuts short was served all the same.
            let begun = |host| curl_chunk(&work, host, path, ticket, r#"curl "$@" || true"#);
            let (tried, statuses) = (asked.elapsed(), [CACHE, RELAYS[0]].map(begun));
            last_served = statuses.contains(&"200".into()).then_some(tried).or(last_served);
            statuses == ["403"; 2]
        });
        assert!(last_served < Some(Duration::from_secs(25)), "{last_served:?}");

        nginx.stop(Signal::KILL);
        wait_to_be_down(&work);
    });
}

#[test]
fn a_cache_is_down_for_as_long_as_its_disk_is_full() {
    with_private_mounts(|| {
        Bridge::run("192.0.2.", "/24", |bridge| {
            let (work, _edge) = start_fleet(bridge, "1GB");
            let mut origin = bridge.on_new_host(RELAYS[0], || start_relay(&work, RELAYS[0]));
            let (disk, filler) = (work.path("disk"), work.path("disk/filler"));
            fs::create_dir(&disk).unwrap();
            system(&format!("mount -t tmpfs -o size=8m tmpfs {}", disk.display()));
            let nginx = start_cache(bridge, &work, 1);
            work.publish("patch", 1000);
            wait_to_hold(&work, 2, &["patch"]);

            fs::write(&filler, vec![1; 9 << 20]).unwrap_err();
            origin.wait_to_print("its disk may be full");
            wait_to_be_down(&work);
            fs::remove_file(filler).unwrap();
            wait_to_hold(&work, 2, &["patch"]);
            drop(nginx);
            system(&format!("umount -l {}", disk.display()));
        });
    });
}

#[test]
fn a_cache_asks_its_origin_again_after_an_answer_that_it_read_late() {
    Bridge::run("192.0.2.", "/24", |bridge| {
        let (work, _edge) = start_fleet(bridge, "1GB");
        let mut origin = bridge.on_new_host(RELAYS[0], || start_relay(&work, RELAYS[0]));
        // This stands for a pause, after which nginx reads the answer before it looks at its timers.
        let _nginx = start_cache(bridge, &work, 30);
        work.publish("patch", 1 << 20);
        wait_to_hold(&work, 2, &["patch"]);
        bridge.on_new_host(11, || get(&work, 11, "--unicast-only --max-rate 2Mbit")).succeed();
        let ((path, ticket), before) = (last_request(&work), bridge.bytes(RELAYS[0], SENT));
        origin.signal(Signal::STOP);
        std::thread::scope(|scope| {
            scope.spawn(|| assert_eq!(chunk_status(&work, CACHE, &path, &ticket), "200"));
            std::thread::sleep(Duration::from_secs(3));
            origin.signal(Signal::CONT);
        });
        assert!(bridge.bytes(RELAYS[0], SENT) - before > 1 << 20);
    });
}

#[test]
fn a_cache_fetches_a_chunk_once_for_all_who_miss_it_together() {
    Bridge::run("192.0.2.", "/24", |bridge| {
        let (work, _edge) = start_fleet(bridge, "1GB");
        let _origin = bridge.on_new_host(RELAYS[0], || {
            system("tc qdisc add dev eth0 root tbf rate 8mbit burst 32k latency 200ms");
            start_relay(&work, RELAYS[0])
        });
        // On a busy machine, a ticket's answer that queues behind the chunk would count as old.
        let _nginx =
            start_cache_with(bridge, &work, 30, |it| it.replace("default 1;", "default 0;"));
        work.publish("patch", 1 << 20);
        wait_to_hold(&work, 2, &["patch"]);
        bridge.on_new_host(11, || get(&work, 11, "--unicast-only")).succeed();
        let (path, ticket) = last_request(&work);
        work.tool("find", &["disk/chunks", "-type", "f", "-delete"]);
        let before = bridge.bytes(RELAYS[0], SENT);
        std::thread::scope(|scope| {
            for _ in 0..4 {
                scope.spawn(|| assert_eq!(chunk_status(&work, CACHE, &path, &ticket), "200"));
            }
        });
        let copies = (bridge.bytes(RELAYS[0], SENT) - before) as f64 / f64::from(1 << 20);
        assert!((1.0..1.5).contains(&copies), "{copies}");
    });
}

#[test]
fn a_cache_fetches_a_studios_chunk_though_it_has_the_same_bytes_for_another() {
    Bridge::run("192.0.2.", "/24", |bridge| {
        let (work, _edge) = start_fleet(bridge, "1GB");
        let _origin = bridge.on_new_host(RELAYS[0], || start_relay(&work, RELAYS[0]));
        let _nginx = start_cache(bridge, &work, 30);
        work.run("certificate issue-studio --fleet fleet game --dir ci");
        work.publish("patch", 1 << 20);
        wait_to_hold(&work, 2, &["patch"]);
        bridge.on_new_host(11, || get(&work, 11, "--unicast-only --max-rate 4Mbit")).succeed();
        let kept = || {
            let keys = work.tool("grep", &["-rah", "^KEY: ", "disk/chunks"]);
            let (path, _) = last_request(&work);
            keys.lines().filter(|key| key.contains(&path)).count()
        };
        wait_for("the cache to keep the chunk", || kept() == 1);
        work.run("publish --fleet ci patch --name game-1");
        wait_for("both titles", || work.status()["relays"][2]["titles"][1].is_string());
        let get = "get --fleet fleet game-1 -o copy --unicast-only --max-rate 4Mbit";
        bridge.on_new_host(12, || work.start(get)).succeed();
        wait_for("the cache to keep it again", || kept() == 2);
    });
}

/// The path and the ticket of a console's last request to the cache.
fn last_request(work: &Workdir) -> (String, String) {
    let log = fs::read_to_string(work.path("requests")).unwrap();
    let line = log.lines().rfind(|it| it.contains("Bearer")).unwrap();
    line.split_once(' ').map(|(path, ticket)| (path.into(), ticket.into())).unwrap()
}

fn chunk_status(work: &Workdir, host: u8, path: &str, ticket: &str) -> String {
    curl_chunk(work, host, path, ticket, r#"curl "$@""#)
}

/// `script` runs curl with its arguments.
fn curl_chunk(work: &Workdir, host: u8, path: &str, ticket: &str, script: &str) -> String {
    let url = format!("https://192.0.2.{host}:4433{path}");
    let field = format!("Authorization: {ticket}");
    let options = ["-qsk", "--noproxy", "*", "-o", "/dev/null", "-w", "%{http_code}"];
    work.tool("sh", &[&["-c", script, "sh"], &options[..], &["-H", &field, &url]].concat())
}

fn wait_to_be_down(work: &Workdir) {
    wait_for("the cache to show as down", || {
        work.run("status --fleet fleet").contains("down, a cache of relay-5")
    });
}

/// Puts a cache of the first relay in the map, nearer to the homes, and runs nginx with its config.
/// It waits so many seconds for its origin's word on a ticket, and for a chunk that is on its way.
fn start_cache(bridge: &Bridge, work: &Workdir, patience: u32) -> Running {
    start_cache_with(bridge, work, patience, |config| config)
}

fn start_cache_with(
    bridge: &Bridge,
    work: &Workdir,
    patience: u32,
    edit: fn(String) -> String,
) -> Running {
    let root = work.path("").display().to_string();
    let place = format!("--link street --address 192.0.2.{CACHE}:4433 --rate 1Gbit --size 1GB");
    let folders = format!("--out nginx --install-dir {root}nginx --data-dir {root}disk");
    fs::create_dir_all(work.path("disk")).unwrap();
    let entry =
        work.run(&format!("init-cache street --origin relay-5/relay.toml {place} {folders}"));
    let street = "[[link]]\nname = 'street'\nparent = 'backbone'\nrate = '200Mbit'\nprefixes = ['192.0.2.8/29']";
    let map = fs::read_to_string(work.path("map.toml")).unwrap();
    fs::write(work.path("map.toml"), format!("{map}\n{street}\n{entry}")).unwrap();
    work.run("network set --fleet fleet map.toml");

    let shipped = edit(fs::read_to_string(work.path("nginx/nginx.conf")).unwrap());
    let logged = shipped.replace("access_log off", "access_log requests tickets");
    let logged = logged.replace("read_timeout 1s", &format!("read_timeout {patience}s"));
    let logged = logged.replace("lock_timeout 500ms", &format!("lock_timeout {patience}s"));
    // A question that finds no idle connection spends that wait in a handshake.
    let handshake = format!("connect_timeout {}s", patience.max(2));
    let logged = logged.replace("connect_timeout 2s", &handshake);
    let temporary = ["client_body", "proxy", "fastcgi", "uwsgi", "scgi"]
        .map(|it| format!("{it}_temp_path tmp;"));
    let http =
        format!("log_format tickets '$uri $http_authorization'; {}\n{logged}", temporary.concat());
    let main =
        "user root; daemon off; master_process off; pid nginx.pid; error_log stderr; events {}";
    fs::write(work.path("main.conf"), format!("{main} http {{ {http} }}")).unwrap();
    let mut nginx = Command::new("nginx");
    bridge.on_new_host(CACHE, || {
        work.spawn(nginx.args(["-e", "stderr", "-p", &root, "-c", "main.conf"]))
    })
}

#[test]
fn a_tunnel_to_a_slow_home_holds_only_a_few_seconds_of_data() {
    Bridge::run("192.0.2.", "/24", |bridge| {
        let (work, edge) = start_fleet(bridge, "1GB");
        work.publish("patch", OBJECT as usize);
        let homes = [11, 12, 13, 14, 15, 16];
        let start = |host| (block_udp(), get(&work, host, "")).1;
        let _consoles =
            homes.map(|host| bridge.on_new_console("hub", host, "64kbit", || start(host)));
        let mut most = 0;
        wait_for("each home to get 20 s of its line", || {
            let sockets = fs::read_to_string(format!("/proc/{}/net/tcp", edge.pid())).unwrap();
            let held = |socket: &str| {
                u64::from_str_radix(socket.split_whitespace().nth(4)?.split_once(':')?.0, 16).ok()
            };
            most = sockets.lines().filter_map(held).fold(most, u64::max);
            homes.iter().all(|host| bridge.bytes(*host, RECEIVED) > 20 * 8000)
        });
        assert!((1..6 * 8000).contains(&most), "TCP held {most} bytes");
    });
}
