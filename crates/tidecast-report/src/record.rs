//! What one host saw of a run. Times are measured from time 0, and a list "by second" has an entry
//! for each whole or partial second from then on.

mod console;
mod summary_records;

use std::net::IpAddr;
use std::path::{Path, PathBuf};
use std::time::Duration;
use std::{fs, io};

use miniz_oxide::{deflate, inflate};
use serde::{Deserialize, Serialize};

pub use self::console::{ConsoleRecord, Outcome, Revocation};
pub use self::summary_records::SummaryRecords;
use crate::checker::Findings;
use crate::scenario::{LinkCopy, Scenario};

const MAGIC: &[u8] = b"tidecast record\n";
const VERSION: u8 = 8;
const MAX_UNPACKED_BYTES: usize = 1 << 30;

/// [`Record::peak_stolen`] is a mean over this long.
pub const STEAL_WINDOW: Duration = Duration::from_secs(5);

/// One host's part of a run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Record {
    /// The same on every host.
    pub run: Run,
    /// This host's place among the run's hosts.
    pub host: u32,
    /// Time 0, in seconds from 1970. The same on every host.
    pub time_zero: u64,
    /// When this host stopped playing the scenario.
    pub ended: Duration,
    /// The whole consoles that it started.
    pub consoles: Vec<ConsoleRecord>,
    /// The summary consoles that it started.
    pub summary_consoles: SummaryRecords,
    /// The edges that it ran.
    pub edges: Vec<EdgeRecord>,
    /// The relays that it ran.
    pub relays: Vec<RelayRecord>,
    /// Unicast that left its edges after time 0.
    pub edge_unicast_bytes: u64,
    /// The share of its processors that was busy, or taken by a hypervisor, in its busiest 10 s.
    pub peak_load: f64,
    /// The share that a hypervisor took, in its worst [`STEAL_WINDOW`].
    pub peak_stolen: f64,
    /// Whether it had too few cores to give the edges that it confined their own.
    pub confined_edges_shared_cores: bool,
    /// The events that it played, or played its part of.
    pub events: Vec<EventRecord>,
    /// Its links. Hosts' counts are added, so each byte must be counted by one host only.
    pub links: Vec<LinkRecord>,
    /// The channels that its consoles joined or its edges sent to.
    pub channels: Vec<ChannelRecord>,
    /// Packets that its part of the fabric handled.
    pub fabric_packets: u64,
    /// Packets lost to an overloaded host and not to the scenario.
    pub unplanned_drops: u64,
    /// Packets that its part of the fabric handled 50 ms or more after their time.
    pub late_packets: u64,
    /// The furthest that its part of the fabric fell behind.
    pub worst_lag: Duration,
    /// What the packet checker made of its edges' channel packets.
    pub packets: Findings,
    /// Reasons why the run is void, such as a process that could not start.
    pub void: Vec<String>,
}

/// Which run a record belongs to.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Run {
    /// The scenario file.
    pub scenario: String,
    /// The size of each of its objects.
    pub object_sizes: Vec<u64>,
    /// The seed that was used.
    pub seed: u64,
    /// Whether consoles were kept off the channels.
    pub unicast_only: bool,
    /// How many hosts took part.
    pub hosts: u32,
}

/// One edge, over all of its processes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EdgeRecord {
    /// Its index.
    pub edge: u16,
    /// User and kernel time in milliseconds, by second.
    pub cpu_ms: Vec<u32>,
    /// Its resident memory at its peak.
    pub peak_rss_bytes: u64,
    /// The most consoles connected at once.
    pub peak_connections: u64,
    /// Joins that it refused.
    pub joins_refused: u64,
    /// Bytes of blocks that it sent by unicast to members of channels.
    pub unicast_repair_bytes: u64,
    /// The longest that its members took to be handed an epoch's key and confirm it.
    pub key_handout_ms: u64,
}

/// One relay, over all of its processes and its head start.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RelayRecord {
    /// Its number.
    pub relay: u16,
    /// What it sent to homes, as the fabric counted.
    pub served_bytes: u64,
    /// What its port took in by multicast.
    pub fill_multicast_bytes: u64,
    /// What its port took in from edges by unicast.
    pub fill_unicast_bytes: u64,
    /// User and kernel time.
    pub cpu: Duration,
}

/// What a host did for one event.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct EventRecord {
    /// An index into the scenario's events.
    pub event: usize,
    /// Just before it took effect.
    pub from: Duration,
    /// Just after it was undone, if it was.
    pub until: Option<Duration>,
    /// The edges that it hit.
    pub edges: Vec<u16>,
    /// The consoles that it hit, if it names a crowd.
    pub consoles: Vec<u32>,
    /// If it revoked them, and the fleet confirmed that.
    pub confirmation: Option<Confirmation>,
}

/// The fleet's answer to a revocation.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Confirmation {
    /// When the operator got it.
    pub at: Duration,
    /// The first epoch that locks the consoles out.
    pub locked_out_from: u64,
}

/// What crossed one copy of a link.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LinkRecord {
    /// Which.
    pub copy: LinkCopy,
    /// By second.
    pub traffic: Vec<Traffic>,
}

/// Whole IP packets on a link.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Traffic {
    /// Multicast, toward consoles.
    pub multicast_bytes: u64,
    /// Unicast, toward consoles.
    pub unicast_bytes: u64,
    /// Toward the edges.
    pub upstream_bytes: u64,
    /// Toward the edges.
    pub upstream_packets: u64,
    /// Packets that found a queue full, either way.
    pub queue_drops: u64,
    /// What reached the link's neighbours.
    pub neighbour_bytes: u64,
    /// For how long that was counted.
    pub neighbour_ms: u64,
}

/// One channel, over all of its layers, as the fabric saw it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ChannelRecord {
    /// Its first group.
    pub group: IpAddr,
    /// This host's consoles that were joined to it, by second.
    pub members: Vec<u32>,
    /// Its longest pause while it had members. The largest of the hosts' figures is reported.
    pub longest_gap: Duration,
}

/// Why a record can't be read.
#[derive(Debug, thiserror::Error)]
pub enum RecordError {
    /// The file can't be read.
    #[error("can't read {}: {}", .0.display(), .1)]
    Read(PathBuf, io::Error),
    /// It is something else, cut short or damaged.
    #[error("{} is not a whole record of a lab run", .0.display())]
    Damaged(PathBuf),
    /// Another version wrote it.
    #[error("{} has format {}, and this version reads format {VERSION}", .0.display(), .1)]
    Version(PathBuf, u8),
}

impl Record {
    /// What a record is called in a run's folder.
    pub const FILE_NAME: &str = "record.bin";

    /// An empty record for host number `host` of `hosts`.
    pub fn new(scenario: &Scenario, unicast_only: bool, host: u32, hosts: u32) -> Self {
        let run = Run {
            scenario: scenario.text.clone(),
            object_sizes: scenario.objects.iter().map(|object| object.size).collect(),
            seed: scenario.seed,
            unicast_only,
            hosts,
        };
        Self {
            run,
            host,
            time_zero: 0,
            ended: Duration::ZERO,
            consoles: Vec::new(),
            summary_consoles: SummaryRecords::default(),
            edges: Vec::new(),
            relays: Vec::new(),
            edge_unicast_bytes: 0,
            peak_load: 0.0,
            peak_stolen: 0.0,
            confined_edges_shared_cores: false,
            events: Vec::new(),
            links: Vec::new(),
            channels: Vec::new(),
            fabric_packets: 0,
            unplanned_drops: 0,
            late_packets: 0,
            worst_lag: Duration::ZERO,
            packets: Findings::default(),
            void: Vec::new(),
        }
    }

    /// Writes it into the folder `dir`.
    pub fn save(&self, dir: &Path) -> io::Result<()> {
        let encoded = postcard::to_stdvec(self).map_err(io::Error::other)?;
        let packed = deflate::compress_to_vec_zlib(&encoded, 6);
        fs::write(dir.join(Self::FILE_NAME), [MAGIC, &[VERSION], &packed].concat())
    }

    /// Reads the record in the folder `dir`.
    pub fn load(dir: &Path) -> Result<Self, RecordError> {
        let path = dir.join(Self::FILE_NAME);
        let bytes = fs::read(&path).map_err(|cause| RecordError::Read(path.clone(), cause))?;
        match bytes.strip_prefix(MAGIC) {
            Some([VERSION, packed @ ..]) => {
                inflate::decompress_to_vec_zlib_with_limit(packed, MAX_UNPACKED_BYTES)
                    .ok()
                    .and_then(|encoded| postcard::from_bytes(&encoded).ok())
                    .ok_or(RecordError::Damaged(path))
            }
            Some([version, ..]) => Err(RecordError::Version(path, *version)),
            _ => Err(RecordError::Damaged(path)),
        }
    }
}
