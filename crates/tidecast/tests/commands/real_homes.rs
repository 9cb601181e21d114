//! Homes as providers sell them, on the kernel's multicast: a token bucket far below the fastest line on sale, leaves
//! that take 2 s, a rate that changes, and someone else downloading. Bytes are judged, and never time.

use std::fs;
use std::io::{self, Read};
use std::net::{Shutdown, TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::thread;

use tidecast_testing::{NetworkNamespace, system};

use crate::bridge::{Bridge, RECEIVED};
use crate::harness::{Workdir, wait_for};

const OBJECT: u64 = 48 << 20;
const EDGE: u8 = 1;
const WEB_SERVER: u8 = 5;
const HOMES: [u8; 3] = [11, 12, 13];
/// 20 ms of bucket and 20 ms of queue.
const LINE: &str = "tbf rate 24mbit burst 60000 limit 60000";
const SLOWED_LINE: &str = "tbf rate 8mbit burst 60000 limit 60000";
/// What a TCP segment's 1,448 bytes take on the line.
const TCP_OVERHEAD: f64 = 1514.0 / 1448.0;

#[test]
fn shaped_lines_with_slow_leaves_are_served_by_multicast() {
    Bridge::run("192.0.2.", "/24", |bridge| {
        release(bridge, Trouble::None).assert_within(0.05, 1.25)
    });
}

#[test]
fn a_tcp_download_keeps_its_share_of_the_line() {
    Bridge::run("192.0.2.", "/24", |bridge| {
        let Outcome { unicast, homes } = release(bridge, Trouble::Rivals);
        assert!(unicast < 0.1, "{unicast} of the bytes went by unicast");
        let mut shares = Vec::from_iter(homes.iter().map(|home| home.rival));
        shares.sort_by(f64::total_cmp);
        assert!(shares[0] > 0.3 && shares[1] > 0.35 && shares[2] < 0.7, "TCP got {shares:?}");
    });
}

#[test]
fn lines_that_slow_and_recover_stay_on_multicast() {
    Bridge::run("192.0.2.", "/24", |bridge| release(bridge, Trouble::Dip).assert_within(0.01, 1.3));
}

#[derive(Clone, Copy, PartialEq)]
enum Trouble {
    None,
    /// Each home has a TCP download too.
    Rivals,
    /// Each line has a third of its rate while the second quarter of the object comes.
    Dip,
}

#[derive(Debug)]
struct Outcome {
    /// What the edge sent by unicast, over what all homes wanted.
    unicast: f64,
    homes: Vec<Home>,
}

impl Outcome {
    fn assert_within(&self, most_unicast: f64, most_copies: f64) {
        assert!(self.unicast < most_unicast, "{} of the bytes went by unicast", self.unicast);
        for home in &self.homes {
            assert!(home.carried < most_copies, "the line carried {} copies", home.carried);
        }
    }
}

#[derive(Debug)]
struct Home {
    /// What its line carried during the download, in copies of the object.
    carried: f64,
    /// The rival's share of that.
    rival: f64,
}

fn release(bridge: &Bridge, trouble: Trouble) -> Outcome {
    // A promiscuous bridge forwards clones, so a packet in a home's queue does not hold up its sender.
    system("ip link set hub promisc on");
    let work = Workdir::new();
    let rates = "--backbone 10Gbit --slowest-line 10Mbit --fastest-line 200Mbit";
    work.run(&format!("init --dir fleet {rates} --interface eth0 {}", bridge.address(EDGE)));
    let edge = new_host(bridge, EDGE);
    let _edge = on(&edge, || work.start("edge --config fleet/edge-0/edge.toml"));
    work.wait_until_serving(0);
    let hash = work.publish("patch", OBJECT as usize);
    let homes = HOMES.map(|host| new_host(bridge, host));
    HOMES.iter().for_each(|host| drop(system(&format!("tc qdisc add dev port{host} root {LINE}"))));
    let rivals = if trouble == Trouble::Rivals { start_rivals(bridge, &homes) } else { Vec::new() };

    let totals = |index: usize| {
        (
            bridge.bytes(HOMES[index], RECEIVED) as f64,
            rivals.get(index).map_or(0.0, Rival::line_bytes),
        )
    };
    let (sent_before, before) = (on(&edge, unicast_sent), [0, 1, 2].map(totals));
    let get = |index: usize| {
        let get = format!(
            "get --fleet fleet patch --interface eth0 --console home-{index} -o copy-{index}"
        );
        on(&homes[index], || work.start(&get))
    };
    let (mut consoles, mut after) = ([0, 1, 2].map(get), [None; 3]);
    let mut lines = [LINE; 3];
    wait_for("every download", || {
        for (index, console) in consoles.iter_mut().enumerate() {
            let carried = (totals(index).0 - before[index].0) / OBJECT as f64;
            let is_slowed = trouble == Trouble::Dip && (0.25..0.5).contains(&carried);
            let line = if is_slowed { SLOWED_LINE } else { LINE };
            if std::mem::replace(&mut lines[index], line) != line {
                system(&format!("tc qdisc change dev port{} root {line}", HOMES[index]));
            }
            if after[index].is_none() && !console.is_running() {
                after[index] = Some(totals(index));
            }
        }
        !after.contains(&None)
    });
    for (index, console) in consoles.iter_mut().enumerate() {
        console.succeed();
        println!("{}", console.printed());
        assert_eq!(work.hash(&format!("copy-{index}")), hash);
    }
    let home = |((line_before, rival_before), (line, rival)): ((f64, f64), (f64, f64))| Home {
        carried: (line - line_before) / OBJECT as f64,
        rival: (rival - rival_before) / (line - line_before),
    };
    let outcome = Outcome {
        unicast: (on(&edge, unicast_sent) - sent_before) as f64 / (3 * OBJECT) as f64,
        homes: before.into_iter().zip(after.into_iter().flatten()).map(home).collect(),
    };
    println!("{outcome:.3?}");
    outcome
}

/// A host that sends single packets, so that the shaper drops them one by one.
fn new_host(bridge: &Bridge, host: u8) -> NetworkNamespace {
    bridge.on_new_host(host, || {
        system("ip link set eth0 gso_max_segs 1");
        NetworkNamespace::current()
    })
}

fn on<T>(host: &NetworkNamespace, work: impl FnOnce() -> T) -> T {
    let bridge = NetworkNamespace::current();
    host.enter();
    let result = work();
    bridge.enter();
    result
}

/// The IP bytes that this thread's host has sent to single addresses, by the kernel's count.
fn unicast_sent() -> u64 {
    let statistics = fs::read_to_string("/proc/thread-self/net/netstat").unwrap();
    let rows = Vec::from_iter(statistics.lines().filter(|row| row.starts_with("IpExt:")));
    let count = |name| {
        let mut columns = rows[0].split(' ').zip(rows[1].split(' '));
        columns.find(|&(column, _)| column == name).unwrap().1.parse::<u64>().unwrap()
    };
    count("OutOctets") - count("OutMcastOctets")
}

/// An endless TCP download into one home.
struct Rival {
    stream: TcpStream,
    received: Arc<AtomicU64>,
}

fn start_rivals(bridge: &Bridge, homes: &[NetworkNamespace]) -> Vec<Rival> {
    let listener = on(&new_host(bridge, WEB_SERVER), || {
        // Reno is the one congestion control that every kernel lets a namespace choose.
        fs::write("/proc/sys/net/ipv4/tcp_congestion_control", "reno").unwrap();
        TcpListener::bind((bridge.address(WEB_SERVER), 0)).unwrap()
    });
    let start = |home| {
        let stream = on(home, || TcpStream::connect(listener.local_addr().unwrap()).unwrap());
        let (mut served, _) = listener.accept().unwrap();
        thread::spawn(move || io::copy(&mut io::repeat(0), &mut served));
        let rival = Rival { stream: stream.try_clone().unwrap(), received: Arc::default() };
        let (received, mut buffer) = (rival.received.clone(), vec![0; 1 << 16]);
        thread::spawn(move || {
            while let Ok(bytes @ 1..) = (&stream).read(&mut buffer) {
                received.fetch_add(bytes as u64, Ordering::Relaxed);
            }
        });
        rival
    };
    let rivals = Vec::from_iter(homes.iter().map(start));
    wait_for("the rivals to fill their lines", || {
        rivals.iter().all(|rival| rival.line_bytes() > 4e6)
    });
    rivals
}

impl Rival {
    fn line_bytes(&self) -> f64 {
        self.received.load(Ordering::Relaxed) as f64 * TCP_OVERHEAD
    }
}

impl Drop for Rival {
    fn drop(&mut self) {
        let _ = self.stream.shutdown(Shutdown::Both);
    }
}
