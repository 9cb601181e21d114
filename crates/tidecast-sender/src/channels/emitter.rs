//! Seals one strand's packets as they fall due.
//!
//! It has no position to hand over: the time alone says what each layer sends next. A packet that
//! can't go nearly on time is skipped, since any later one is worth as much to a console.

use std::ops::Range;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use super::channel_map::ChannelMap;
use super::fitness::Missed;
use super::output::ChannelOutput;
use super::read_ahead::ReadAhead;
use crate::base::blocks::Blocks;
use tidecast_wire::catalogue::{Catalogue, EPOCH_LENGTH, Epoch};
use tidecast_wire::descriptor::Descriptor;
use tidecast_wire::ids::{ChannelIndex, LayerIndex};
use tidecast_wire::packet::{Sealer, SkipNotice};
use tidecast_wire::schedule::Schedule;
use tidecast_wire::time::FleetTime;

/// A layer that is further behind than this skips to the present. Less is made up, and fills under
/// half of a usual line's buffer.
pub(super) const OVERDUE: Duration = Duration::from_millis(20);

pub(super) struct Emitter {
    channel_map: Arc<ChannelMap>,
    channel: ChannelIndex,
    /// The epoch that is being sent.
    keyed: Option<(Epoch, Sealer)>,
    /// The layers that are being sent.
    layers: Vec<Layer>,
    /// The packets that they send in an epoch.
    packets: u64,
    /// Whether the transmitter had to give the strand up for a while, as the whole edge was paused.
    is_resuming: bool,
}

struct Layer {
    index: LayerIndex,
    schedule: Schedule,
    next: u64,
    read_ahead: ReadAhead,
    /// Whether its last burst ended for want of a row.
    starved: bool,
    /// Whether it has skipped packets, and has yet to say so.
    has_skipped: bool,
}

/// What one run of a transmitter works with.
pub(super) struct Turn<'a> {
    pub now: FleetTime,
    /// The most of a layer that may leave at once.
    pub longest_burst: Duration,
    pub catalogue: &'a Catalogue,
    pub blocks: &'a mut dyn Blocks,
    pub output: &'a mut dyn ChannelOutput,
    /// The sending time that this strand has given up in this run.
    pub missed: Missed,
}

impl Emitter {
    pub fn new(channel_map: Arc<ChannelMap>, channel: ChannelIndex, is_resuming: bool) -> Self {
        Self { channel_map, channel, keyed: None, layers: Vec::new(), packets: 0, is_resuming }
    }

    /// Starts or stops layers so that `wanted` are sent, and follows the epochs. Returns the layers
    /// that may have something to send. The first that is wanted never changes.
    pub fn prepare(&mut self, wanted: Range<LayerIndex>, turn: &mut Turn<'_>) -> Range<LayerIndex> {
        self.follow_epochs(turn);
        let Some((epoch, _)) = &self.keyed else { return 0..0 };
        let descriptor = self.channel_map.descriptor(self.channel);
        self.layers.truncate(wanted.len());
        for index in wanted.clone().skip(self.layers.len()) {
            let schedule = descriptor.schedule(index);
            self.layers.push(Layer {
                index,
                schedule,
                next: schedule.first_due(epoch.sequence, turn.now - epoch.start),
                read_ahead: ReadAhead::new(self.channel_map.title.copy(), schedule),
                starved: false,
                has_skipped: self.is_resuming,
            });
        }
        self.is_resuming = false;
        self.packets = self.layers.iter().map(|layer| layer.schedule.packets()).sum();
        wanted
    }

    /// Seals a layer's packets that are due into `buffer`, up to the longest burst, and returns how
    /// many there are.
    pub fn seal_burst(
        &mut self,
        index: LayerIndex,
        turn: &mut Turn<'_>,
        buffer: &mut [u8],
    ) -> usize {
        let (packet_time, packet_len) =
            (self.packet_time(), self.descriptor().layout().packet_len());
        let Some((epoch, sealer)) = &mut self.keyed else { return 0 };
        let is_next =
            |it: &&Layer| it.index == index + 1 && it.due(epoch).is_some_and(|at| at <= turn.now);
        self.layers.iter().find(is_next).inspect(|it| it.read_ahead.prefetch(it.next));
        let Some(layer) = self.layers.iter_mut().find(|layer| layer.index == index) else {
            return 0;
        };
        let elapsed = turn.now - epoch.start;
        if layer.due(epoch).is_some_and(|due| turn.now - due > OVERDUE) {
            layer.skip_to(epoch.sequence, elapsed, packet_time, &mut turn.missed);
        }
        let Some(first_due) = layer.due(epoch) else { return 0 };
        let last_due = turn.now.min(first_due + turn.longest_burst) + Duration::from_nanos(1);
        let end = layer.schedule.first_due(epoch.sequence, last_due - epoch.start);
        let mut sealed = 0;
        layer.starved = false;
        while layer.next < end {
            let Some(packet) = buffer.get_mut(sealed * packet_len..(sealed + 1) * packet_len)
            else {
                break;
            };
            if layer.next + 1 < end {
                layer.read_ahead.prefetch(layer.next + 1);
            }
            match layer.read_ahead.row(layer.next, turn.blocks) {
                Poll::Ready(Some(row)) => {
                    sealer.seal(index, layer.next, row, packet);
                    sealed += 1;
                }
                Poll::Ready(None) => {
                    turn.missed.starved += packet_time;
                    layer.has_skipped = true;
                }
                Poll::Pending => {
                    layer.starved = true;
                    break;
                }
            }
            layer.next += 1;
        }
        sealed
    }

    /// What must go before a layer's next burst, if packets have been skipped since its last.
    pub fn take_notice(&mut self, index: LayerIndex, burst: &[u8]) -> Option<SkipNotice> {
        let layer = self.layers.iter_mut().find(|it| it.index == index && it.has_skipped)?;
        layer.has_skipped = false;
        SkipNotice::in_place_of(burst)
    }

    /// Starts the reads that later bursts need.
    pub fn read_ahead(&mut self, turn: &mut Turn<'_>) {
        for layer in &mut self.layers {
            layer.read_ahead.top_up(layer.next, 2 * turn.longest_burst, turn.blocks);
        }
    }

    /// When it next has something to do. A layer that waits for a row looks again at `retry`.
    pub fn due(&self, retry: FleetTime) -> Option<FleetTime> {
        let (epoch, _) = self.keyed.as_ref()?;
        let of_layer = |layer: &Layer| match layer.starved {
            true => Some(retry),
            false => layer.due(epoch),
        };
        Some(self.layers.iter().filter_map(of_layer).min().unwrap_or(epoch.end))
    }

    /// The share of the strand's sending time that one packet stands for.
    pub fn packet_time(&self) -> Duration {
        EPOCH_LENGTH / self.packets.max(1) as u32
    }

    fn descriptor(&self) -> &Descriptor {
        self.channel_map.descriptor(self.channel)
    }

    /// Switches to the present epoch, once the last one has no packet left that may still go.
    fn follow_epochs(&mut self, turn: &mut Turn<'_>) {
        let present = turn.catalogue.epoch_at(turn.now);
        if let Some((epoch, _)) = &self.keyed {
            let is_finishing = (epoch.end..=epoch.end + OVERDUE).contains(&turn.now)
                && self.layers.iter().any(|layer| layer.due(epoch).is_some());
            if present == Some(epoch) || is_finishing {
                return;
            }
        }
        let (descriptor, packet_time) =
            (self.channel_map.descriptor(self.channel), self.packet_time());
        let last = self.keyed.take();
        let Some(epoch) = present else { return self.layers.clear() };
        match last {
            Some((last, _)) if (last.end, last.sequence + 1) == (epoch.start, epoch.sequence) => {
                for layer in &mut self.layers {
                    layer.skip_to(epoch.sequence, Duration::ZERO, packet_time, &mut turn.missed);
                }
            }
            _ => self.layers.clear(),
        }
        turn.output.key_in_use(descriptor, epoch);
        self.keyed = Some((epoch.clone(), Sealer::new(descriptor, epoch)));
    }
}

impl Layer {
    /// When its next packet is due, unless it has sent all of the epoch's.
    fn due(&self, epoch: &Epoch) -> Option<FleetTime> {
        let is_in_epoch = self.schedule.numbers(epoch.sequence).contains(&self.next);
        is_in_epoch.then(|| epoch.start + self.schedule.due(self.next))
    }

    /// Gives up the packets that were due before `elapsed` into an epoch.
    fn skip_to(
        &mut self,
        sequence: u64,
        elapsed: Duration,
        packet_time: Duration,
        missed: &mut Missed,
    ) {
        let next = self.schedule.first_due(sequence, elapsed);
        let cause = if self.starved { &mut missed.starved } else { &mut missed.stalled };
        *cause += packet_time * (next - self.next) as u32;
        self.has_skipped |= next > self.next;
        self.next = next;
    }
}
