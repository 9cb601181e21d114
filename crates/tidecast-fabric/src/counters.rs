//! What the fabric counts. Bytes are whole IP packets.

use std::collections::BTreeMap;
use std::net::Ipv4Addr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::model::{MILLISECOND, Nanos};

/// A packet that a node handles this long after its time counts as late.
const LATE: Nanos = 50 * MILLISECOND;
/// A series keeps from one to two days, so a node can run for ever.
const SECONDS_KEPT: usize = 86_400;

/// One node's counters, or the sum of several.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counters {
    /// One for each link that is not summarised. A host without edges counts nothing on them.
    pub links: Vec<LinkCounters>,
    /// The unicast bytes that left each edge, and then each relay.
    pub unicast_sent: Vec<Series>,
    /// This host's lines, in order.
    pub lines: Vec<LineCounters>,
    /// Every channel that has had a member, by its first group.
    pub groups: BTreeMap<Ipv4Addr, GroupCounters>,
    /// Whether the fabric kept up.
    pub health: Health,
}

impl Counters {
    /// Adds another host's counters.
    pub fn merge(&mut self, other: Self) {
        self.links.resize_with(self.links.len().max(other.links.len()), LinkCounters::default);
        self.links.iter_mut().zip(&other.links).for_each(|(ours, theirs)| ours.merge(theirs));
        let servers = self.unicast_sent.len().max(other.unicast_sent.len());
        self.unicast_sent.resize_with(servers, Series::default);
        self.unicast_sent.iter_mut().zip(&other.unicast_sent).for_each(|(a, b)| a.merge(b));
        self.lines.extend(other.lines);
        self.lines.sort_by_key(|line| line.line);
        for (group, theirs) in other.groups {
            let ours = self.groups.entry(group).or_default();
            ours.members.merge(&theirs.members);
            ours.peak_on_one_host = ours.peak_on_one_host.max(theirs.peak_on_one_host);
            ours.longest_pause = ours.longest_pause.max(theirs.longest_pause);
        }
        self.health.merge(&other.health);
    }

    /// The most members that one group had at once.
    pub fn peak_members(&self) -> u64 {
        self.groups
            .values()
            .map(|group| group.members.peak().max(group.peak_on_one_host))
            .max()
            .unwrap_or(0)
    }

    /// The longest pause of any group.
    pub fn longest_pause(&self) -> Duration {
        self.groups.values().map(|group| group.longest_pause).max().unwrap_or_default()
    }
}

/// What one shared link carried. A packet that the link then lost has still used it.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LinkCounters {
    /// Multicast bytes downstream.
    pub multicast: Series,
    /// Unicast bytes downstream.
    pub unicast: Series,
    /// Bytes upstream.
    pub upstream: Series,
    /// Packets upstream.
    pub upstream_packets: Series,
    /// Packets that found a queue full, both ways.
    pub queue_drops: u64,
    /// Packets lost, cut or blocked, both ways.
    pub lost: u64,
    /// Packets offered downstream. Like all of the above, it leaves the neighbours out.
    pub packets: u64,
    /// The bytes that reached the neighbours, from the first of those packets to the last.
    pub neighbour_bytes: u64,
    /// How long that was.
    pub neighbour_time: Duration,
}

impl LinkCounters {
    /// The busiest second downstream.
    pub fn peak_bps(&self) -> u64 {
        let mut both = self.multicast.clone();
        both.merge(&self.unicast);
        both.peak() * 8
    }

    /// The busiest second of multicast.
    pub fn peak_multicast_bps(&self) -> u64 {
        self.multicast.peak() * 8
    }

    /// The most packets upstream in one second.
    pub fn peak_upstream_pps(&self) -> u64 {
        self.upstream_packets.peak()
    }

    fn merge(&mut self, other: &Self) {
        self.multicast.merge(&other.multicast);
        self.unicast.merge(&other.unicast);
        self.upstream.merge(&other.upstream);
        self.upstream_packets.merge(&other.upstream_packets);
        self.queue_drops += other.queue_drops;
        self.lost += other.lost;
        self.packets += other.packets;
        self.neighbour_bytes += other.neighbour_bytes;
        self.neighbour_time = self.neighbour_time.max(other.neighbour_time);
    }
}

/// What one console's line delivered, whether or not the console was there to read it.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LineCounters {
    /// Its index in the topology.
    pub line: u32,
    /// Multicast bytes, including those of groups that it was leaving.
    pub multicast_bytes: u64,
    /// Unicast bytes downstream.
    pub unicast_bytes: u64,
    /// Bytes upstream.
    pub upstream_bytes: u64,
    /// Packets that found a queue full, passed the multicast rate or did not cross the air, both ways.
    pub queue_drops: u64,
    /// Packets lost, cut or blocked, both ways.
    pub lost: u64,
    /// The busiest second downstream.
    pub peak_bps: u64,
    /// Packets that the console sent, whether or not they got through.
    pub upstream_packets: u64,
    /// The console's joins and leaves.
    pub membership_changes: u64,
    /// The mean time that a small packet would have queued, while the console was attached.
    pub queue_delay: Duration,
    /// The share of the line that the rival download got meanwhile.
    pub rival_share: f64,
    /// How the home's game fared meanwhile.
    pub game: Option<GameCounters>,
    /// How its video did.
    pub video: Option<VideoCounters>,
    /// The multicast bytes that came while the console was stopped.
    pub unheard_bytes: u64,
    /// Packets that the host lost between the line and the console, although that was reading.
    pub unplanned_drops: u64,
}

/// What a game suffered. Lag is a packet's time beyond the line's own delay, in whole milliseconds.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct GameCounters {
    /// The lag of the median packet.
    pub median_lag: Duration,
    /// The lag at the 99th percentile.
    pub p99_lag: Duration,
    /// The longest.
    pub worst_lag: Duration,
    /// The share of seconds in which a packet lagged by over 100 ms.
    pub late_share: f64,
    /// The share of packets lost.
    pub loss: f64,
}

/// What an adaptive video suffered.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct VideoCounters {
    /// Its mean rate, as a share of its best.
    pub quality: f64,
    /// How long it had nothing to show.
    pub stalled: Duration,
    /// The longest that it waited for a segment of 4 s.
    pub slowest_segment: Duration,
    /// The share of packets lost.
    pub loss: f64,
}

/// The life of one channel. A member is a console whose join to any of its groups has taken effect, and that has not left.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GroupCounters {
    /// Its members at the start of each second.
    pub members: Series,
    /// The most that it had on one host at any instant.
    pub peak_on_one_host: u64,
    /// The longest that edges handed over nothing more for it while it had members throughout.
    pub longest_pause: Duration,
}

/// Whether the hosts kept up with the scenario.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Health {
    /// Packets that crossed a real socket, once for each crossing.
    pub packets: u64,
    /// Frames that came from other hosts. Each holds any number of packets.
    pub frames_from_hosts: u64,
    /// Packets that an overloaded host lost.
    pub unplanned_drops: u64,
    /// Those lost in the socket of a process that did not read for a second or more.
    pub stalled_drops: u64,
    /// Datagrams dropped as malformed or not for this node.
    pub malformed: u64,
    /// Packets to an address that no one has.
    pub unroutable: u64,
    /// Channel packets that a tap was too slow to see.
    pub untapped: u64,
    /// Packets that the fabric itself handled 50 ms or more after their time.
    pub late_packets: u64,
    /// The furthest that it fell behind.
    pub worst_lag: Duration,
}

impl Health {
    pub(crate) fn note_lag(&mut self, lag: Nanos, packets: usize) {
        self.worst_lag = self.worst_lag.max(Duration::from_nanos(lag));
        if lag >= LATE {
            self.late_packets += packets as u64;
        }
    }

    pub(crate) fn merge(&mut self, other: &Self) {
        self.packets += other.packets;
        self.unplanned_drops = self.unplanned_drops.saturating_add(other.unplanned_drops);
        self.stalled_drops += other.stalled_drops;
        self.frames_from_hosts += other.frames_from_hosts;
        self.malformed += other.malformed;
        self.unroutable += other.unroutable;
        self.untapped += other.untapped;
        self.late_packets += other.late_packets;
        self.worst_lag = self.worst_lag.max(other.worst_lag);
    }
}

/// A count for each second. Seconds are those of Unix time, so that hosts' series line up.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Series {
    /// The second of the first value.
    pub first_second: u64,
    /// One for each second from then on.
    pub values: Vec<u64>,
    /// The sum over seconds too old to keep.
    pub earlier: u64,
}

impl Series {
    /// The sum over all time.
    pub fn total(&self) -> u64 {
        self.earlier + self.values.iter().sum::<u64>()
    }

    /// The largest second.
    pub fn peak(&self) -> u64 {
        self.values.iter().copied().max().unwrap_or(0)
    }

    /// Adds another series, second by second.
    pub fn merge(&mut self, other: &Self) {
        self.earlier += other.earlier;
        (other.first_second..)
            .zip(&other.values)
            .for_each(|(second, &value)| self.add(second, value));
    }

    pub(crate) fn add(&mut self, second: u64, amount: u64) {
        match self.values.get_mut(second.wrapping_sub(self.first_second) as usize) {
            Some(value) => *value += amount,
            None => self.add_outside(second, amount),
        }
    }

    #[cold]
    fn add_outside(&mut self, second: u64, amount: u64) {
        if second.saturating_sub(self.first_second) > 2 * SECONDS_KEPT as u64 {
            let old = ((second - self.first_second) as usize - SECONDS_KEPT).min(self.values.len());
            self.earlier += self.values.drain(..old).sum::<u64>();
            self.first_second += old as u64;
        }
        if self.values.is_empty() {
            self.first_second = second;
        }
        let before = self.first_second.saturating_sub(second) as usize;
        if before > SECONDS_KEPT {
            self.earlier += amount;
            return;
        }
        self.values.splice(..0, std::iter::repeat_n(0, before));
        self.first_second -= before as u64;
        let index = (second - self.first_second) as usize;
        self.values.resize(self.values.len().max(index + 1), 0);
        self.values[index] += amount;
    }
}
