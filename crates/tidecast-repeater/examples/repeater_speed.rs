//! Measures what one core sends as a repeater. It needs root, and two cores or more.
//!
//!     cargo build --profile router -p tidecast-repeater --bins --examples
//!     target/router/examples/repeater_speed target/router/tidecast-repeater
//!
//! The repeater has the first core, with the kernel's work for its end of a veth pair. The source
//! and the homes have the others. Each busy home holds the layers that add up to its line, from a
//! sender and a silent standby, as a console does. The rest of the tunnels hold as many flows that
//! bring nothing, and report as often, since no one core could fill them all.

use std::net::{IpAddr, Ipv4Addr, SocketAddr, UdpSocket};
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};
use std::{fs, thread};

use clap::Parser;
use nix::sched::{CpuSet, sched_getaffinity, sched_setaffinity};
use nix::sys::socket::{setsockopt, sockopt};
use nix::unistd::Pid;
use socket2::{SockFilter, SockRef};
use tidecast_amt::{Gateway, PORT};
use tidecast_testing::{NetworkNamespace, in_private_network, system, with_private_mounts};

const SOURCES: [IpAddr; 2] =
    [IpAddr::V4(Ipv4Addr::new(10, 1, 0, 2)), IpAddr::V4(Ipv4Addr::new(10, 1, 0, 3))];
/// A channel packet at the default MTU.
const PACKET: usize = 1304;
/// The layers for lines of up to 1 Gbit/s, in 2,048ths of that.
const LAYERS: [u32; 12] = [1, 2, 4, 8, 16, 32, 64, 128, 256, 512, 512, 512];
/// Tunnels open over the first, and the second is measured. Each spans a round of reports.
const PHASES: (Duration, Duration) = (Duration::from_secs(5), Duration::from_secs(5));

#[derive(Parser)]
struct Options {
    /// The repeater's program
    program: String,
    /// Each run's busy homes and their lines in Mbit/s
    #[arg(default_values = ["240x25", "160x100", "22x1000"])]
    loads: Vec<String>,
    /// The tunnels in all
    #[arg(long, default_value_t = 10_000)]
    tunnels: u32,
}

fn main() {
    let options = Options::parse();
    let files = u64::from(options.tunnels) + 1024;
    nix::sys::resource::setrlimit(nix::sys::resource::Resource::RLIMIT_NOFILE, files, files)
        .unwrap();
    let mut others = sched_getaffinity(Pid::from_raw(0)).unwrap();
    let cores = Vec::from_iter((0..CpuSet::count()).filter(|core| others.is_set(*core).unwrap()));
    others.unset(cores[0]).unwrap();
    sched_setaffinity(Pid::from_raw(0), &others).unwrap();
    for load in &options.loads {
        let (homes, mbit) = load.split_once('x').expect("a load is like 240x25");
        let load = (homes.parse().unwrap(), mbit.parse().unwrap());
        with_private_mounts(|| in_private_network(|| measure(&options, &cores, load)));
    }
}

fn measure(options: &Options, cores: &[usize], (homes, mbit): (u32, u32)) {
    let [source, below] = wire_up(cores[cores.len() - 1]);
    let limits = "--upstream up0 --serve 10.0.0.0/16 --tunnels 30000 --total-mbit 400000";
    let mut command = Command::new("taskset");
    command.args(["-c", &cores[0].to_string(), &options.program]).args(limits.split(' '));
    let mut repeater =
        command.args(["--metrics", "127.0.0.1:9435"]).stderr(Stdio::null()).spawn().unwrap();
    let until = Instant::now() + PHASES.0 + PHASES.1 + Duration::from_millis(700);
    thread::scope(|scope| {
        scope.spawn(|| send_layers(&source, until));
        scope.spawn(|| keep_tunnels(&below, options.tunnels.max(homes), (homes, mbit), until));
        thread::sleep(PHASES.0 + Duration::from_millis(500));
        let (began, bytes, idle) = (Instant::now(), sent_bytes(), idle_seconds(cores[0]));
        thread::sleep(PHASES.1);
        let (seconds, gbit) = (began.elapsed().as_secs_f64(), (sent_bytes() - bytes) * 8e-9);
        let busy = seconds - (idle_seconds(cores[0]) - idle);
        let memory = field(&read(&format!("/proc/{}/status", repeater.id())), "VmHWM:", 1) / 1024.0;
        let metrics =
            String::from_utf8(system("curl -s --noproxy * 127.0.0.1:9435/metrics")).unwrap();
        println!(
            "{homes} homes of {mbit} Mbit/s in {} tunnels: {:.1} Gbit/s a core ({:.1} Gbit/s, {:.0}% busy, {memory:.1} MiB)",
            field(&metrics, "tidecast_repeater_tunnels", 1),
            gbit / busy,
            gbit / seconds,
            100.0 * busy / seconds,
        );
    });
    repeater.kill().unwrap();
    repeater.wait().unwrap();
}

/// Makes the namespaces of the source and of the homes. The kernel's work for the homes goes to `core`.
fn wire_up(core: usize) -> [NetworkNamespace; 2] {
    let own = NetworkNamespace::current();
    let ends = [("up0", 1), ("down0", 0)].map(|(name, net)| {
        let other = NetworkNamespace::enter_new();
        system(&format!("ip link add eth0 type veth peer name {name} netns {}", own.path()));
        system(&format!("ip address add 10.{net}.0.2/24 dev eth0"));
        system("ip link set lo up");
        system("ip link set eth0 up");
        own.enter();
        system(&format!("ip address add 10.{net}.0.1/24 dev {name}"));
        system(&format!("ip link set {name} up"));
        other
    });
    system("ip route add 10.0.128.0/17 via 10.0.0.2");
    ends[1].enter();
    system("ip route add local 10.0.128.0/17 dev eth0");
    system("mount -t sysfs none /sys");
    let mask = format!("{:x}{}", 1u32 << (core % 32), ",00000000".repeat(core / 32));
    fs::write("/sys/class/net/eth0/queues/rx-0/rps_cpus", mask).unwrap();
    own.enter();
    ends
}

fn group(title: u8, layer: usize) -> IpAddr {
    [232, 7, title, layer as u8].into()
}

fn send_layers(namespace: &NetworkNamespace, until: Instant) {
    namespace.enter();
    let socket = UdpSocket::bind((SOURCES[0], 0)).unwrap();
    setsockopt(&socket, sockopt::UdpGsoSegment, &(PACKET as i32)).unwrap();
    let (began, mut sent, burst) = (Instant::now(), [0; LAYERS.len()], [7; 48 * PACKET]);
    while Instant::now() < until {
        let unit = began.elapsed().as_secs_f64() * 1e9 / 2048.0 / (8 * (PACKET + 28)) as f64;
        for (layer, sent) in sent.iter_mut().enumerate() {
            let count = ((unit * f64::from(LAYERS[layer])) as usize - *sent).min(48);
            if count > 0 {
                socket.send_to(&burst[..count * PACKET], (group(0, layer), 4434)).unwrap();
                *sent += count;
            }
        }
        thread::sleep(Duration::from_millis(1));
    }
}

fn keep_tunnels(
    namespace: &NetworkNamespace,
    tunnels: u32,
    (homes, mbit): (u32, u32),
    until: Instant,
) {
    namespace.enter();
    let (began, repeater) = (Instant::now(), SocketAddr::from(([10, 0, 0, 1], PORT)));
    let (mut open, mut message, mut answer) = (Vec::new(), Vec::new(), [0; 256]);
    while Instant::now() < until {
        let now = began.elapsed();
        let due = (now.div_duration_f64(PHASES.0).min(1.0) * f64::from(tunnels)) as u32;
        for index in open.len() as u32..due {
            let mut seed = [0; 32];
            seed[..4].copy_from_slice(&index.to_le_bytes());
            let (mut gateway, mut room) = (Gateway::new(repeater, seed), mbit * 2);
            for (layer, rate) in LAYERS.into_iter().enumerate().rev() {
                if rate <= room {
                    room -= rate;
                    gateway.set_sources(now, group((index >= homes).into(), layer), &SOURCES);
                }
            }
            open.push((gateway, home_socket(index), Duration::ZERO));
        }
        for (gateway, socket, listens_until) in &mut open {
            while now < *listens_until
                && let Ok(len) = socket.recv(&mut answer)
            {
                gateway.handle(now, repeater, &answer[..len]);
            }
            while let Some(to) = gateway.poll_transmit(now, &mut message) {
                socket.send_to(&message, to).unwrap();
                *listens_until = now + Duration::from_millis(200);
            }
        }
        thread::sleep(Duration::from_millis(20));
    }
}

/// A socket that throws the tunnel's data away unread.
fn home_socket(index: u32) -> UdpSocket {
    let address = Ipv4Addr::from_bits(Ipv4Addr::new(10, 0, 128, 1).to_bits() + index);
    let socket = tidecast_udp::bind((address, 0).into(), 1 << 18).unwrap();
    setsockopt(&socket, sockopt::UdpGroSegment, &true).unwrap();
    // Classic BPF: load the length, and keep the packet unless that is over 256.
    let program = [(0x80, 0, 0, 0), (0x25, 0, 1, 256), (6, 0, 0, 0), (6, 0, 0, u32::MAX)];
    let filter = program.map(|(code, yes, no, value)| SockFilter::new(code, yes, no, value));
    SockRef::from(&socket).attach_filter(&filter).unwrap();
    socket
}

fn sent_bytes() -> f64 {
    field(&read("/proc/thread-self/net/dev"), "down0:", 9)
}

/// The core's time that was idle, spent waiting for a disk, or stolen.
fn idle_seconds(core: usize) -> f64 {
    let table = read("/proc/stat");
    [4, 5, 8].map(|column| field(&table, &format!("cpu{core}"), column)).iter().sum::<f64>() / 100.0
}

fn read(path: &str) -> String {
    fs::read_to_string(path).unwrap()
}

fn field(table: &str, row: &str, column: usize) -> f64 {
    let line = table.lines().find(|line| line.split_whitespace().next() == Some(row)).unwrap();
    line.split_whitespace().nth(column).unwrap().parse().unwrap()
}
