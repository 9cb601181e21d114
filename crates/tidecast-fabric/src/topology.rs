//! The network being simulated: a tree of shared links below the edges, and a line for each console.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::address::{MAX_EDGES, MAX_LINES};
use crate::sharing::{Neighbours, Queuing, Rival, Wifi};
use crate::{Error, require};

/// An edge's host takes each packet down every one of these that leads to a member.
const MAX_PACKET_LINKS: usize = 1 << 14;
const MAX_SUMMARISED_LINKS: usize = 200_000;
const MAX_SPAN: Duration = Duration::from_secs(60);
const SIMPLE_LINES: usize = 4096;

/// The queue of a line or link, unless it is given another.
pub(crate) const DEFAULT_BUFFER: Duration = Duration::from_millis(50);

/// Links and lines. Everything else names them by their index here.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Topology {
    /// Decides every loss and reordering.
    pub seed: u64,
    /// How many edges sit above the backbone.
    pub edges: usize,
    /// By edge, the time from it to the top of the backbone, each way. An edge past the end has none.
    pub edge_delays: Vec<Duration>,
    /// The port that each edge's channels and unicast share, if it has a limit.
    pub port_bps: Option<u64>,
    /// The line of each relay. A relay fills itself through that line as a console would. It also serves, at the line's
    /// rate, the lines below its link, to which relay `n` is edge number `edges + n`.
    pub relays: Vec<u32>,
    /// More lines, which are dealt to the relays in turn, since a line has only one socket.
    pub more_relay_lines: Vec<u32>,
    /// Members and pauses are counted over aligned runs of this many groups. It is a power of two.
    pub groups_per_channel: u32,
    /// The shared links. The first is the backbone.
    pub links: Vec<Link>,
    /// What the lines of a crowd have in common.
    pub line_kinds: Vec<LineKind>,
    /// One for each console.
    pub lines: Vec<Line>,
    /// The second console of each home that has two, and the first, whose downlink both use.
    pub housemates: BTreeMap<u32, u32>,
    /// Those that are [`SummaryLines`](crate::SummaryLines), and have no socket.
    pub summarised: Vec<Range<u32>>,
    /// So many of the last links have only such lines below them, and are modelled as fluids beside those.
    pub summarised_links: usize,
}

/// A shared link. Each setting applies each way.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Link {
    /// The link above, which comes earlier in the list. Only the backbone has none.
    pub parent: Option<usize>,
    /// In whole IP packets.
    pub rate_bps: u64,
    /// One way.
    pub delay: Duration,
    /// The share of packets lost.
    pub loss: f64,
    /// The drop-tail queue, which holds 16 packets at least.
    pub buffer: Duration,
    /// Whether multicast waits in a second queue of that size, which is served only while the first is empty.
    pub lower_effort: bool,
    /// The other homes whose traffic crosses it.
    pub neighbours: Vec<Neighbours>,
}

impl Link {
    /// A link with no delay or loss, and the default queue.
    pub fn new(parent: Option<usize>, rate_bps: u64) -> Self {
        Self {
            parent,
            rate_bps,
            delay: Duration::ZERO,
            loss: 0.0,
            buffer: DEFAULT_BUFFER,
            lower_effort: false,
            neighbours: Vec::new(),
        }
    }
}

/// The settings of a line and of the home gateway at its end.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LineKind {
    /// One way.
    pub delay: Duration,
    /// The share of packets lost, each way.
    pub loss: f64,
    /// The mean number of packets lost in a row.
    pub burst: f64,
    /// The share of packets held back 10 ms, each way.
    pub reorder: f64,
    /// If not, joins seem to succeed and nothing arrives.
    pub multicast: bool,
    /// Multicast past this rate is dropped.
    pub multicast_rate_bps: Option<u64>,
    /// Joins past this many groups fail silently.
    pub max_groups: usize,
    /// Until a join takes effect.
    pub join_delay: Duration,
    /// Until a leave does. Meanwhile the group still loads the line, and counts against `max_groups`.
    pub leave_delay: Duration,
    /// If set, the downlink is a token bucket this deep, in time at its rate, on a wire of 2.5 Gbit/s.
    pub bucket: Option<Duration>,
    /// The downlink's drop-tail queue. Zero with a bucket makes a policer.
    pub buffer: Duration,
    /// Packets reach the console in batches this far apart, unless it is zero.
    pub batch: Duration,
    /// The most random extra delay, each way. It keeps packets in order.
    pub jitter: Duration,
    /// If set, `loss` comes as spells of this mean length, in which everything is lost both ways.
    pub burst_time: Option<Duration>,
    /// Larger IP packets vanish, each way.
    pub mtu: u16,
    /// Joins past this many entries fail silently. A group takes one, and each of its sources one more.
    pub max_entries: Option<usize>,
    /// The share of join and leave messages that are lost.
    pub igmp_loss: f64,
    /// A download that shares the downlink, from 5 s before the console starts.
    pub rival: Option<Rival>,
    /// The best rate of an adaptive video that does the same.
    pub video_bps: Option<u64>,
    /// The rate of a game or a call that does the same.
    pub game_bps: Option<u64>,
    /// How the downlink uses its `buffer`. Only one plain queue can have a `bucket`.
    pub queuing: Queuing,
    /// The access point, unless the home is wired.
    pub wifi: Option<Wifi>,
    /// Every second group arrives this much later, as if by another path.
    pub skew: Duration,
}

impl Default for LineKind {
    fn default() -> Self {
        Self {
            delay: Duration::from_millis(5),
            loss: 0.0,
            burst: 1.0,
            reorder: 0.0,
            multicast: true,
            multicast_rate_bps: None,
            max_groups: 16,
            join_delay: Duration::from_millis(20),
            leave_delay: Duration::from_millis(20),
            bucket: None,
            buffer: DEFAULT_BUFFER,
            batch: Duration::ZERO,
            jitter: Duration::ZERO,
            burst_time: None,
            mtu: 1500,
            max_entries: None,
            igmp_loss: 0.0,
            rival: None,
            video_bps: None,
            game_bps: None,
            queuing: Queuing::Fifo,
            wifi: None,
            skew: Duration::ZERO,
        }
    }
}

impl LineKind {
    /// Whether channels reach its console at its line's rate.
    pub fn has_usable_multicast(&self) -> bool {
        let basic_rate_bps = self.wifi.and_then(|wifi| wifi.basic_rate_bps);
        self.multicast && self.multicast_rate_bps.or(basic_rate_bps).is_none()
    }
}

/// One console's own line.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Line {
    /// The link that it hangs under.
    pub link: u32,
    /// Its entry in [`Topology::line_kinds`].
    pub kind: u32,
    /// Downstream, in whole IP packets. Upstream is a tenth.
    pub rate_bps: u64,
}

impl Default for Topology {
    /// One edge, and nothing below it.
    fn default() -> Self {
        let (links, line_kinds, lines, relays, more_relay_lines) = Default::default();
        Self {
            seed: 0,
            edges: 1,
            edge_delays: Vec::new(),
            housemates: BTreeMap::new(),
            summarised: Vec::new(),
            summarised_links: 0,
            port_bps: None,
            relays,
            more_relay_lines,
            groups_per_channel: 1,
            links,
            line_kinds,
            lines,
        }
    }
}

impl Topology {
    /// A lossless network with 4,096 like lines and a backbone that is never the limit, for trying a fleet out.
    pub fn simple(edges: usize, line_bps: u64) -> Self {
        Self {
            edges,
            links: vec![Link::new(None, line_bps.saturating_mul(100))],
            line_kinds: vec![LineKind { delay: Duration::from_millis(1), ..LineKind::default() }],
            lines: vec![Line { link: 0, kind: 0, rate_bps: line_bps }; SIMPLE_LINES],
            ..Self::default()
        }
    }

    pub(crate) fn check(&self) -> Result<(), Error> {
        require(self.edges > 0 && self.servers() <= MAX_EDGES, || {
            format!("there must be an edge, and at most {MAX_EDGES} edges and relays")
        })?;
        require(self.port_bps != Some(0), || "the edges' ports have no rate".into())?;
        require(
            self.relays
                .iter()
                .chain(&self.more_relay_lines)
                .all(|&line| (line as usize) < self.lines.len()),
            || "a relay names a line that does not exist".into(),
        )?;
        require(self.groups_per_channel.is_power_of_two(), || {
            "the groups of a channel must be a power of two".into()
        })?;
        require((1..=MAX_PACKET_LINKS).contains(&self.packet_links()), || {
            format!("there must be 1 to {MAX_PACKET_LINKS} links that are not summarised")
        })?;
        require(self.summarised_links <= MAX_SUMMARISED_LINKS, || {
            format!("there can be at most {MAX_SUMMARISED_LINKS} summarised links")
        })?;
        require(self.lines.len() <= MAX_LINES, || {
            format!("there can be at most {MAX_LINES} lines")
        })?;
        let is_share = |share: f64| (0.0..=1.0).contains(&share);
        for (index, link) in self.links.iter().enumerate() {
            let in_tree = link.parent.map_or(index == 0, |parent| parent < index);
            require(in_tree, || format!("link {index} must have an earlier link as its parent"))?;
            require(link.parent.is_none_or(|parent| parent < self.packet_links()), || {
                format!("link {index} is below a summarised link")
            })?;
            require(index < self.packet_links() || link.can_be_summarised(), || {
                format!("link {index} has settings that can't be summarised")
            })?;
            require(link.rate_bps > 0, || format!("link {index} has no rate"))?;
            require(is_share(link.loss), || {
                format!("the loss of link {index} is not from 0 to 1")
            })?;
            require(link.delay.max(link.buffer) <= MAX_SPAN, || {
                format!("link {index} has a time over 60 s")
            })?;
            let neighbours = link.neighbours.iter().try_for_each(Neighbours::check);
            neighbours.map_err(|why| Error::Invalid(format!("link {index}: {why}")))?;
        }
        for (index, kind) in self.line_kinds.iter().enumerate() {
            let shares = [kind.loss, kind.reorder, kind.igmp_loss].into_iter().all(is_share);
            require(shares, || {
                format!("the loss or reordering of line kind {index} is not from 0 to 1")
            })?;
            require(kind.burst >= 1.0, || format!("the burst of line kind {index} is under 1"))?;
            let wifi = kind.wifi.iter().try_for_each(Wifi::check);
            wifi.map_err(|why| Error::Invalid(format!("line kind {index}: {why}")))?;
            require(![kind.video_bps, kind.game_bps].contains(&Some(0)), || {
                format!("the video or game of line kind {index} has no rate")
            })?;
            let times = [
                kind.skew,
                kind.delay,
                kind.join_delay,
                kind.leave_delay,
                kind.buffer,
                kind.batch,
                kind.jitter,
            ];
            let mut times = times.into_iter().chain(kind.bucket).chain(kind.burst_time);
            require(times.all(|time| time <= MAX_SPAN), || {
                format!("line kind {index} has a time over 60 s")
            })?;
        }
        for (index, line) in self.lines.iter().enumerate() {
            let known = (line.link as usize) < self.links.len()
                && (line.kind as usize) < self.line_kinds.len();
            require(known, || format!("line {index} names a link or kind that does not exist"))?;
            let index = index as u32;
            require(self.summarised_link_of(index).is_none() || self.is_summarised(index), || {
                format!("line {index} takes packets, and is below a summarised link")
            })?;
            require(line.rate_bps > 0, || format!("line {index} has no rate"))?;
        }
        let link_of = |line: &u32| {
            self.lines.get(*line as usize).filter(|_| !self.is_summarised(*line)).map(|it| it.link)
        };
        let is_pair = |(second, first)| {
            link_of(first).is_some()
                && link_of(first) == link_of(second)
                && !self.housemates.contains_key(first)
        };
        require(self.housemates.iter().all(is_pair), || {
            "housemates must be two whole lines under one link".into()
        })
    }

    /// The line whose downlink this line's console uses.
    pub(crate) fn home_of(&self, line: u32) -> u32 {
        self.housemates.get(&line).copied().unwrap_or(line)
    }

    /// Whether this line is told of multicast in summaries.
    pub fn is_summarised(&self, line: u32) -> bool {
        self.summarised.iter().any(|lines| lines.contains(&line))
    }

    /// How many of the first links carry packets one by one, on the edges' hosts.
    pub(crate) fn packet_links(&self) -> usize {
        self.links.len().saturating_sub(self.summarised_links)
    }

    /// The link that this line hangs under, if that is summarised.
    pub(crate) fn summarised_link_of(&self, line: u32) -> Option<u32> {
        Some(self.lines[line as usize].link).filter(|&link| link as usize >= self.packet_links())
    }

    /// The last link on the way to this line that carries packets one by one.
    pub(crate) fn packet_link_of(&self, line: u32) -> u32 {
        let above = self.summarised_link_of(line).and_then(|it| self.links[it as usize].parent);
        above.map_or(self.lines[line as usize].link, |link| link as u32)
    }

    pub(crate) fn edge_delay(&self, edge: usize) -> u64 {
        self.edge_delays.get(edge).map_or(0, |delay| MAX_SPAN.min(*delay).as_nanos() as u64)
    }

    /// All the lines of one relay.
    pub fn lines_of_relay(&self, relay: usize) -> impl Iterator<Item = u32> {
        let all = self.relays.iter().chain(&self.more_relay_lines);
        all.skip(relay).step_by(self.relays.len()).copied()
    }

    /// How many edges and relays there are.
    pub(crate) fn servers(&self) -> usize {
        self.edges + self.relays.len()
    }

    /// The line of the relay that has this number among the edges.
    pub(crate) fn relay(&self, edge: usize) -> Option<Line> {
        self.relays.get(edge.checked_sub(self.edges)?).map(|&line| self.lines[line as usize])
    }

    pub(crate) fn line(&self, line: u32) -> (Line, &LineKind) {
        let line = self.lines[line as usize];
        (line, &self.line_kinds[line.kind as usize])
    }
}
