//! One simulated machine, and the host that its node sees.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use rand::RngCore;
use rand::rngs::SmallRng;
use tidecast_fleet::feed::Kept;
use tidecast_fleet::node::{Answer, ArchiveRequest, CopyWrite, Host, Input, Message, Node, Rule};
use tidecast_fleet::{Error, Format};
use tidecast_wire::catalogue::Epoch;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

use crate::feed_process::FeedProcess;
use crate::store::MemoryStore;

/// A real edge looks at its other clocks this often.
pub const NOTICE_JUMP: Duration = Duration::from_millis(100);

/// For how long a machine may go on as before when it wakes, and no clock shows the pause.
pub const WAKING: Duration = Duration::from_secs(2);
/// For how long a copy of the fleet may serve without an entry that the archive has.
pub const CLONE_GRACE: Duration = Duration::from_secs(3);

/// A machine that runs one edge. A clone of it is an image of its disk and memory.
#[derive(Clone)]
pub struct Machine {
    /// Its edge.
    pub edge: EdgeId,
    /// The newest format that the build which it would start can read.
    pub reads: Format,
    /// What its disk has synced.
    pub disk: Disk,
    /// How long a write to that takes.
    pub disk_delay: Duration,
    /// Whether such a write fails part of the way through.
    pub disk_fails: bool,
    /// How many of the first machines its config names, if that is out of date.
    pub configured: Option<usize>,
    /// The store that its config names.
    pub store: Arc<MemoryStore>,
    /// Whether that answers it.
    pub reaches_archive: bool,
    /// Whether that takes its writes.
    pub writes_archive: bool,
    /// What it adds to each message that it sends or gets.
    pub distance: Duration,
    /// Whether its messages are lost if they hold much.
    pub loses_large_messages: bool,
    /// Machines reach only those of their own fleet. Clones are in another than their originals.
    pub(crate) fleet: usize,
    pub(crate) process: Option<Process>,
    /// Until when the operator keeps it off, to go on without it.
    pub(crate) off_until: Time,
    /// How far its boot clock is behind the true time.
    pub(crate) lag: Duration,
    pub(crate) paused_at: Option<Time>,
    /// Whether its boot clock may miss that pause.
    pub(crate) may_lose_time: bool,
    /// When it last woke with a clock that had stood still.
    pub(crate) woke_at: Option<Time>,
    /// Until when it may go on as if it had not. Nothing that it has seen by then need show it.
    pub(crate) unaware_until: Time,
    /// When it was last rolled back with its memory, if no clock showed that.
    pub(crate) replays_from: Option<Time>,
}

#[derive(Clone)]
pub(crate) struct Process {
    pub node: Node,
    /// Tells its disk's and its archive's answers from those to earlier processes.
    pub number: u64,
    pub write: Option<CopyWrite>,
    pub awaits_archive: bool,
    /// Its part in the feed, once that has started.
    pub feed: Option<Box<FeedProcess>>,
}

/// The files of an edge's copy of the history, and its feed.
#[derive(Clone, Default)]
pub struct Disk {
    /// The entries.
    pub history: Vec<u8>,
    /// The last checkpoint.
    pub checkpoint: Bytes,
    /// The feed of addresses.
    pub feed: Kept,
    pub(crate) notes: Bytes,
    pub(crate) synced: Option<u64>,
}

impl Disk {
    /// Makes the first steps of a write: the notes, the cut, each byte, and then the length.
    pub(crate) fn write(&mut self, write: &CopyWrite, steps: usize) {
        if let Some(notes) = write.notes.as_ref().filter(|_| steps > 0) {
            self.notes = notes.clone();
        }
        if steps > 1 {
            self.history.resize(write.offset as usize, 0);
            self.history.extend(write.entries.iter().take(steps - 2));
            let is_whole = steps - 2 > write.entries.len();
            self.synced = Some(if is_whole { self.history.len() as u64 } else { write.offset });
        }
    }
}

impl Machine {
    pub(crate) fn new(edge: EdgeId, store: Arc<MemoryStore>) -> Self {
        Self {
            edge,
            reads: Format::NEWEST,
            disk: Disk::default(),
            disk_delay: Duration::from_millis(3),
            disk_fails: false,
            configured: None,
            store,
            reaches_archive: true,
            writes_archive: true,
            distance: Duration::ZERO,
            loses_large_messages: false,
            fleet: 0,
            process: None,
            off_until: Time::default(),
            lag: Duration::ZERO,
            paused_at: None,
            may_lose_time: false,
            woke_at: None,
            replays_from: None,
            unaware_until: Time::default(),
        }
    }

    /// Its node, unless it is stopped or paused.
    pub fn running(&self) -> Option<&Node> {
        self.process.as_ref().filter(|_| self.paused_at.is_none()).map(|process| &process.node)
    }

    /// Its boot clock at a true time.
    pub fn clock(&self, now: Time) -> Time {
        now - self.lag
    }

    /// Whether it would admit a console.
    pub fn is_current(&self, now: Time) -> bool {
        self.running().is_some_and(|node| node.timing().is_current(self.clock(now)))
    }

    /// The epoch under whose keys it would send.
    pub fn lease(&self, now: Time) -> Option<&Epoch> {
        let node = self.running()?;
        node.catalogue().epoch_at(node.timing().fleet_time(self.clock(now))?)
    }
}

/// Collects what a node does in one turn.
pub(crate) struct Turn<'a> {
    pub now: Time,
    /// An image has no connection on which to answer the calls before this.
    pub first_call: u64,
    pub time_of_day: Option<Duration>,
    pub rng: &'a mut SmallRng,
    pub broken: Option<Rule>,
    pub answers: &'a mut std::collections::BTreeMap<u64, Result<Answer, Error>>,
    pub messages: Vec<(EdgeId, Message)>,
    pub write: Option<CopyWrite>,
    pub request: Option<ArchiveRequest>,
}

impl Process {
    pub fn handle(&mut self, input: Input, turn: &mut Turn<'_>) {
        self.awaits_archive &= !matches!(input, Input::Archive(_));
        self.node.handle(input, turn);
        assert!(turn.write.is_none() || self.write.is_none(), "two writes at once");
        assert!(turn.request.is_none() || !self.awaits_archive, "two requests at once");
        self.write = self.write.take().or_else(|| turn.write.clone());
        self.awaits_archive |= turn.request.is_some();
    }
}

impl Host for Turn<'_> {
    fn now(&self) -> Time {
        self.now
    }

    fn time_of_day(&self) -> Option<Duration> {
        self.time_of_day
    }

    fn random(&mut self) -> &mut dyn RngCore {
        self.rng
    }

    fn send(&mut self, to: EdgeId, message: Message) {
        self.messages.push((to, message));
    }

    fn write_copy(&mut self, write: CopyWrite) {
        self.write = Some(write);
    }

    fn ask_archive(&mut self, request: ArchiveRequest) {
        self.request = Some(request);
    }

    fn answer(&mut self, call: u64, answer: Result<Answer, Error>) {
        self.answers.extend((call >= self.first_call).then_some((call, answer)));
    }

    fn breaks(&self, rule: Rule) -> bool {
        self.broken == Some(rule)
    }
}
