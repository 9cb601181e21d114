//! The edge's state machines, driven by hand.

mod channel_sender;
mod fleet;
mod handover;
mod links;
mod pacing;
mod session_table;
mod test_shard;
mod tokens;

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use tidecast_sender::stats::Stats;
use tidecast_sender::{
    Blocks, ChannelOutput, ChannelSender, Limits, Moment, Read, SharedState, Transmitter, Unsent,
};
use tidecast_wire::catalogue::{Catalogue, EPOCH_LENGTH, Epoch, Provider, Stripe, Title};
use tidecast_wire::ids::{BlockIndex, ChannelId, ChannelIndex, EdgeId};
use tidecast_wire::keys::ChannelKey;
use tidecast_wire::layout::Layout;
use tidecast_wire::packet::ReadyBlock;
use tidecast_wire::packet::{Opener, channel_id_of};
use tidecast_wire::proof::{ProvenBlock, lone_block_hash, prove_all};
use tidecast_wire::secret::Secret;
use tidecast_wire::time::{FleetTime, Time};

const TICK: Duration = Duration::from_millis(10);
const LINE_BPS: u64 = 2_000_000;

/// One edge of a fleet that has one title, and keys for three minutes.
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
    /// Edge 0, where the title has one channel.
    fn new(edges: u16, limits: Limits) -> Self {
        Self::numbered(0, edges, 1, limits)
    }

    fn numbered(me: u16, edges: u16, channels: ChannelIndex, limits: Limits) -> Self {
        let object = vec![7; 64 << 14];
        let layout = Layout::new(lone_block_hash(&object), object.len() as u64, 14).unwrap();
        let stripe = Stripe { first_block: 0, blocks: 64, rate_bps: LINE_BPS / 2, tier: 0 };
        let title = Title::new(layout, vec![stripe; channels.into()], Secret::new([1; 32]));
        let epoch = |index: u8| {
            let (start, secret) =
                (FleetTime(EPOCH_LENGTH * index.into()), Secret::new([index; 32]));
            Epoch { sequence: u64::from(index) + 1, start, end: start + EPOCH_LENGTH, secret }
        };
        let line_bps = LINE_BPS * u64::from(channels);
        let provider = Provider {
            slowest_line_bps: LINE_BPS,
            fastest_line_bps: line_bps,
            backbone_bps: line_bps,
            narrowest_link_bps: line_bps,
        };
        let stats = Arc::<Stats>::default();
        let shared = SharedState::new(stats.clone(), limits, provider);
        let (channel_sender, transmitter) =
            ChannelSender::new(EdgeId(me), &[address(me).ip()], shared.clone());
        Self {
            now: Time::default(),
            catalogue: Catalogue {
                edges: (0..edges).map(|edge| (EdgeId(edge), address(edge))).collect(),
                titles: [("patch".parse().unwrap(), title.into())].into(),
                epochs: (0..18).map(epoch).collect(),
                ..Catalogue::default()
            },
            channel_sender,
            transmitter,
            heartbeats: Vec::new(),
            stats,
            shared,
            store: Store(
                prove_all(&layout, &object).unwrap().into_iter().map(Arc::new).collect(),
                None,
            ),
            output: Recorder { last_sent: vec![None; channels.into()], ..Recorder::default() },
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

fn address(edge: u16) -> SocketAddr {
    SocketAddr::from(([192, 0, 2, edge as u8], 4433))
}

fn moment(now: Time, catalogue: &Catalogue) -> Moment<'_> {
    Moment { now, fleet_now: Some(FleetTime(now.0)), catalogue }
}

fn room_for(consoles: u64) -> Limits {
    Limits { members: consoles, connections: consoles }
}

/// The blocks, and the reads that wait while the disk hangs.
struct Store(Vec<Arc<ProvenBlock>>, Option<Vec<Waiting>>);

/// Finishes a read, and returns its block if it was still wanted.
type Waiting = Box<dyn FnOnce() -> Option<BlockIndex>>;

impl Store {
    fn hang(&mut self) {
        self.1 = Some(Vec::new());
    }

    /// Finishes the reads that are still wanted, and returns their blocks.
    fn recover(&mut self) -> Vec<BlockIndex> {
        self.1.take().unwrap().into_iter().filter_map(|finish| finish()).collect()
    }

    fn read<T: 'static>(
        &mut self,
        block: BlockIndex,
        take: impl FnOnce(&Arc<ProvenBlock>) -> T,
    ) -> Read<T> {
        let result = self.0.get(block as usize).map(take);
        let Some(waiting) = &mut self.1 else { return Read::ready(result) };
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
    fn holds(&mut self, _: &Layout) -> bool {
        !self.0.is_empty()
    }

    fn read_block(&mut self, _: &Layout, block: BlockIndex, parity: u8) -> Read<ReadyBlock> {
        self.read(block, |block| ReadyBlock::new(block.clone(), parity))
    }

    fn read_symbols(&mut self, _: &Layout, block: BlockIndex, symbols: &[u8]) -> Read<Vec<u8>> {
        self.read(block, |block| block.copy_of(symbols))
    }
}

/// Keeps the numbers of the first channel's packets, and when each channel last sent any.
#[derive(Default)]
struct Recorder {
    now: Time,
    refuses: bool,
    openers: BTreeMap<ChannelId, Opener>,
    numbers: Vec<u64>,
    /// Each companion packet's group within the channel's four, its number, and how many of
    /// `numbers` came before it.
    companions: Vec<(u8, u64, usize)>,
    last_sent: Vec<Option<Time>>,
}

impl ChannelOutput for Recorder {
    fn send(&mut self, group: SocketAddr, packets: &[u8], packet_len: usize) -> Result<(), Unsent> {
        if self.refuses {
            return Err(Unsent { packets: packets.len() / packet_len, cause: "no route".into() });
        }
        let std::net::IpAddr::V4(group) = group.ip() else { unreachable!() };
        let channel = usize::from(group.octets()[3] / 8);
        let opener = &self.openers[&channel_id_of(packets).unwrap()];
        let number = |packet: &[u8]| opener.open(&mut packet.to_vec()).unwrap().number;
        if let companion @ 1.. = group.octets()[3] % 8 {
            let record = |packet| (companion, number(packet), self.numbers.len());
            self.companions.extend(packets.chunks(packet_len).map(record));
            return Ok(());
        }
        self.last_sent[channel] = Some(self.now);
        self.numbers.extend(packets.chunks(packet_len).filter(|_| channel == 0).map(number));
        Ok(())
    }

    fn key_in_use(&mut self, key: ChannelKey) {
        self.openers.insert(key.channel, Opener::with_key(&key));
    }
}
