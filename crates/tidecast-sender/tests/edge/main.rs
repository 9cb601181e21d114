//! The edge's state machines, driven by hand.

mod channel_sender;
mod counting;
mod crowding;
mod dealing;
mod fleet;
mod floods;
mod handover;
mod holder;
mod key_passes;
mod key_slots;
mod large_maps;
mod links;
mod lost_tail;
mod out_of_cpu;
mod outages;
mod pacing;
mod reach;
mod recorder;
mod relays;
mod releases;
mod session_table;
mod test_shard;
mod tokens;

use std::net::SocketAddr;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use tidecast_sender::stats::Stats;
use tidecast_sender::{Blocks, ChannelSender, Limits, Moment, Read, SharedState, Transmitter};
use tidecast_wire::catalogue::{Catalogue, EPOCH_LENGTH, Epoch, Plan, Provider, Title};
use tidecast_wire::code::{CodedRow, Generation, HashList, Precoded, RowId};
use tidecast_wire::ids::{BlockIndex, EdgeId, Name};
use tidecast_wire::layout::Layout;
use tidecast_wire::proof::{ProvenBlock, lone_block_hash, prove_all};
use tidecast_wire::secret::Secret;
use tidecast_wire::studio::CopyId;
use tidecast_wire::time::{FleetTime, Time};

use crate::recorder::Recorder;

const TICK: Duration = Duration::from_millis(10);
const LINE_BPS: u64 = 2_000_000;
/// Packets in an epoch, which make about half a line together.
const LAYERS: [u32; 3] = [130, 260, 520];

/// One edge of a fleet that has some titles of one object, and keys for three minutes.
struct Edge {
    now: Time,
    catalogue: Catalogue,
    shared: Arc<SharedState>,
    stats: Arc<Stats>,
    channel_sender: ChannelSender,
    transmitter: Transmitter,
    heartbeats: Vec<Vec<u8>>,
    store: Store,
    output: Recorder,
}

impl Edge {
    /// Edge 0, where the title has one channel of [`LAYERS`].
    fn new(edges: u16, limits: Limits) -> Self {
        Self::numbered(0, edges, 1, limits)
    }

    fn numbered(me: u16, edges: u16, titles: usize, limits: Limits) -> Self {
        let object = vec![7; 64 << 14];
        let layout = Layout::new(lone_block_hash(&object), object.len() as u64, 14).unwrap();
        let plan = Plan {
            layers: LAYERS.into(),
            channels: std::iter::once(0..1).collect(),
            dwell_ms: None,
            short_dwell: None,
        };
        let title = Title::new(layout, plan, Secret::new([1; 32]));
        let title = |number: usize| {
            let incarnation = Secret::new([number as u8 + 1; 32]);
            let title = Title { number: (number as u32).into(), incarnation, ..title.clone() };
            (title_name(number), title.into())
        };
        let epoch = |index: u8| {
            let (start, secret) =
                (FleetTime(EPOCH_LENGTH * index.into()), Secret::new([index; 32]));
            Epoch { sequence: u64::from(index) + 1, start, end: start + EPOCH_LENGTH, secret }
        };
        let stats = Arc::<Stats>::default();
        let shared = SharedState::new(stats.clone(), limits, provider(titles));
        // Every edge draws the same key, as if the others had told it.
        shared.pass_keys.start(EdgeId(me), [7; 32], Vec::new());
        let (channel_sender, transmitter) =
            ChannelSender::new(EdgeId(me), &[address(me).ip()], shared.clone());
        Self {
            now: Time::default(),
            catalogue: Catalogue {
                edges: (0..edges).map(|edge| (EdgeId(edge), address(edge))).collect(),
                titles: (0..titles).map(title).collect(),
                epochs: (0..18).map(epoch).collect(),
                ..Catalogue::default()
            },
            channel_sender,
            transmitter,
            heartbeats: Vec::new(),
            stats,
            shared,
            store: Store::of(&layout, &object),
            output: Recorder::default(),
        }
    }

    fn tick(&mut self) {
        self.now += TICK;
        let moment = moment(self.now, &self.catalogue);
        self.channel_sender.run(moment, &mut self.store, &mut |beat| self.heartbeats.push(beat));
        self.output.now = self.now;
        while self.transmitter.run(moment, &mut self.store, &mut self.output) <= self.now {}
    }
}

fn provider(titles: usize) -> Provider {
    let line_bps = LINE_BPS * titles as u64;
    Provider {
        slowest_line_bps: LINE_BPS,
        fastest_line_bps: line_bps,
        backbone_bps: line_bps,
        narrowest_link_bps: line_bps,
    }
}

/// The first title comes first by name too.
fn title_name(number: usize) -> Name {
    format!("patch{}", "+".repeat(number)).parse().unwrap()
}

fn address(edge: u16) -> SocketAddr {
    SocketAddr::from(([192, 0, 2, edge as u8], 4433))
}

fn moment(now: Time, catalogue: &Catalogue) -> Moment<'_> {
    Moment { now, fleet_now: Some(FleetTime(now.0)), catalogue }
}

fn room_for(consoles: u64) -> Limits {
    Limits { members: consoles, connections: consoles }
}

struct Store {
    blocks: Vec<Arc<ProvenBlock>>,
    hashes: Arc<HashList>,
    precoded: Precoded,
    is_precoded: bool,
    /// How many of the next rows are bad.
    rotten_rows: usize,
    /// The reads that wait while the disk hangs.
    waiting: Option<Vec<Waiting>>,
    /// How much of each block is in memory.
    cached_bytes: usize,
    /// What it was last asked to keep in memory.
    warm: Vec<CopyId>,
    /// The copies that rows and blocks have been read from.
    read_from: Vec<CopyId>,
}

/// Finishes a read, and returns its block if it was still wanted.
type Waiting = Box<dyn FnOnce() -> Option<BlockIndex>>;

impl Store {
    fn of(layout: &Layout, object: &[u8]) -> Self {
        Self {
            blocks: prove_all(layout, object).unwrap().into_iter().map(Arc::new).collect(),
            hashes: HashList::of(layout, object).unwrap().into(),
            precoded: Precoded::of(layout, object),
            is_precoded: true,
            rotten_rows: 0,
            waiting: None,
            cached_bytes: 0,
            warm: Vec::new(),
            read_from: Vec::new(),
        }
    }

    fn note_read(&mut self, copy: &CopyId) {
        if !self.read_from.contains(copy) {
            self.read_from.push(*copy);
        }
    }

    fn hang(&mut self) {
        self.waiting = Some(Vec::new());
    }

    /// Finishes the reads that are still wanted, and returns their blocks.
    fn recover(&mut self) -> Vec<BlockIndex> {
        self.waiting.take().unwrap().into_iter().filter_map(|finish| finish()).collect()
    }

    fn read<T: 'static>(
        &mut self,
        block: BlockIndex,
        take: impl FnOnce(&Arc<ProvenBlock>) -> T,
    ) -> Read<T> {
        let result = self.blocks.get(block as usize).map(take);
        let Some(waiting) = &mut self.waiting else { return Read::ready(result) };
        let (read, completion) = Read::pending();
        waiting.push(Box::new(move || {
            let mut wanted = None;
            completion.complete_with(|| {
                wanted = Some(block);
                result
            });
            wanted
        }));
        read
    }
}

impl Blocks for Store {
    fn holds(&mut self, _: &CopyId) -> bool {
        !self.blocks.is_empty()
    }

    fn can_send(&mut self, copy: &CopyId) -> bool {
        self.holds(copy) && self.is_precoded
    }

    fn read_row(&mut self, copy: &CopyId, generation: Generation, id: RowId) -> Read<CodedRow> {
        self.note_read(copy);
        if copy.layout.length() > self.hashes.layout().length() {
            return Read::ready(Some(dealing::row_of_zeros(&copy.layout, generation, id)));
        }
        if copy.layout.object() != self.hashes.layout().object() {
            return Read::ready(None);
        }
        if self.rotten_rows > 0 {
            self.rotten_rows -= 1;
            return Read::ready(None);
        }
        let row = self.precoded.row(generation, id);
        self.read(0, |_| row)
    }

    fn keep_warm(&mut self, copies: Vec<CopyId>) {
        self.warm = copies;
    }

    fn read_hashes(&mut self, _: &CopyId) -> Read<Arc<HashList>> {
        Read::ready(Some(self.hashes.clone()))
    }

    fn read_block(&mut self, copy: &CopyId, block: BlockIndex) -> Read<Arc<ProvenBlock>> {
        self.note_read(copy);
        self.read(block, Arc::clone)
    }

    fn cached_piece(
        &mut self,
        _: &CopyId,
        block: BlockIndex,
        piece: Range<usize>,
    ) -> Option<&[u8]> {
        (piece.end <= self.cached_bytes).then(|| &self.blocks[block as usize].bytes()[piece])
    }
}
