//! Copies each flow's packets to the tunnels that want them.
//!
//! A send costs the kernel far more than a packet does. So a packet is wrapped once and kept for a
//! few ticks, and a tunnel gets the packets of all its flows in one [`Batch`], which only points at
//! them. A slow tunnel waits up to `TICKS_KEPT` ticks for its batch to grow, and a fast one is
//! served at every tick, which keeps its bursts short. `journal/repeater.md` has the measurements.

use std::collections::{BTreeMap, VecDeque};
use std::io::IoSlice;
use std::ops::Range;
use std::time::Duration;

use slab::Slab;

use crate::ip::Datagram;
use crate::message::Message;
use crate::skip_notice::SkipNotice;
use crate::token_bucket::TokenBucket;
use crate::tunnel::{Change, Flow, Tunnel};

/// A console takes a delay of 7 ms for a queue, so no packet may wait as long as that.
const TICKS_KEPT: usize = 4;
/// The bytes that one tick takes in, which at a tick a millisecond is 8 Gbit/s.
const TICK_BYTES: usize = 1 << 20;
/// The most packets and bytes that every kernel with segmentation offload takes in one send.
const BATCH: (usize, usize) = (64, 65_000);
/// A jumbo frame holds no more.
const LARGEST_PAYLOAD: usize = 9000;

/// The most that a [`Replicator`] sends, in bits a second, counting the tunnels' IP headers.
#[derive(Clone, Copy, Debug)]
pub struct Rates {
    /// To one tunnel.
    pub tunnel_bps: u64,
    /// To all of them.
    pub total_bps: u64,
}

/// Messages of one size for one tunnel.
pub struct Batch<'a> {
    /// Where they go.
    pub tunnel: Tunnel,
    /// Each part holds one or more whole messages.
    pub parts: &'a [IoSlice<'a>],
    /// The size of each.
    pub size: usize,
}

/// What the network above a [`Replicator`] is to be asked for.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Upstream {
    /// The flow has its first tunnel.
    Join(Flow),
    /// It has lost its last.
    Leave(Flow),
}

/// What has become of packets.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Traffic {
    /// Packets that were taken in.
    pub received: u64,
    /// Packets that were not, as they had waited too long to be read.
    pub overdue: u64,
    /// Copies that were sent.
    pub sent: u64,
    /// Their bytes, counting the tunnels' IP headers.
    pub sent_bytes: u64,
    /// Copies that were dropped to keep within the [`Rates`].
    pub over_rate: u64,
    /// Copies that the caller could not send.
    pub unsent: u64,
}

/// The data path of some of a relay's tunnels. Each thread can have its own.
///
/// Call [`Self::tick`] every [`Self::TICK`], after passing what has arrived to [`Self::receive`].
/// While it [is idle](Self::is_idle), a tick after each change and each arrival is enough.
pub struct Replicator {
    flows: Slab<Feed>,
    flow_keys: BTreeMap<Flow, usize>,
    tunnels: Slab<Subscriber>,
    tunnel_keys: BTreeMap<Tunnel, usize>,
    /// The messages of the last few ticks, and the tunnels to serve at the next few. Both are rings.
    messages: [Vec<u8>; TICKS_KEPT],
    due: [Vec<usize>; TICKS_KEPT],
    /// The place in them of the tick that comes next.
    slot: usize,
    limiter: Limiter,
    upstream: VecDeque<Upstream>,
}

#[derive(Default)]
struct Feed {
    subscribers: usize,
    /// Whether any of `runs` has a message. Half of all flows are from standbys, which send none.
    has_any: bool,
    /// What its tunnels are to be told before its next packet.
    notice: Option<SkipNotice>,
    /// For each tick, where this flow's messages are, in runs of one size.
    runs: [Vec<(Range<usize>, usize)>; TICKS_KEPT],
}

struct Subscriber {
    tunnel: Tunnel,
    flows: Vec<usize>,
    /// The ticks between its last turn and its next.
    wait: usize,
    bucket: TokenBucket,
}

struct Limiter {
    rates: Rates,
    bucket: TokenBucket,
    traffic: Traffic,
}

impl Replicator {
    /// The time between ticks.
    pub const TICK: Duration = Duration::from_millis(1);

    /// A packet that has waited this long is skipped, as its sender would have skipped it. All that
    /// gathers in a longer pause would overflow a line's queue.
    pub const OVERDUE: Duration = Duration::from_millis(20);

    /// A replicator with no tunnels.
    pub fn new(rates: Rates) -> Self {
        let (flows, flow_keys, tunnels, tunnel_keys, messages, due, upstream) = Default::default();
        let limiter =
            Limiter { rates, bucket: TokenBucket::default(), traffic: Traffic::default() };
        Self { flows, flow_keys, tunnels, tunnel_keys, messages, due, slot: 0, limiter, upstream }
    }

    /// Takes in the next of a tunnel's changes from the [`Relay`](crate::Relay).
    pub fn apply(&mut self, tunnel: Tunnel, change: Change) {
        let key = *self.tunnel_keys.entry(tunnel).or_insert_with(|| {
            // Tunnels take turns, so that each tick has as much to send.
            let ahead = self.tunnels.vacant_key() % TICKS_KEPT;
            let (flows, bucket) = Default::default();
            let key = self.tunnels.insert(Subscriber { tunnel, flows, wait: ahead + 1, bucket });
            self.due[(self.slot + ahead) % TICKS_KEPT].push(key);
            key
        });
        let held = &mut self.tunnels[key].flows;
        match change {
            Change::Subscribe(flow) => {
                let key = *self.flow_keys.entry(flow).or_insert_with(|| {
                    self.upstream.push_back(Upstream::Join(flow));
                    self.flows.insert(Feed::default())
                });
                self.flows[key].subscribers += 1;
                held.push(key);
            }
            Change::Unsubscribe(flow) => {
                let key = self.flow_keys[&flow];
                held.retain(|held| *held != key);
                self.flows[key].subscribers -= 1;
                if self.flows[key].subscribers == 0 {
                    self.flows.remove(key);
                    self.flow_keys.remove(&flow);
                    self.upstream.push_back(Upstream::Leave(flow));
                }
            }
        }
    }

    /// The next flow to join or to leave.
    pub fn poll_upstream(&mut self) -> Option<Upstream> {
        self.upstream.pop_front()
    }

    /// Whether to read more before the next tick. Heeding this bounds its memory.
    pub fn has_room(&self) -> bool {
        self.messages[self.slot].len() + 2 * BATCH.1 <= TICK_BYTES
    }

    /// Whether it holds no packet, and so needs no tick until one comes.
    pub fn is_idle(&self) -> bool {
        self.messages.iter().all(Vec::is_empty)
    }

    /// Takes in a multicast datagram that arrived `age` ago. It is ignored if no tunnel wants it,
    /// or no link could carry it.
    pub fn receive(&mut self, datagram: Datagram<'_>, age: Duration) {
        let flow = Flow { group: datagram.to.ip(), source: datagram.from.ip() };
        let key = self.flow_keys.get(&flow).filter(|_| datagram.payload.len() <= LARGEST_PAYLOAD);
        let Some(&key) = key else { return };
        // Once it skips, it skips to the present, and so leaves no queue on a full line.
        let is_skipping = self.flows[key].notice.is_some();
        if age > if is_skipping { Self::OVERDUE / 4 } else { Self::OVERDUE } {
            self.flows[key].notice = SkipNotice::in_place_of(datagram.payload);
            self.limiter.traffic.overdue += 1;
            return;
        }
        if let Some(notice) = self.flows[key].notice.take() {
            self.wrap(key, Datagram { payload: &notice.encode(), ..datagram });
        }
        self.wrap(key, datagram);
        self.limiter.traffic.received += 1;
    }

    fn wrap(&mut self, key: usize, datagram: Datagram<'_>) {
        let messages = &mut self.messages[self.slot];
        let start = messages.len();
        Message::Data(&[]).encode(messages);
        datagram.encode(messages);
        let (runs, end) = (&mut self.flows[key].runs[self.slot], messages.len());
        match runs.last_mut() {
            Some((run, size)) if run.end == start && *size == end - start => run.end = end,
            _ => runs.push((start..end, end - start)),
        }
        self.flows[key].has_any = true;
    }

    /// Serves the tunnels whose turn it is. `send` returns whether it sent the batch.
    pub fn tick(&mut self, now: Duration, mut send: impl FnMut(Batch<'_>) -> bool) {
        let Self { flows, tunnels, messages, due, slot, limiter, .. } = self;
        let (mut parts, mut feeds) = (Vec::with_capacity(BATCH.0), Vec::new());
        for key in std::mem::take(&mut due[*slot]) {
            let Subscriber { tunnel, flows: held, wait, bucket } = &mut tunnels[key];
            if held.is_empty() {
                self.tunnel_keys.remove(tunnel);
                tunnels.remove(key);
                continue;
            }
            feeds.clear();
            feeds.extend(held.iter().map(|flow| &flows[*flow]).filter(|feed| feed.has_any));
            if feeds.is_empty() {
                *wait = TICKS_KEPT;
                due[*slot].push(key);
                continue;
            }
            let slots = (0..*wait).rev().map(|age| (*slot + TICKS_KEPT - age) % TICKS_KEPT);
            let (messages, mut bytes) = (&*messages, 0);
            let runs = slots.flat_map(|slot| {
                let runs = feeds.iter().flat_map(move |feed| &feed.runs[slot]);
                runs.map(move |(run, size)| (&messages[slot][run.clone()], *size))
            });
            in_batches(runs, &mut parts, |parts, size, count| {
                bytes += size * count;
                limiter.pass(
                    now,
                    bucket,
                    (Batch { tunnel: *tunnel, parts, size }, count),
                    &mut send,
                );
            });
            // It waits for about two full batches, since the last of a turn is seldom full.
            *wait = (2 * BATCH.1 * *wait).div_ceil(bytes.max(1)).min(TICKS_KEPT);
            due[(*slot + *wait) % TICKS_KEPT].push(key);
        }
        *slot = (*slot + 1) % TICKS_KEPT;
        messages[*slot].clear();
        for (_, feed) in flows.iter_mut().filter(|(_, feed)| feed.has_any) {
            feed.runs[*slot].clear();
            feed.has_any = feed.runs.iter().any(|runs| !runs.is_empty());
        }
    }

    /// What has become of packets so far.
    pub fn traffic(&self) -> Traffic {
        self.limiter.traffic
    }
}

/// Cuts runs of messages into batches, and hands `each` their parts, size of message and count.
fn in_batches<'a>(
    runs: impl Iterator<Item = (&'a [u8], usize)>,
    parts: &mut Vec<IoSlice<'a>>,
    mut each: impl FnMut(&[IoSlice<'a>], usize, usize),
) {
    let (mut size, mut count, mut most) = (0, 0, 0);
    runs.for_each(|(mut run, its_size)| {
        while !run.is_empty() {
            if its_size != size || count == most {
                if count > 0 {
                    each(parts, size, count);
                }
                parts.clear();
                (size, count, most) = (its_size, 0, BATCH.0.min(BATCH.1 / its_size));
            }
            let (part, rest) = run.split_at(run.len().min((most - count) * size));
            parts.push(IoSlice::new(part));
            (run, count) = (rest, count + part.len() / size);
        }
    });
    if count > 0 {
        each(parts, size, count);
    }
}

impl Limiter {
    /// Sends a batch of `count` messages if both its tunnel's `bucket` and the total allow it.
    fn pass(
        &mut self,
        now: Duration,
        bucket: &mut TokenBucket,
        (batch, count): (Batch<'_>, usize),
        send: impl FnOnce(Batch<'_>) -> bool,
    ) {
        let bytes = count * (batch.size + if batch.tunnel.relay.is_ipv4() { 28 } else { 48 });
        let Rates { tunnel_bps, total_bps } = self.rates;
        if !bucket.has(now, tunnel_bps, bytes) || !self.bucket.has(now, total_bps, bytes) {
            self.traffic.over_rate += count as u64;
        } else if send(batch) {
            bucket.spend(bytes);
            self.bucket.spend(bytes);
            self.traffic.sent += count as u64;
            self.traffic.sent_bytes += bytes as u64;
        } else {
            self.traffic.unsent += count as u64;
        }
    }
}
