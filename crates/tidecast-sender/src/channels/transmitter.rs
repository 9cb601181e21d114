//! Sends the packets of some of an edge's channels. Each transmitter may have a thread of its own.

use std::mem;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use super::emitter::{Emitter, OVERDUE, Turn};
use super::fitness::Missed;
use super::output::{ChannelOutput, Unsent};
use super::peers::SILENCE;
use super::slewed_clock::SlewedClock;
use super::strand::Strand;
use crate::base::blocks::Blocks;
use crate::base::lock::lock;
use crate::base::moment::Moment;
use crate::stats::Stats;
use tidecast_wire::catalogue::groups::layer_group;
use tidecast_wire::time::{FleetTime, Time};

/// How soon a transmitter notices a new channel or layer.
const IDLE: Duration = Duration::from_millis(10);
/// The usual lateness is a mean over about this many runs, each counted up to [`IDLE`], so that
/// one stall hardly moves it.
const LATENESS_RUNS: u32 = 128;
/// The most that is sealed for one layer before it is handed over.
const BATCH_BYTES: usize = 192_000;

/// Sends the strands of channels that its [`ChannelSender`](super::ChannelSender) gives it.
///
/// Neither outlasts a hang of the other. A transmitter stops when its channel sender has not run
/// for as long as a standby waits, and an edge gives up its channels when a transmitter has not.
pub struct Transmitter {
    /// One for each address family. Every packet is sent from each, to that family's group.
    sources: Vec<IpAddr>,
    stats: Arc<Stats>,
    assignment: Arc<Mutex<Assignment>>,
    /// The strands that it is sending.
    emitters: Vec<(Weak<Strand>, Emitter)>,
    /// Those that it was sending when its permission ran out.
    interrupted: Vec<Weak<Strand>>,
    clock: SlewedClock,
    /// When it last asked to be run.
    wake_time: Option<Time>,
    /// How late it usually is. Its bursts must cover that, or its channels would lose their rates.
    lateness: Duration,
    buffer: Vec<u8>,
}

/// The channel sender's hold on its transmitters.
#[derive(Default)]
pub(super) struct Transmitters(Vec<Arc<Mutex<Assignment>>>);

/// What a channel sender and one transmitter tell each other.
#[derive(Default)]
struct Assignment {
    strands: Vec<Weak<Strand>>,
    permitted_until: Time,
    last_run: Option<Time>,
    /// The mean over its strands, since the channel sender last looked.
    missed: Missed,
}

impl Transmitter {
    /// The time between a fast channel's bursts.
    pub const BURST: Duration = Duration::from_millis(1);

    /// Sends one burst of each channel that is due, and returns when the next is due. That is
    /// `now` while a channel is behind its schedule.
    pub fn run(
        &mut self,
        moment: Moment<'_>,
        blocks: &mut dyn Blocks,
        output: &mut dyn ChannelOutput,
    ) -> Time {
        let now = moment.now;
        let late = now - self.wake_time.unwrap_or(now);
        self.lateness = (self.lateness * (LATENESS_RUNS - 1) + late.min(IDLE)) / LATENESS_RUNS;
        self.follow_assignment(now);
        let fleet_now = moment.fleet_now.map(|fleet_now| self.clock.read(now, fleet_now));
        let (mut due, mut missed) = (now + IDLE, Missed::default());
        let mut emitters = mem::take(&mut self.emitters);
        match fleet_now.filter(|_| !emitters.is_empty()) {
            Some(fleet_now) => {
                // A quarter more than the time between runs, so that a layer that is behind gains.
                let longest_burst = Self::BURST.max(Self::BURST / 2 + self.lateness) * 5 / 4;
                let (catalogue, strands) = (moment.catalogue, emitters.len() as u32);
                let turn = &mut Turn {
                    now: fleet_now,
                    longest_burst,
                    catalogue,
                    blocks,
                    output,
                    missed: Missed::default(),
                };
                for (strand, emitter) in &mut emitters {
                    let Some(strand) = strand.upgrade() else { continue };
                    self.send_bursts(&strand, emitter, turn);
                    missed.add_part(mem::take(&mut turn.missed), strands);
                    let local = |at: FleetTime| now + (at - fleet_now);
                    due = emitter.due(fleet_now + Self::BURST).map_or(due, local).min(due);
                }
                turn.output.flush();
                emitters.iter_mut().for_each(|(_, emitter)| emitter.read_ahead(turn));
            }
            // An edge with nothing to send still shows whether it would be on time.
            None if late > OVERDUE => missed.stalled = late,
            None => {}
        }
        self.emitters = emitters;
        self.wake_time = Some(Self::wake_time(now, due));
        let mut assignment = lock(&self.assignment);
        assignment.last_run = Some(now);
        assignment.missed.add_part(missed, 1);
        due
    }

    /// When to run again, after a run at `now` that returned `due`. A channel that is behind gets
    /// its bursts twice as often, and never in one lump.
    pub fn wake_time(now: Time, due: Time) -> Time {
        due.max(now + if due <= now { Self::BURST / 2 } else { Self::BURST })
    }

    /// Starts and stops emitters, so that there is one for each strand that it may send.
    fn follow_assignment(&mut self, now: Time) {
        let assignment = lock(&self.assignment);
        if now >= assignment.permitted_until {
            return self.interrupted.extend(self.emitters.drain(..).map(|(strand, _)| strand));
        }
        self.emitters.retain(|(strand, _)| strand.strong_count() > 0);
        // Both lists are in the order in which the strands started.
        let is_known =
            |order: &Weak<_>| self.emitters.last().is_some_and(|(last, _)| last.ptr_eq(order));
        let first_new = assignment.strands.iter().rposition(is_known).map_or(0, |at| at + 1);
        for strand in assignment.strands[first_new..].iter().filter_map(Weak::upgrade) {
            let is_resuming = self.interrupted.iter().any(|it| it.as_ptr() == Arc::as_ptr(&strand));
            let emitter = Emitter::new(strand.channel_map.clone(), strand.channel, is_resuming);
            self.emitters.push((Arc::downgrade(&strand), emitter));
        }
        self.interrupted.clear();
    }

    /// Sends one burst of each of a strand's layers.
    fn send_bursts(&mut self, strand: &Strand, emitter: &mut Emitter, turn: &mut Turn<'_>) {
        let Strand { channel_map, channel, .. } = strand;
        let packet_len = channel_map.title.layout.packet_len();
        for layer in emitter.prepare(strand.layers(), turn) {
            let packets = emitter.seal_burst(layer, turn, &mut self.buffer);
            if packets == 0 {
                continue;
            }
            let (notice, mut refused) = (emitter.take_notice(layer, &self.buffer), 0);
            for source in &self.sources {
                let group = layer_group(channel_map.group(*channel, *source), layer);
                notice.into_iter().for_each(|notice| turn.output.send_notice(group, notice));
                if let Err(unsent) = self.send(group, packets, packet_len, turn.output) {
                    refused = unsent.packets.max(refused);
                    turn.missed.error = Some(unsent.cause);
                }
            }
            turn.missed.refused += emitter.packet_time() * refused as u32;
        }
    }

    /// Sends the first `packets` of the buffer.
    fn send(
        &self,
        group: SocketAddr,
        packets: usize,
        packet_len: usize,
        output: &mut dyn ChannelOutput,
    ) -> Result<(), Unsent> {
        let outcome = output.send(group, &self.buffer[..packets * packet_len], packet_len);
        let outcome =
            outcome.map_err(|unsent| Unsent { packets: unsent.packets.min(packets), ..unsent });
        let failed = outcome.as_ref().err().map_or(0, |unsent| unsent.packets);
        self.stats.channel_send_failures.add(failed as u64);
        self.stats.multicast_bytes.add(((packets - failed) * packet_len) as u64);
        outcome
    }
}

impl Transmitters {
    pub fn add(&mut self, sources: Vec<IpAddr>, stats: Arc<Stats>) -> Transmitter {
        let assignment = Arc::<Mutex<Assignment>>::default();
        self.0.push(assignment.clone());
        Transmitter {
            sources,
            stats,
            assignment,
            wake_time: None,
            lateness: Duration::ZERO,
            emitters: Vec::new(),
            interrupted: Vec::new(),
            clock: SlewedClock::default(),
            buffer: vec![0; BATCH_BYTES],
        }
    }

    /// Lets each transmitter go on for a while, and returns what each has missed.
    pub fn renew(&self, now: Time) -> Vec<Missed> {
        let renew = |assignment: &Arc<Mutex<Assignment>>| {
            let mut assignment = lock(assignment);
            assignment.permitted_until = now + SILENCE;
            assignment.strands.retain(|strand| strand.strong_count() > 0);
            assignment.last_run.get_or_insert(now);
            mem::take(&mut assignment.missed)
        };
        self.0.iter().map(renew).collect()
    }

    pub fn is_any_hung(&self, now: Time) -> bool {
        self.0
            .iter()
            .any(|assignment| lock(assignment).last_run.is_some_and(|at| now - at > SILENCE))
    }

    /// Gives a strand to the transmitter that has the least to send.
    pub fn assign(&self, strand: &Arc<Strand>) {
        let load = |assignment: &&Arc<Mutex<Assignment>>| {
            let assignment = lock(assignment);
            let running = assignment.strands.iter().filter_map(Weak::upgrade);
            running.map(|strand| strand.rate_bps()).sum::<u64>()
        };
        let least = self.0.iter().min_by_key(load).expect("a channel sender has a transmitter");
        lock(least).strands.push(Arc::downgrade(strand));
    }
}
