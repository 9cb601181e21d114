//! The edge's state machines, driven by hand.

mod channel_sender;
mod session_table;

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tidecast_sender::stats::Stats;
use tidecast_sender::{Air, Blocks, ChannelSender, Completion, Limits, Moment, Read, SharedState};
use tidecast_wire::catalogue::{Catalogue, EPOCH_LENGTH, Epoch, Provider, Stripe, Title};
use tidecast_wire::descriptor::reference_digest;
use tidecast_wire::ids::{BlockIndex, EdgeId};
use tidecast_wire::keys::ChannelKey;
use tidecast_wire::layout::Layout;
use tidecast_wire::packet::Opener;
use tidecast_wire::proof::{ProvenBlock, lone_block_hash, prove_all};
use tidecast_wire::secret::Secret;
use tidecast_wire::time::{FleetTime, Time};

const TICK: Duration = Duration::from_millis(10);
const LINE_BPS: u64 = 2_000_000;

/// Edge 0 of a fleet that has one title, on one channel, and keys for half a minute.
struct Edge {
    now: Time,
    catalogue: Catalogue,
    shared: Arc<SharedState>,
    channel_sender: ChannelSender,
    store: Store,
    air: Recorder,
}

impl Edge {
    fn new(edges: u16, limits: Limits) -> Self {
        let object = vec![7; 64 << 14];
        let layout = Layout::new(lone_block_hash(&object), object.len() as u64, 14).unwrap();
        let title = Title {
            number: 0,
            layout,
            stripes: vec![Stripe { first_block: 0, blocks: 64, rate_bps: LINE_BPS / 2, tier: 0 }],
            incarnation: Secret::new([1; 32]),
            reference: reference_digest(&layout),
            senders: (0..edges).map(EdgeId).collect(),
            release_at: None,
            withdrawn: false,
        };
        let epoch = |index: u8| {
            let (start, secret) =
                (FleetTime(EPOCH_LENGTH * index.into()), Secret::new([index; 32]));
            Epoch { sequence: u64::from(index) + 1, start, end: start + EPOCH_LENGTH, secret }
        };
        let address = |edge: u16| SocketAddr::from(([192, 0, 2, edge as u8], 4433));
        let provider = Provider {
            slowest_line_bps: LINE_BPS,
            fastest_line_bps: LINE_BPS,
            backbone_bps: LINE_BPS,
            narrowest_link_bps: LINE_BPS,
        };
        let shared = SharedState::new(Arc::<Stats>::default(), limits, provider);
        Self {
            now: Time::default(),
            catalogue: Catalogue {
                edges: (0..edges).map(|edge| (EdgeId(edge), address(edge))).collect(),
                titles: [("patch".parse().unwrap(), title.into())].into(),
                epochs: (0..3).map(epoch).collect(),
                revoked: Arc::default(),
            },
            channel_sender: ChannelSender::new(EdgeId(0), address(0).ip(), shared.clone()),
            shared,
            store: Store(
                prove_all(&layout, &object).unwrap().into_iter().map(Arc::new).collect(),
                None,
            ),
            air: Recorder::default(),
        }
    }

    fn tick(&mut self) {
        self.now += TICK;
        self.channel_sender.run(moment(self.now, &self.catalogue), &mut self.store, &mut self.air);
    }
}

fn moment(now: Time, catalogue: &Catalogue) -> Moment<'_> {
    Moment { now, fleet_now: Some(FleetTime(now.0)), catalogue }
}

fn room_for(consoles: u64) -> Limits {
    Limits { members: consoles, connections: consoles }
}

/// The blocks, and the reads of whole ones that wait while the disk hangs.
struct Store(Vec<Arc<ProvenBlock>>, Option<Vec<Waiting>>);

type Waiting = (BlockIndex, Completion<Arc<ProvenBlock>>);

impl Store {
    fn hang(&mut self) {
        self.1 = Some(Vec::new());
    }

    /// Finishes the reads that are still wanted, and returns their blocks.
    fn recover(&mut self) -> Vec<BlockIndex> {
        let mut read = Vec::new();
        for (block, completion) in self.1.take().unwrap() {
            completion.complete_with(|| {
                read.push(block);
                Some(self.0[block as usize].clone())
            });
        }
        read
    }
}

impl Blocks for Store {
    fn holds(&mut self, _: &Layout) -> bool {
        !self.0.is_empty()
    }

    fn read_block(&mut self, _: &Layout, block: BlockIndex) -> Read<Arc<ProvenBlock>> {
        let Some(waiting) = &mut self.1 else {
            return Read::ready(self.0.get(block as usize).cloned());
        };
        let (read, completion) = Read::pending();
        waiting.push((block, completion));
        read
    }

    fn read_symbols(&mut self, _: &Layout, block: BlockIndex, symbols: &[u8]) -> Read<Vec<u8>> {
        Read::ready(self.0.get(block as usize).map(|block| block.copy_of(symbols)))
    }
}

/// Keeps the numbers of the packets sent.
#[derive(Default)]
struct Recorder {
    opener: Option<Opener>,
    numbers: Vec<u64>,
}

impl Air for Recorder {
    fn send(&mut self, _: SocketAddr, packets: &[u8], packet_len: usize) {
        let number = |packet: &[u8]| {
            self.opener.as_ref().unwrap().open(&mut packet.to_vec()).unwrap().number
        };
        self.numbers.extend(packets.chunks(packet_len).map(number));
    }

    fn broadcast(&mut self, _: Vec<u8>) {}

    fn key_in_use(&mut self, key: ChannelKey) {
        self.opener = Some(Opener::with_key(&key));
    }
}
