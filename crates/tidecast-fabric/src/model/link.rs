//! One shared link, or one host's shard of it.

use super::loss::Stream;
use super::lower_effort::LowerEffort;
use super::neighbourhood::{Neighbourhood, TcpDownload};
use super::pipe::Pipe;
use super::{Calendar, MILLISECOND, Moment, Nanos, SECOND, nanos};
use crate::change::{Changes, Conditions};
use crate::{Change, ChangeId, Link, LinkCounters};

/// How often shards tell each other their demand.
pub(crate) const SHARE_INTERVAL: Nanos = 100 * MILLISECOND;
/// The part of a full link that is split evenly, so that an idle shard can start.
const EVEN_PART: f64 = 0.02;

#[derive(Debug)]
pub(super) struct SharedLink {
    pub settings: Link,
    changes: Changes,
    /// Downstream, then upstream.
    ways: [Way; 2],
    lower_effort: Option<Box<LowerEffort>>,
    neighbourhood: Option<Box<Neighbourhood>>,
    counters: LinkCounters,
}

#[derive(Debug)]
struct Way {
    pipe: Pipe,
    offered_bytes: u64,
    /// This shard's part of the link's rate.
    share: f64,
    /// Whether the link has room that other shards hold for now. This shard's queue then waits for its share to grow.
    room_elsewhere: bool,
}

impl SharedLink {
    /// Its neighbours are dealt to the shards. Any `downloads` run beside them.
    pub fn new(
        (seed, link, settings): (u64, usize, &Link),
        (shard, shards): (usize, usize),
        downloads: &[TcpDownload],
    ) -> Self {
        let ways =
            [Stream::LinkDown { link, shard }, Stream::LinkUp { link, shard }].map(|stream| Way {
                pipe: Pipe::new(nanos(settings.delay), stream.generator(seed)).sharded(shards),
                offered_bytes: 0,
                share: 1.0 / shards as f64,
                room_elsewhere: shards > 1,
            });
        let neighbourhood = (!settings.neighbours.is_empty()).then(|| {
            let random = Stream::Neighbours { link, shard }.generator(seed);
            let is_here = |neighbour| neighbour % shards == shard;
            Box::new(Neighbourhood::new(&settings.neighbours, is_here, downloads, random))
        });
        let lower_effort = settings.lower_effort.then(Box::default);
        let (settings, (changes, counters)) = (settings.clone(), Default::default());
        let mut link = Self { settings, changes, ways, lower_effort, neighbourhood, counters };
        link.refresh();
        link
    }

    /// Returns when the packet reaches the lower end, if it does.
    #[inline]
    pub fn down(
        &mut self,
        moment: Moment,
        bytes: u64,
        multicast: bool,
        calendar: Calendar,
    ) -> Option<Moment> {
        self.run_neighbours(moment.at);
        self.counters.packets += 1;
        let pipe = self.ways[0].offer(bytes, multicast);
        let sent = match self.lower_effort.as_mut().filter(|_| multicast) {
            Some(class) => pipe.send_through(bytes, multicast, |ordinary| {
                Some(Moment { at: class.offer(moment.at, bytes, ordinary)?, ..moment })
            }),
            None => pipe.send(moment, bytes, multicast),
        }?;
        let series =
            if multicast { &mut self.counters.multicast } else { &mut self.counters.unicast };
        series.add(calendar.second(sent.left), bytes);
        sent.arrives
    }

    /// Returns when the packet reaches the top, if it does.
    pub fn up(&mut self, moment: Moment, bytes: u64, calendar: Calendar) -> Option<Moment> {
        let sent = self.ways[1].offer(bytes, false).send(moment, bytes, false)?;
        self.counters.upstream.add(calendar.second(sent.left), bytes);
        self.counters.upstream_packets.add(calendar.second(sent.left), 1);
        sent.arrives
    }

    #[inline]
    pub fn run_neighbours(&mut self, now: Nanos) {
        let (Some(neighbourhood), [way, _]) = (&mut self.neighbourhood, &mut self.ways) else {
            return;
        };
        way.offered_bytes += way.pipe.uncounted(|pipe| neighbourhood.run(now, pipe));
    }

    pub fn apply(&mut self, id: ChangeId, change: Change) {
        self.changes.add(id, change);
        self.refresh();
    }

    pub fn undo(&mut self, id: ChangeId) {
        if self.changes.remove(id) {
            self.refresh();
        }
    }

    /// The bits a second that were offered each way since the last call, `elapsed` ago.
    pub fn take_demand(&mut self, elapsed: Nanos) -> [u64; 2] {
        self.ways.each_mut().map(|way| {
            (std::mem::take(&mut way.offered_bytes) as f64 * 8.0 * SECOND as f64 / elapsed as f64)
                as u64
        })
    }

    /// Takes this shard's part each way, given its own demand and that of all `shards`.
    pub fn share_out(&mut self, own: [u64; 2], total: [f64; 2], shards: f64) {
        let rate = self.settings.rate_bps as f64 * self.conditions().rate_factor;
        for ((way, own), total) in self.ways.iter_mut().zip(own).zip(total) {
            // Each gets its demand and an even part of the rest; on a full link, all lose the same proportion.
            let spare = (rate - total).max(rate * EVEN_PART).max(1.0);
            way.share = (own as f64 + spare / shards) / (total + spare);
            way.room_elsewhere = total < rate;
        }
        self.refresh();
    }

    pub fn bytes_down(&self) -> u64 {
        self.counters.multicast.total() + self.counters.unicast.total()
    }

    pub fn neighbour_bytes(&self) -> u64 {
        self.neighbourhood.as_ref().map_or(0, |it| it.received().0)
    }

    pub fn counters(&self) -> LinkCounters {
        let (neighbour_bytes, neighbour_time) =
            self.neighbourhood.as_ref().map(|it| it.received()).unwrap_or_default();
        LinkCounters {
            queue_drops: self.ways.iter().map(|way| way.pipe.queue_drops).sum(),
            lost: self.ways.iter().map(|way| way.pipe.lost).sum(),
            neighbour_bytes,
            neighbour_time,
            ..self.counters.clone()
        }
    }

    fn conditions(&self) -> Conditions {
        self.changes.applied_to(Conditions::normal(self.settings.loss, 1.0))
    }

    fn refresh(&mut self) {
        let conditions = self.conditions();
        for way in &mut self.ways {
            let buffer = nanos(self.settings.buffer)
                + if way.room_elsewhere { 2 * SHARE_INTERVAL } else { 0 };
            way.pipe.set(&conditions, self.settings.rate_bps as f64 * way.share, buffer);
        }
    }
}

impl Way {
    /// Counts a packet as demand, and gives the pipe to send it down.
    fn offer(&mut self, bytes: u64, multicast: bool) -> &mut Pipe {
        if self.pipe.passes(multicast) {
            self.offered_bytes += bytes;
        }
        &mut self.pipe
    }
}
