//! What can go wrong.

use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use rand::rngs::SmallRng;
use tidecast_fabric::Change;

use crate::Scenario;
use crate::scenario::{BUSY, pick};

/// A trouble, and when it begins and ends.
#[derive(Clone, Debug)]
pub struct Fault {
    /// When it begins.
    pub at: Duration,
    /// How long until it heals.
    pub lasts: Duration,
    /// What it is.
    pub trouble: Trouble,
}

/// One kind of fault. Numbers name consoles or edges.
#[derive(Clone, Debug)]
pub enum Trouble {
    /// Something happens to a console's line.
    Line(usize, Change),
    /// Something happens to the link that all share.
    Backbone(Change),
    /// Something happens to one link of a tree.
    Link(usize, Change),
    /// A console's gateway forgets its groups.
    ExpireGroups(usize),
    /// No join or leave of a console's home acts.
    IgnoreMembership(usize),
    /// Two routers forward the channels, so a console's line carries each packet twice.
    DoubleMulticast(usize),
    /// The other download in a console's home stops.
    StopRival(usize),
    /// A console's application pauses the download.
    PauseDownload(usize),
    /// A console's application caps the download, in bits a second.
    CapDownload(usize, u64),
    /// A console's application wants these bytes first.
    Want(usize, Range<u64>),
    /// Another title has a console's line, so it fetches only the ranges that it wants.
    WaitForTurn(usize),
    /// A console's home drops UDP.
    BlockUdp(usize, Firewall),
    /// A console's gateway forgets its flows, and gives it another port.
    ChangeAddress(usize),
    /// No edge can read a block or a hash list, and each knows it.
    LoseTitles,
    /// A console's application gets no new token.
    WithholdToken(usize),
    /// A console's application renews its token with a damaged one.
    DamageToken(usize),
    /// A console's process stops running.
    FreezeConsole(usize),
    /// A console is killed, and later resumes with the blocks that it had.
    KillConsole(usize),
    /// The operator revokes a console, honest or hostile. This never heals.
    Revoke(usize),
    /// Edges crash, and restart.
    KillEdges(Vec<usize>, Disk),
    /// The edge whose channels reach the most homes crashes, and restarts.
    KillSender,
    /// The relay crashes, and restarts.
    KillRelay,
    /// The relay's process stops running.
    FreezeRelay,
    /// Edges' processes stop running.
    FreezeEdges(Vec<usize>),
    /// An edge drains, and then restarts.
    DrainEdge(usize),
    /// An edge is out of CPU.
    StrainEdge(usize),
    /// Every edge is so short of CPU that it sheds this share of its datagrams.
    SwampEdges(f64),
    /// One edge is.
    SwampEdge(usize, f64),
    /// An edge still hears its peers, but no console.
    StrandEdge(usize),
    /// Each edge's port takes only this many packets a second from consoles.
    ThrottleEdges(u32),
    /// An edge applies the log this much late.
    LagEdge(usize, Duration),
    /// Each read of an edge's disk takes this long.
    SlowDisk(usize, Duration),
    /// An edge's reading of the fleet's clock is this far behind.
    SkewClock(usize, Duration),
    /// This share of the channels' packets comes again, this much later.
    LateCopies(f64, Duration),
    /// An edge sends wrong bytes in about one row of this many, with true tags. No check but promise
    /// 1's is made of its packets. No correct edge does this.
    WrongRows(usize, u64),
    /// One block in this many is unreadable at an edge, and so is one precoded row in as many.
    RotBlocks(usize, u32),
    /// These edges can't reach the others, and unless it is one way, can't be reached either.
    Partition {
        /// The edges on one side.
        side: Vec<usize>,
        /// Whether they still hear the others.
        one_way: bool,
    },
    /// The map gives the backbone this many times its rate.
    WrongMap(f64),
    /// This share of the heartbeats between edges is lost.
    LoseHeartbeats(f64),
}

impl Trouble {
    /// The link that it changes, and how.
    pub(crate) fn of_link(&self) -> Option<(usize, Change)> {
        match *self {
            Self::Backbone(change) => Some((0, change)),
            Self::Link(link, change) => Some((link, change)),
            _ => None,
        }
    }
}

/// Which datagrams a home drops.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Firewall {
    /// All of them.
    All,
    /// All but probes and their answers.
    Quic,
    /// Those that begin a connection.
    Handshakes,
    /// Those of over 1,000 bytes.
    Large,
    /// Those of channels.
    Channels,
    /// Those that the console sends.
    Outgoing,
}

/// What an edge finds when it restarts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Disk {
    /// All that it had.
    Kept,
    /// Nothing, so it must fetch the object again.
    Empty,
    /// The log as it stood at the start.
    Old,
}

/// A bug planted around the state machines, for one check to catch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Sabotage {
    /// A bit flips between a console's proof and its application.
    WrongByte,
    /// Edges seal a second, different packet under a number.
    ReuseNonce,
    /// Edges make rows from rotten precoded data, and don't notice.
    UncheckedRot,
    /// A bit flips in a row that a console has passed as authentic.
    WrongRow,
    /// Edges ignore what consoles send.
    IgnoreConsoles,
    /// Revocations never reach the edges' copies of the log.
    ForgetRevocations,
    /// Consoles leave their channels, and their edges never hear of it.
    ForgetLeaves,
    /// Edges take every token to last for ever.
    IgnoreExpiry,
    /// Edges run with no limits.
    IgnoreLimits,
    /// Edges never get the object, so they refuse for ever.
    NeverFill,
    /// Edges go on counting a connection that has ended.
    ForgetDisconnects,
}

impl Fault {
    pub(crate) fn draw(rng: &mut SmallRng, scenario: &Scenario) -> Self {
        let console = rng.random_range(0..scenario.customers.len());
        let edge = rng.random_range(0..scenario.edges);
        let some = (0..scenario.edges).filter(|e| *e == edge || rng.random_bool(0.3)).collect();
        let all = (0..scenario.edges).collect();
        let disk = pick(rng, &[Disk::Kept, Disk::Kept, Disk::Empty, Disk::Old]);
        let loss = Change::Loss {
            loss: pick(rng, &[0.02, 0.05, 0.2]),
            burst: Some(pick(rng, &[1.0, 3.0])),
        };
        let halved = Change::Rate { factor: 0.5 };
        let changes =
            [loss, loss, halved, Change::Cut, Change::BlockMulticast, Change::BlockUnicast];
        let trouble = match rng.random_range(0..26) {
            0..4 => Trouble::Line(console, pick(rng, &changes)),
            4..7 => Trouble::Backbone(pick(rng, &changes)),
            7 => Trouble::ExpireGroups(console),
            8 => Trouble::PauseDownload(console),
            9 => Trouble::CapDownload(console, rng.random_range(100_000..2_000_000)),
            10 => Trouble::FreezeConsole(console),
            11 => Trouble::KillConsole(console),
            12 | 13 => Trouble::Revoke(
                rng.random_range(0..scenario.customers.len() + scenario.hostile.len()),
            ),
            14 | 15 => Trouble::KillEdges(some, disk),
            16 => Trouble::KillEdges(all, Disk::Kept),
            17 => Trouble::FreezeEdges(if rng.random_bool(0.8) { some } else { all }),
            18 => Trouble::DrainEdge(edge),
            19 => Trouble::StrainEdge(edge),
            20 => Trouble::StrandEdge(edge),
            21 => Trouble::LagEdge(edge, Duration::from_millis(rng.random_range(500..12_000))),
            22 => Trouble::RotBlocks(edge, pick(rng, &[1, 3, 20])),
            23 | 24 => Trouble::Partition { side: some, one_way: rng.random() },
            _ => Trouble::LoseHeartbeats(pick(rng, &[0.1, 0.5])),
        };
        Self::at_random(rng, trouble)
    }

    /// One of the troubles that [`Self::draw`] leaves out.
    pub(crate) fn draw_other(rng: &mut SmallRng, scenario: &Scenario) -> Self {
        let console = rng.random_range(0..scenario.customers.len());
        let millis = |rng: &mut _, choices: &[u64]| Duration::from_millis(pick(rng, choices));
        let from = rng.random_range(0..scenario.length);
        let trouble = match rng.random_range(0..10) {
            0..3 => Trouble::Want(console, from..from + pick(rng, &[1, 100_000, 1 << 40])),
            3 => Trouble::WithholdToken(console),
            4 => Trouble::DamageToken(console),
            5 | 6 => Trouble::SkewClock(
                rng.random_range(0..scenario.edges),
                millis(rng, &[60, 400, 3000]),
            ),
            7 | 8 => {
                Trouble::LateCopies(pick(rng, &[0.01, 0.2]), millis(rng, &[20, 200, 2000, 12_000]))
            }
            _ => Trouble::WrongMap(pick(rng, &[0.3, 3.0])),
        };
        Self::at_random(rng, trouble)
    }

    /// Troubles of waiting and of finding a way to an edge. Lines lose no more than they always do.
    pub(crate) fn draw_waits(rng: &mut SmallRng, scenario: &Scenario) -> Vec<Self> {
        let console = rng.random_range(0..scenario.customers.len());
        let some = (0..scenario.edges).filter(|_| rng.random_bool(0.4)).collect();
        let from = rng.random_range(0..scenario.length);
        let trouble = match rng.random_range(0..12) {
            0..3 => Trouble::BlockUdp(console, pick(rng, &[Firewall::All, Firewall::Quic])),
            3 | 4 => Trouble::ChangeAddress(console),
            5 | 6 => Trouble::KillEdges(some, Disk::Kept),
            7 => Trouble::FreezeEdges(some),
            8 => Trouble::Line(console, Change::Cut),
            9 => Trouble::LoseTitles,
            _ => Trouble::WaitForTurn(console),
        };
        let fault = Self::at_random(rng, trouble);
        let want = Self { trouble: Trouble::Want(console, from..from + 300_000), ..fault };
        let waits = matches!(fault.trouble, Trouble::WaitForTurn(_));
        [fault].into_iter().chain(waits.then_some(want)).collect()
    }

    pub(crate) fn slow_disk(rng: &mut SmallRng, scenario: &Scenario) -> Self {
        let latency = Duration::from_millis(pick(rng, &[30, 300, 60_000]));
        let edge = rng.random_range(0..scenario.edges);
        Self::at_random(rng, Trouble::SlowDisk(edge, latency))
    }

    fn at_random(rng: &mut SmallRng, trouble: Trouble) -> Self {
        let longest = Duration::from_secs(pick(rng, &[1, 5, 15, 40]));
        let lasts = Duration::from_millis(20) + longest.mul_f64(rng.random());
        Self { at: BUSY.mul_f64(rng.random()), lasts, trouble }
    }
}
