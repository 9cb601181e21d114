//! Sends the packets of some of an edge's channels. Each transmitter may have a thread of its own.

use std::mem;
use std::net::{IpAddr, SocketAddr};
use std::sync::{Arc, Mutex, Weak};
use std::time::Duration;

use super::carousel::{CATCH_UP, Carousel, Turn};
use super::fitness::Missed;
use super::peers::SILENCE;
use crate::shared::lock;
use crate::stats::Stats;
use crate::{Blocks, Moment};
use tidecast_wire::catalogue::Epoch;
use tidecast_wire::catalogue::groups::companion_group;
use tidecast_wire::keys::ChannelKey;
use tidecast_wire::time::Time;

/// How soon a transmitter notices a new channel.
const IDLE: Duration = Duration::from_millis(10);
/// The usual lateness is a mean over about this many runs, each counted up to [`IDLE`], so that
/// one stall hardly moves it.
const LATENESS_RUNS: u32 = 128;
/// A transmitter of slow channels waits until its fastest has this many packets to send, but no
/// longer than this. Waking costs far more than a packet does.
const SLOW_BURST: (u32, Duration) = (2, Duration::from_millis(4));
/// A send costs as much as five packets. So a transmitter of many channels allows each this long
/// between its runs, up to this long in all.
const CROWDED_BURST: (Duration, Duration) = (Duration::from_micros(25), Duration::from_millis(2));
/// The most that is sealed for one channel before it is handed over.
const BATCH_BYTES: usize = 192_000;

/// What a [`Transmitter`] sends through.
pub trait ChannelOutput {
    /// Sends channel packets of `packet_len` bytes each to a group.
    fn send(&mut self, group: SocketAddr, packets: &[u8], packet_len: usize) -> Result<(), Unsent>;
    /// Called before the first packet is sealed with a key.
    fn key_in_use(&mut self, key: ChannelKey);
}

/// Packets that the system would not send.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Unsent {
    /// How many.
    pub packets: usize,
    /// Why, in words for the operator.
    pub cause: String,
}

/// Sends the channels that its [`ChannelSender`](super::ChannelSender) gives it.
///
/// Neither outlasts a hang of the other. A transmitter stops when its channel sender has not run
/// for as long as a standby waits, and an edge gives up its channels when a transmitter has not.
pub struct Transmitter {
    /// One for each address family. Every packet is sent from each, to that family's group.
    sources: Vec<IpAddr>,
    stats: Arc<Stats>,
    assignment: Arc<Mutex<Assignment>>,
    /// When it last asked to be run.
    wake_time: Option<Time>,
    /// How late it usually is. Its bursts must cover that, or its channels would lose their rates.
    lateness: Duration,
    /// The time between its runs, while no channel is behind.
    pause: Duration,
    buffer: Vec<u8>,
}

/// The channel sender's hold on its transmitters.
#[derive(Default)]
pub(super) struct Transmitters(Vec<Arc<Mutex<Assignment>>>);

/// What a channel sender and one transmitter tell each other.
#[derive(Default)]
struct Assignment {
    /// Each channel and its rate. A channel stops when its election drops the carousel.
    carousels: Vec<(Weak<Mutex<Carousel>>, u64)>,
    permitted_until: Time,
    last_run: Option<Time>,
    /// The mean over its channels, since the channel sender last looked.
    missed: Missed,
}

impl Transmitter {
    /// The time between a fast channel's bursts.
    pub const BURST: Duration = Duration::from_millis(1);

    /// Sends one burst of each channel that is due, and returns when the next is due. That is in
    /// the past while a channel is behind its schedule.
    pub fn run(
        &mut self,
        moment: Moment<'_>,
        blocks: &mut dyn Blocks,
        output: &mut dyn ChannelOutput,
    ) -> Time {
        let now = moment.now;
        let late = now - self.wake_time.unwrap_or(now);
        self.lateness = (self.lateness * (LATENESS_RUNS - 1) + late.min(IDLE)) / LATENESS_RUNS;
        let carousels: Vec<_> = {
            let assignment = lock(&self.assignment);
            let permitted =
                assignment.carousels.iter().filter(|_| now < assignment.permitted_until);
            permitted.filter_map(|(carousel, _)| carousel.upgrade()).collect()
        };
        let interval = carousels.iter().map(|carousel| lock(carousel).interval).min();
        self.pause = pause(carousels.len(), interval.unwrap_or_default());
        let (mut due, mut missed) = (now + IDLE, Missed::default());
        match moment.lease().filter(|_| !carousels.is_empty()) {
            Some((_, epoch)) => {
                for carousel in &carousels {
                    let (next, its) = self.send_burst(carousel, (now, epoch), blocks, output);
                    due = due.min(next);
                    missed.add_part(its, carousels.len() as u32);
                }
            }
            // An edge with nothing to send still shows whether it would be on time.
            None => missed.stalled = late.saturating_sub(CATCH_UP),
        }
        if due > now {
            due = due.max(now + self.pause);
        }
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

    fn send_burst(
        &mut self,
        carousel: &Mutex<Carousel>,
        (now, epoch): (Time, &Epoch),
        blocks: &mut dyn Blocks,
        output: &mut dyn ChannelOutput,
    ) -> (Time, Missed) {
        // A quarter more than the time between runs, so that a channel that is behind gains.
        let longest_burst = self.pause.max(self.pause - Self::BURST / 2 + self.lateness) * 5 / 4;
        let turn = &mut Turn { now, longest_burst, epoch, blocks, output };
        // A send may block, and the channel sender must still be able to hand the channel over.
        let mut locked = lock(carousel);
        let mut burst = locked.seal_burst(turn, &mut self.buffer);
        let due = locked.due(now);
        let groups =
            [0, 1].map(|stack| self.sources.get(stack).map(|source| locked.group(*source)));
        let groups = groups.into_iter().flatten();
        let (interval, packet_len) = (locked.interval, locked.packet_len());
        let protections = locked.protections();
        drop(locked);
        for group in groups.clone() {
            let mut sent = burst.packets;
            if let Err(unsent) = self.send(group, sent, packet_len, turn.output) {
                sent -= unsent.packets;
                burst.missed.refused = burst.missed.refused.max(interval * unsent.packets as u32);
                burst.missed.error = Some(unsent.cause);
            }
            self.stats.channel_repair_bytes.add((burst.repair.min(sent) * packet_len) as u64);
        }
        for protection in protections {
            let packets = lock(carousel).seal_companion(protection, turn, &mut self.buffer);
            for group in groups.clone().map(|group| companion_group(group, protection)) {
                // Failures are counted, and the channel's own decide whether the edge is fit to send.
                let _ = self.send(group, packets, packet_len, turn.output);
            }
        }
        (due, burst.missed)
    }

    /// Sends the first `packets` of the buffer.
    fn send(
        &self,
        group: SocketAddr,
        packets: usize,
        packet_len: usize,
        output: &mut dyn ChannelOutput,
    ) -> Result<(), Unsent> {
        if packets == 0 {
            return Ok(());
        }
        let outcome = output.send(group, &self.buffer[..packets * packet_len], packet_len);
        let outcome =
            outcome.map_err(|unsent| Unsent { packets: unsent.packets.min(packets), ..unsent });
        let failed = outcome.as_ref().err().map_or(0, |unsent| unsent.packets);
        self.stats.channel_send_failures.add(failed as u64);
        self.stats.multicast_bytes.add(((packets - failed) * packet_len) as u64);
        outcome
    }
}

/// The time between a transmitter's runs, if its fastest channel has a packet every `interval`.
fn pause(channels: usize, interval: Duration) -> Duration {
    let least = (CROWDED_BURST.0 * channels as u32).clamp(Transmitter::BURST, CROWDED_BURST.1);
    (interval * SLOW_BURST.0).clamp(least, SLOW_BURST.1)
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
            pause: Transmitter::BURST,
            buffer: vec![0; BATCH_BYTES],
        }
    }

    /// Lets each transmitter go on for a while, and returns what each has missed.
    pub fn renew(&self, now: Time) -> Vec<Missed> {
        let renew = |assignment: &Arc<Mutex<Assignment>>| {
            let mut assignment = lock(assignment);
            assignment.permitted_until = now + SILENCE;
            assignment.carousels.retain(|(carousel, _)| carousel.strong_count() > 0);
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

    /// Gives a channel to the transmitter that has the least to send.
    pub fn start(&self, carousel: Carousel) -> Arc<Mutex<Carousel>> {
        let (rate_bps, carousel) = (carousel.rate_bps(), Arc::new(Mutex::new(carousel)));
        let load = |assignment: &&Arc<Mutex<Assignment>>| {
            lock(assignment).carousels.iter().map(|(_, rate_bps)| rate_bps).sum::<u64>()
        };
        let least = self.0.iter().min_by_key(load).expect("a channel sender has a transmitter");
        lock(least).carousels.push((Arc::downgrade(&carousel), rate_bps));
        carousel
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_transmitter_of_many_channels_sends_fast_ones_in_longer_bursts() {
        let micros = |channels| pause(channels, Duration::from_micros(30)).as_micros();
        assert_eq!([1, 40, 60, 80, 256].map(micros), [1000, 1000, 1500, 2000, 2000]);
    }
}
