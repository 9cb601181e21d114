//! `tidecast gateway` in front of a running fleet, with curl and aria2 as its clients.

mod bad_disks;
mod bans;
mod store;
mod tokens;

use std::fs;
use std::io::{Read, Write};
use std::net::{Shutdown, TcpStream};
use std::process::Command;
use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::{Resource, Rlimit, Signal, getrlimit, kill_process, setrlimit};
use serde_json::json;
use tidecast_gateway::MAX_CONNECTIONS;

use crate::harness::{Running, Workdir, wait_for};
use crate::tokens::{issue, now};

/// How curl exits when a body ends early.
const PARTIAL_FILE: i32 = 18;

pub struct Gateway<'a> {
    work: &'a Workdir,
    process: Running,
    url: String,
}

struct Response {
    status: u16,
    head: String,
    body: Vec<u8>,
    is_whole: bool,
}

impl<'a> Gateway<'a> {
    pub fn start(work: &'a Workdir, options: &str) -> Self {
        if !work.path("token").exists() {
            issue_token(work, "den");
        }
        let mut process = work.start(&format!("{} {options}", Self::COMMAND));
        process.wait_to_print("/ from store");
        let printed = process.printed();
        let url = printed.split_whitespace().find(|word| word.starts_with("http://")).unwrap();
        Self { work, url: url.to_owned(), process }
    }

    const COMMAND: &'static str = "gateway --profile fleet/console.toml --token-file token --listen 127.0.0.1:0 --store store";

    fn curl(&self, path: &str, options: &[&str]) -> Command {
        let mut curl = Command::new("curl");
        curl.args(["-q", "-sS", "--noproxy", "*", "--path-as-is", "--max-time", "90"])
            .args(options);
        curl.arg(format!("{}{path}", self.url)).current_dir(self.work.path(""));
        curl
    }

    fn request(&self, path: &str, options: &[&str]) -> Response {
        let output = self.curl(path, options).arg("--include").output().expect("curl is installed");
        let end = output.stdout.windows(4).position(|bytes| bytes == b"\r\n\r\n");
        let end = end.unwrap_or_else(|| panic!("{}", String::from_utf8_lossy(&output.stderr)));
        let (head, body) = output.stdout.split_at(end + 4);
        let head = String::from_utf8(head.to_vec()).unwrap();
        let (status, is_whole) = (head[9..12].parse().unwrap(), output.status.success());
        Response { status, head, body: body.to_vec(), is_whole }
    }

    fn connect(&self) -> TcpStream {
        TcpStream::connect(self.url[7..].trim_end_matches('/')).unwrap()
    }

    /// The hash of a response's body.
    pub fn hash(&self, path: &str) -> String {
        blake3::hash(&self.request(path, &[]).body).to_string()
    }

    pub fn status(&self, path: &str) -> u16 {
        self.request(path, &["--head"]).status
    }

    /// Fetches a title, which must be the file of that name.
    #[track_caller]
    fn fetch(&self, name: &str) {
        let response = self.request(name, &[]);
        assert_eq!(response.status, 200, "{}", response.text());
        assert!(response.is_whole && response.body == fs::read(self.work.path(name)).unwrap());
    }

    /// Starts a request that has begun to get bytes.
    fn begin(&self, name: &str, options: &[&str]) -> Running {
        let copy = format!("{name}.copy");
        let curl = self.work.spawn(self.curl(name, options).args(["--no-buffer", "-o", &copy]));
        wait_for("a byte", || fs::metadata(self.work.path(&copy)).is_ok_and(|file| file.len() > 0));
        curl
    }

    fn metric(&self, name: &str) -> u64 {
        let (all, start) =
            (self.request("-/metrics", &[]).text(), format!("tidecast_gateway_{name} "));
        let value = all.lines().find_map(|line| line.strip_prefix(&start)?.parse().ok());
        value.unwrap_or_else(|| panic!("no {name} in {all}"))
    }

    /// Waits until the line carries nothing, and returns what it has carried.
    fn wait_for_quiet(&self) -> u64 {
        let carried = || self.metric("multicast_bytes_total") + self.metric("unicast_bytes_total");
        wait_for("the line to go quiet", || {
            let before = carried();
            sleep(Duration::from_secs(2));
            carried() == before
        });
        carried()
    }

    /// The values of one field in its log.
    pub fn logged(&self, field: &str) -> Vec<u64> {
        self.process.logged(field)
    }
}

impl Response {
    fn header(&self, name: &str) -> &str {
        let value = |line| str::strip_prefix(line, name)?.strip_prefix(": ");
        self.head.lines().find_map(value).unwrap_or_else(|| panic!("no {name} in {}", self.head))
    }

    fn text(&self) -> String {
        String::from_utf8_lossy(&self.body).into_owned()
    }
}

fn issue_token(work: &Workdir, arguments: &str) {
    fs::write(work.path("token"), work.run(&format!("token --fleet fleet {arguments}"))).unwrap();
}

fn stored(work: &Workdir, hash: &str) -> bool {
    work.path("store").join(hash).exists()
}

#[test]
fn curl_and_aria2_share_one_download_that_comes_by_multicast() {
    let (work, _up) = Workdir::with_fleet();
    let hash = work.publish("patch", 60_000_000);
    let mut gateway = Gateway::start(&work, "--max-rate 60Mbit");
    let mut aria2 = Command::new("aria2c");
    aria2.args("--no-conf -x 8 -s 8 -k 1M --max-tries 1 --no-proxy 127.0.0.1 -o aria2".split(' '));
    aria2.arg(format!("{}patch", gateway.url)).current_dir(work.path(""));
    let curl = |copy| work.spawn(&mut gateway.curl("patch", &["--fail", "-o", copy]));
    let clients = [("aria2", work.spawn(&mut aria2)), ("one", curl("one")), ("two", curl("two"))];
    for (copy, mut client) in clients {
        client.succeed();
        assert_eq!(work.hash(copy), hash);
    }
    gateway.process.wait_to_print("downloaded");
    assert_eq!(gateway.logged("missing_bytes"), [60_000_000]);
    assert!(gateway.logged("unicast_bytes")[0] < 12_000_000, "{}", gateway.process.printed());
}

#[test]
fn a_slow_download_is_never_silent_and_a_short_range_does_not_wait_for_it() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("patch", 100_000_000);
    let (gateway, bytes) =
        (Gateway::start(&work, "--max-rate 8Mbit"), fs::read(work.path("patch")).unwrap());
    // Channels would take over 100 s, and they don't bring these places in order.
    let from = |start: usize| {
        let (range, copy) = (format!("{start}-"), format!("from-{start}"));
        let options = ["--no-buffer", "-r", &range, "-o", &copy];
        (start, work.path(&copy), work.spawn(&mut gateway.curl("patch", &options)))
    };
    let clients = [0, 30_000_000, 60_000_000, 90_000_000].map(from);
    for (start, copy, _) in &clients {
        wait_for("a drip", || fs::metadata(copy).is_ok_and(|file| file.len() > 4000));
        assert!(bytes[*start..].starts_with(&fs::read(copy).unwrap()));
    }
    assert!(gateway.request("patch", &["-r", "-500000"]).body == bytes[99_500_000..]);
    let urgent = gateway.request("patch", &["-r", "70000000-72999999", "-H", "Priority: u=1"]);
    assert!(urgent.body == bytes[70_000_000..73_000_000]);
    assert_eq!(gateway.logged("unicast_bytes"), [0; 0], "the download has ended");
}

#[test]
fn a_range_costs_about_that_range_and_a_title_in_pieces_still_comes_by_multicast() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("patch", 100_000_000);
    let (gateway, bytes) = (Gateway::start(&work, ""), fs::read(work.path("patch")).unwrap());
    let fetch = |start: usize, length: usize| {
        let part = gateway.request("patch", &["-r", &format!("{start}-{}", start + length - 1)]);
        assert!(part.body == bytes[start..][..length]);
    };
    fetch(90_000_000, 10_000_000);
    [5, 20, 40].into_iter().for_each(|megabyte| fetch(megabyte * 1_000_000, 1_000_000));
    gateway.wait_for_quiet();
    assert_eq!(gateway.metric("multicast_bytes_total"), 0);
    assert!(gateway.metric("unicast_bytes_total") < 15_000_000);

    (0..45).for_each(|piece| fetch(piece * 2_000_000, 2_000_000));
    assert!(gateway.metric("multicast_bytes_total") > 40_000_000);
}

#[test]
fn a_clients_pause_and_its_limit_reach_the_line() {
    let (work, _up) = Workdir::with_fleet();
    let hash = work.publish("paused", 100_000_000);
    work.publish("limited", 100_000_000);
    let gateway = Gateway::start(&work, "--max-rate 40Mbit");
    let mut paused = gateway.begin("paused", &[]);
    wait_for("multicast", || gateway.metric("multicast_bytes_total") > 12_000_000);
    paused.signal(Signal::STOP);
    let at_rest = gateway.wait_for_quiet();
    assert!(at_rest < 70_000_000, "{at_rest}");
    paused.signal(Signal::CONT);
    paused.succeed();
    assert_eq!(work.hash("paused.copy"), hash);

    let before = gateway.wait_for_quiet();
    let mut client = gateway.connect();
    client.write_all(b"GET /limited HTTP/1.0\r\n\r\n").unwrap();
    // It reads 400 kB/s at most, for 15 s. Once its limit is known it gets only drips, so it must not wait
    // for a number of bytes.
    let (began, mut taken) = (Instant::now(), 0);
    while began.elapsed() < Duration::from_secs(15) {
        let bytes = client.read(&mut [0; 40_000]).unwrap();
        assert!(bytes > 0);
        taken += bytes;
        sleep(Duration::from_millis(100));
    }
    // The line would have carried 75 MB. The client has taken up to 6, and buffers hold some more.
    let carried = gateway.wait_for_quiet() - before;
    assert!(carried < 30_000_000, "{carried}");
    client.read_exact(&mut vec![0; 6_000_000 - taken]).unwrap();
}

#[test]
fn a_client_with_a_limit_gets_channels_at_that_limit() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("patch", 100_000_000);
    let gateway = Gateway::start(&work, "--max-rate 40Mbit");
    let mut client = gateway.connect();
    client.write_all(b"GET /patch HTTP/1.0\r\n\r\n").unwrap();
    // It reads 1 MB/s at most, until the gateway ends.
    std::thread::spawn(move || {
        while client.read_exact(&mut [0; 50_000]).is_ok() {
            sleep(Duration::from_millis(50));
        }
    });
    wait_for("the limit", || gateway.request("", &[]).text().contains("client's limit"));
    let carried =
        || ["multicast", "unicast"].map(|way| gateway.metric(&format!("{way}_bytes_total")));
    let (began, [multicast, unicast]) = (Instant::now(), carried());
    wait_for("channels", || carried()[0] > multicast + 8_000_000);
    assert!(began.elapsed() > Duration::from_secs(6), "{:?}", began.elapsed());
    assert!(carried()[1] < unicast + 3_000_000, "{unicast} and then {:?}", carried());
}

#[test]
fn ranges_and_conditions_follow_the_standard() {
    let (work, _up) = Workdir::with_fleet();
    let hash = work.publish("patch", 3_000_000);
    let (gateway, bytes) = (Gateway::start(&work, ""), fs::read(work.path("patch")).unwrap());
    let (head, etag) = (gateway.request("patch?signature=1", &["--head"]), format!("\"{hash}\""));
    assert_eq!((head.status, head.header("content-length")), (200, "3000000"));
    assert_eq!((head.header("etag"), head.header("accept-ranges")), (&*etag, "bytes"));
    assert!(!stored(&work, &hash), "HEAD downloads nothing");

    for (range, first, last) in
        [("5-9", 5, 9), ("-100", 2_999_900, 2_999_999), ("1000000-", 1_000_000, 2_999_999)]
    {
        let part = gateway.request("patch", &["-r", range, "-H", &format!("If-Range: {etag}")]);
        assert_eq!(part.status, 206);
        assert_eq!(part.header("content-range"), format!("bytes {first}-{last}/3000000"));
        assert!(part.is_whole && part.body == bytes[first..=last]);
    }
    let past = gateway.request("patch", &["-r", "3000000-"]);
    assert_eq!((past.status, past.header("content-range")), (416, "bytes */3000000"));
    let changed = gateway.request("patch", &["-r", "5-9", "-H", "If-Range: \"other\""]);
    assert!(changed.status == 200 && changed.body == bytes);
    let cached = gateway.request("patch", &["-H", &format!("If-None-Match: {etag}")]);
    assert_eq!((cached.status, cached.header("etag"), cached.body.len()), (304, &*etag, 0));
    assert_eq!(gateway.request("patch", &["-H", "If-Match: \"other\""]).status, 412);
    assert_eq!(gateway.request("patch", &["-X", "DELETE"]).header("allow"), "GET, HEAD");

    let parts = gateway.request("patch", &["-r", "20-29,0-1"]);
    assert_eq!(parts.header("content-type"), format!("multipart/byteranges; boundary={hash}"));
    let head = |place| {
        let kind = "Content-Type: application/octet-stream";
        format!("\r\n--{hash}\r\n{kind}\r\nContent-Range: bytes {place}/3000000\r\n\r\n")
            .into_bytes()
    };
    let end = format!("\r\n--{hash}--\r\n").into_bytes();
    let expected = [&head("20-29"), &bytes[20..30], &head("0-1"), &bytes[..2], &end].concat();
    assert!(parts.is_whole && parts.body == expected);
}

#[test]
fn a_full_gateway_says_so() {
    let (work, _up) = Workdir::with_fleet();
    let most = getrlimit(Resource::Nofile).maximum;
    setrlimit(Resource::Nofile, Rlimit { current: most, maximum: most }).unwrap();
    let gateway = Gateway::start(&work, "");
    let clients = Vec::from_iter((0..MAX_CONNECTIONS).map(|_| gateway.connect()));
    let full = gateway.request("", &[]);
    assert_eq!((full.status, full.header("retry-after")), (503, "5"));
    drop(clients);
    wait_for("room", || gateway.status("") == 200);
}

#[test]
fn a_first_block_that_is_too_slow_for_one_request_is_there_for_a_later_one() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("patch", 100_000_000);
    // A block takes 16 s.
    let gateway = Gateway::start(&work, "--max-rate 65kbit");
    let first = || gateway.request("patch", &["-r", "0-99"]);
    let refused = first();
    assert_eq!((refused.status, refused.header("retry-after")), (503, "5"));
    wait_for("the block", || gateway.metric("unicast_bytes_total") > 0);
    assert!(first().body == fs::read(work.path("patch")).unwrap()[..100]);
}

#[test]
fn sixty_titles_at_once_are_all_served() {
    let (work, _up) = Workdir::with_fleet();
    let names: Vec<_> = (0..60).map(|index| format!("file-{index}")).collect();
    for (index, name) in names.iter().enumerate() {
        work.publish(name, index * 16_000);
    }
    let gateway = &Gateway::start(&work, "--max-rate 16Mbit");
    std::thread::scope(|scope| {
        names.iter().for_each(|name| drop(scope.spawn(|| gateway.fetch(name))))
    });
}

#[test]
fn it_answers_to_its_own_names_and_to_no_web_page() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("patch", 1000);
    let gateway = Gateway::start(&work, "--allow-host Den.example");
    let cases: [(&[&str], u16); _] = [
        (&["-H", "Host: localhost:4480"], 200),
        (&["-H", "Host: [::1]:4480"], 200),
        (&["-H", "Host: den.EXAMPLE.", "-H", "Origin: https://den.example"], 200),
        (&["-H", "Origin: app://launcher"], 200),
        (&["-H", "Host:", "--http1.0"], 200),
        (&["-H", "Host:"], 400),
        (&["-H", "Host: pages.example:4480"], 403),
        (&["-H", "Host: 127.0.0.1.pages.example"], 403),
        (&["--request-target", "http://pages.example/patch"], 403),
        (&["-H", "Origin: https://pages.example"], 403),
        (&["-H", "Sec-Fetch-Site: cross-site", "-H", "Sec-Fetch-Mode: no-cors"], 403),
    ];
    for (options, status) in cases {
        assert_eq!(gateway.request("patch", options).status, status, "{options:?}");
    }
    assert_eq!(gateway.request("", &["-H", "Host: pages.example"]).status, 403);

    let mut client = gateway.connect();
    client.write_all(b"GET /patch HTTP/1.0\r\n\r\n").unwrap();
    client.shutdown(Shutdown::Write).unwrap();
    let mut answer = Vec::new();
    client.read_to_end(&mut answer).unwrap();
    assert!(
        answer.ends_with(&fs::read(work.path("patch")).unwrap()),
        "a half-close is no farewell"
    );
}

#[test]
fn an_early_token_is_waited_for_and_a_damaged_one_does_not_displace_a_good_one() {
    let (work, _up) = Workdir::with_fleet();
    ["a", "b", "c"].iter().for_each(|name| drop(work.publish(name, 1000)));
    let early = |seconds: u64| {
        let claims = json!({"nbf": now() + seconds});
        issue(&work, "fleet/token.key", "EdDSA", claims, json!({}));
    };
    // A request that waited for this token would be served.
    early(50);
    let mut gateway = Gateway::start(&work, "");
    let refused = gateway.request("a", &[]);
    assert_eq!((refused.status, refused.header("retry-after")), (503, "5"));
    assert!(refused.text().contains("not valid yet"), "{}", refused.text());
    assert!(gateway.process.stop(Signal::TERM).success());

    early(5);
    let gateway = Gateway::start(&work, "");
    gateway.fetch("a");
    for (renewals, name) in [(1, "b"), (2, "c")] {
        fs::write(work.path("token"), name).unwrap();
        wait_for("a renewal", || {
            gateway.process.printed().matches("been renewed").count() == renewals
        });
        gateway.fetch(name);
    }
}

#[test]
fn a_caches_slices_end_long_before_channels_would_bring_them() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("patch", 200_000_000);
    let (gateway, bytes) =
        (Gateway::start(&work, "--max-rate 8Mbit"), fs::read(work.path("patch")).unwrap());
    for start in [0, 70_000_000, 140_000_000] {
        let slice =
            gateway.request("patch", &["-r", &format!("{start}-{}", start + (1 << 20) - 1)]);
        assert!(slice.body == bytes[start..][..1 << 20]);
    }
    assert!(gateway.metric("multicast_bytes_total") < 50_000_000);
}

#[test]
fn many_slices_at_once_all_end_before_channels_would_bring_them() {
    fetch_many_slices_beside("patch");
}

#[test]
fn many_slices_all_end_while_another_title_has_the_line() {
    fetch_many_slices_beside("other");
}

/// The slices of `patch` must end while channels are still bringing the title that is `downloading`.
fn fetch_many_slices_beside(downloading: &str) {
    let (work, _up) = Workdir::with_fleet();
    work.publish("patch", 130_000_000);
    (downloading != "patch").then(|| work.publish(downloading, 130_000_000));
    let (gateway, bytes) =
        (&Gateway::start(&work, "--max-rate 24Mbit"), &fs::read(work.path("patch")).unwrap());
    let _on_channels = gateway.begin(downloading, &[]);
    // Together they are more than a download's usual budget for hurried blocks.
    std::thread::scope(|scope| {
        for start in (1..=10).map(|index| index * (10 << 20)) {
            let range = format!("{start}-{}", start + (2 << 20) - 1);
            scope.spawn(move || {
                assert!(gateway.request("patch", &["-r", &range]).body == bytes[start..][..2 << 20])
            });
        }
    });
    assert!(gateway.metric("multicast_bytes_total") < 90_000_000);
}

#[test]
fn a_slice_whose_first_block_is_late_is_not_refused() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("patch", 100_000_000);
    // A block takes 16 s.
    let slice = Gateway::start(&work, "--max-rate 65kbit").request("patch", &["-r", "0-65535"]);
    assert_eq!(slice.status, 206, "{}", slice.text());
    assert!(slice.body == fs::read(work.path("patch")).unwrap()[..65536]);
}

#[test]
#[should_panic(expected = "the body was silent")]
fn a_slice_whose_first_block_is_very_late_is_not_silent_after_its_head() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("patch", 100_000_000);
    // A block takes 35 s.
    let gateway = Gateway::start(&work, "--max-rate 30kbit");
    let slice = gateway.request("patch", &["-r", "0-65535", "--max-time", "21"]);
    assert_eq!(slice.status, 206);
    assert!(!slice.body.is_empty(), "the body was silent");
}

#[test]
fn a_long_range_is_served_though_its_downloads_edge_has_just_died() {
    let (work, up) = Workdir::with_fleet();
    work.publish("patch", 60_000_000);
    let gateway = Gateway::start(&work, "--max-rate 8Mbit");
    let _on_channels = gateway.begin("patch", &[]);
    wait_for("channels", || gateway.metric("multicast_bytes_total") > 1_000_000);
    let status = work.status();
    let mut edges = status["edges"].as_array().unwrap().iter();
    let home = edges.position(|edge| edge["report"]["stats"]["members"] == 1);
    kill_process(up.children()[1 + home.unwrap_or_else(|| panic!("{status}"))], Signal::KILL)
        .unwrap();
    let _range =
        work.spawn(&mut gateway.curl("patch", &["-r", "40000000-", "-D", "head", "-o", "range"]));
    let head = || fs::read_to_string(work.path("head")).unwrap_or_default();
    wait_for("an answer", || head().contains('\n'));
    assert!(head().starts_with("HTTP/1.1 206"), "{}", head());
}

#[test]
fn a_slices_wait_for_its_first_byte_counts_toward_its_wait_for_channels() {
    let (work, up) = Workdir::with_fleet();
    work.publish("patch", 60_000_000);
    let mut gateway = Gateway::start(&work, "--max-rate 8Mbit --log tidecast_gateway=debug");
    let _on_channels = gateway.begin("patch", &[]);
    up.children()[1..].iter().for_each(|edge| kill_process(*edge, Signal::KILL).unwrap());
    assert_ne!(gateway.request("patch", &["-r", "40000000-41000000"]).status, 206);
    gateway.process.wait_to_print("fetching a slice that has waited");
}

#[test]
fn its_status_and_metrics_tell_what_it_has_done() {
    let (work, _up) = Workdir::with_fleet();
    work.publish("metrics", 3_000_000);
    work.publish("slow", 50_000_000);
    let mut gateway = Gateway::start(&work, "--max-rate 16Mbit --store-size 1GB");
    gateway.fetch("metrics");
    gateway.process.wait_to_print("downloaded");
    assert_eq!(gateway.status("absent"), 404);
    for (name, value) in [
        ("responses_total{status=\"200\"}", 1),
        ("responses_total{status=\"404\"}", 1),
        ("sent_bytes_total", 3_000_000),
        ("multicast_bytes_total", gateway.logged("multicast_bytes")[0]),
        ("unicast_bytes_total", gateway.logged("unicast_bytes")[0]),
        ("store_limit_bytes", 1_000_000_000),
    ] {
        assert_eq!(gateway.metric(name), value, "{name}");
    }
    let _reading = gateway.begin("slow", &[]);
    assert!(gateway.metric("downloads") == 1 && gateway.metric("store_bytes") > 53_000_000);
    let page = gateway.request("", &[]).text();
    assert!(page.contains("metrics: 3000000 of 3000000 bytes, whole\nslow: "), "{page}");
}

#[test]
fn a_request_that_follows_its_token_at_once_is_served() {
    let (work, _up) = Workdir::with_fleet();
    let names = ["a", "b", "c", "d", "e", "f"];
    names.iter().for_each(|name| drop(work.publish(name, 1000)));
    issue_token(&work, "den --title other");
    let gateway = Gateway::start(&work, "");
    for name in names {
        assert_eq!(gateway.status(name), 403);
        issue_token(&work, &format!("den --title {name}"));
        gateway.fetch(name);
    }
}

#[test]
fn a_download_outlives_its_first_token() {
    let (work, _up) = Workdir::with_fleet();
    let hash = work.publish("patch", 20_000_000);
    issue_token(&work, "den --valid-for 8s");
    let gateway = Gateway::start(&work, "--max-rate 8Mbit");
    let mut curl = gateway.begin("patch", &[]);
    issue_token(&work, "den");
    curl.succeed();
    assert_eq!(work.hash("patch.copy"), hash);
}
