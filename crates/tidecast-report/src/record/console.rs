//! What a host saw of one console.

use std::collections::BTreeMap;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tidecast_fabric::{GameCounters, LineCounters, VideoCounters};

use crate::monitor::Observations;
use crate::recovery::Recovery;

/// One console, over all of its processes.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ConsoleRecord {
    /// Its number in the population.
    pub console: u32,
    /// When its process was first started.
    pub start: Duration,
    /// When it ended, or the run did.
    pub end: Duration,
    /// How. `Unfinished` is reported as `Refused` if its last answer was a refusal.
    pub outcome: Outcome,
    /// Verified bytes handed to the application, each offset counted once.
    pub delivered_bytes: u64,
    /// Bytes handed over that differ from the published object.
    pub wrong_bytes: u64,
    /// Rows that its library took as authentic, and that were not the format's.
    pub bad_rows: u64,
    /// What its line delivered by multicast, as the fabric counted.
    pub multicast_bytes: u64,
    /// What its line delivered by unicast, as the fabric counted.
    pub unicast_bytes: u64,
    /// Packets that it sent.
    pub upstream_packets: u64,
    /// Those of them that it sent before its object's release.
    pub waiting_packets: u64,
    /// The second at which it connected to each edge in turn, and that edge's number.
    pub connections: Vec<(f32, u16)>,
    /// Its joins and leaves.
    pub membership_changes: u64,
    /// The mean time that a small packet would have waited in its line's queue.
    pub queue_delay: Duration,
    /// The share of its line that a rival download got.
    pub rival_share: f64,
    /// How its home's game fared.
    pub game: Option<Box<GameCounters>>,
    /// How its home's video did.
    pub video: Option<Box<VideoCounters>>,
    /// The multicast bytes that its line delivered while it was stopped.
    pub unheard_bytes: u64,
    /// Packets that its host lost between its line and its socket.
    pub unplanned_drops: u64,
    /// Its private memory at its peak.
    pub peak_private_bytes: u64,
    /// User and kernel time.
    pub cpu: Duration,
    /// From [`ConsoleMonitor::observations`](crate::ConsoleMonitor::observations), at the end of the download. A
    /// revoked console's download ends when it is told so.
    pub observations: Observations,
    /// What the scenario's events cost it.
    pub recovery: Option<Recovery>,
    /// If it was revoked.
    pub revocation: Option<Revocation>,
    /// Where its time went, in seconds by cause, as its library tells it.
    pub time_spent: BTreeMap<String, f32>,
}

impl ConsoleRecord {
    /// Takes in what the fabric counted on its line.
    pub fn add_line(&mut self, line: &LineCounters) {
        self.multicast_bytes = line.multicast_bytes;
        self.unicast_bytes = line.unicast_bytes;
        self.upstream_packets = line.upstream_packets;
        self.membership_changes = line.membership_changes;
        self.queue_delay = line.queue_delay;
        self.rival_share = line.rival_share;
        (self.game, self.video) = (line.game.map(Box::new), line.video.map(Box::new));
        self.unheard_bytes = line.unheard_bytes;
        self.unplanned_drops = line.unplanned_drops;
    }
}

/// How a console ended.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Outcome {
    /// Every offset was handed over, and the hash verified.
    Complete,
    /// Its last answer was a refusal.
    Refused,
    /// The operator removed it.
    Revoked,
    /// The scenario killed it for good.
    Killed,
    /// None of those.
    #[default]
    Unfinished,
}

/// What a removed console could still read.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Revocation {
    /// When the operator asked.
    pub asked: Duration,
    /// The first epoch that locks it out, if the fleet confirmed the removal.
    pub locked_out_from: Option<u64>,
    /// The last time that a channel packet opened under a key it held.
    pub last_decrypt: Option<Duration>,
    /// The last time that one did not.
    pub last_locked_out: Option<Duration>,
    /// The last time that it got a block that it needed, from any source.
    pub last_block: Option<Duration>,
    /// Packets that it opened after the operator asked, by key sequence number.
    pub opened: BTreeMap<u64, u64>,
}
