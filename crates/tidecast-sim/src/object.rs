//! The published objects and their titles.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock};

use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use tidecast_sender::plan;
use tidecast_wire::catalogue::{Plan, Provider, SWEEP_BPS, ShortDwell, Title};
use tidecast_wire::code::{
    CodedRow, Coding, Generation, HashList, Precoded, Precoder, ROW_BYTES, Row, RowCheck, RowId,
};
use tidecast_wire::ids::{BlockIndex, Name};
use tidecast_wire::layout::Layout;
use tidecast_wire::proof::{self, NO_SIBLING, Node, ProvenBlock, lone_block_hash, prove_all};
use tidecast_wire::secret::Secret;

use crate::world::START;
use crate::{Mode, Scenario};

static ZERO_ROW: Row = [0; ROW_BYTES];

pub(crate) struct Object {
    pub hashes: Arc<HashList>,
    pub precoder: Precoder,
    content: Content,
    layout: Layout,
    /// By generation, and then by place.
    checks_of_zeros: Vec<OnceLock<Vec<RowCheck>>>,
}

enum Content {
    Random {
        bytes: Vec<u8>,
        blocks: Vec<Arc<ProvenBlock>>,
        precoded: Precoded,
    },
    /// An object of any length that takes no memory but for the levels of its hash tree.
    Zeros(Vec<Vec<Node>>),
}

impl Object {
    /// The object of each title.
    pub fn all(scenario: &Scenario) -> Vec<Arc<Self>> {
        (0..scenario.titles()).map(|title| Self::of(scenario, scenario.length_of(title))).collect()
    }

    /// Making one takes longer than most runs, so seeds that have the same object share it.
    fn of(scenario: &Scenario, length: u64) -> Arc<Self> {
        type Slot = Arc<OnceLock<Arc<Object>>>;
        static MADE: Mutex<BTreeMap<(u64, u8, bool), Slot>> = Mutex::new(BTreeMap::new());
        let block_log2 = plan::block_log2(length, &scenario.planned_for());
        let key = (length, block_log2, scenario.is_checked());
        let slot =
            MADE.lock().expect("no one panics while holding it").entry(key).or_default().clone();
        slot.get_or_init(|| Arc::new(Self::make(length, block_log2, scenario.mode))).clone()
    }

    /// The title as this scenario's fleet publishes it.
    pub fn title(&self, scenario: &Scenario, nth: usize) -> Arc<Title> {
        let mut rng = scenario.generator("incarnation");
        let secret = std::iter::repeat_with(|| rng.random()).nth(nth).expect("it is endless");
        let title = Title::new(self.layout, plan_for(&self.layout, scenario), Secret::new(secret));
        let release = scenario.release.filter(|release| !release.is_unannounced);
        let release_at = release.map(|release| START.0.as_secs() + release.at);
        Arc::new(Title { number: (nth as u32).into(), release_at, ..title })
    }

    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// Its bytes, if they are kept in memory.
    pub fn bytes(&self) -> Option<&[u8]> {
        match &self.content {
            Content::Random { bytes, .. } => Some(bytes),
            Content::Zeros(_) => None,
        }
    }

    /// A block, if it is one that is kept in memory.
    pub fn stored(&self, index: BlockIndex) -> Option<&ProvenBlock> {
        match &self.content {
            Content::Random { blocks, .. } => Some(&blocks[index as usize]),
            Content::Zeros(_) => None,
        }
    }

    pub fn block(&self, index: BlockIndex) -> Arc<ProvenBlock> {
        match &self.content {
            Content::Random { blocks, .. } => blocks[index as usize].clone(),
            Content::Zeros(levels) => {
                let mut bytes = vec![0; self.layout.proven_len(index)];
                let proof = bytes[self.layout.block_len(index)..].as_chunks_mut().0;
                for (height, (node, level)) in proof.iter_mut().zip(levels).enumerate() {
                    *node = *level.get((index as usize >> height) ^ 1).unwrap_or(&NO_SIBLING);
                }
                let block = ProvenBlock::prove(&self.layout, index, bytes).map_err(|(why, _)| why);
                block.expect("the tree is of these bytes").into()
            }
        }
    }

    pub fn row(&self, generation: Generation, id: RowId) -> CodedRow {
        match &self.content {
            Content::Random { precoded, .. } => precoded.row(generation, id),
            Content::Zeros(_) => self.row_of_zeros(generation, id),
        }
    }

    /// The row that an edge would make if its precoded rows were zeros, and their checks agreed.
    pub fn row_of_zeros(&self, generation: Generation, id: RowId) -> CodedRow {
        let checks = self.checks_of_zeros[generation as usize].get_or_init(|| {
            let places = 0..self.precoder.equations(generation).precoded_rows() as u16;
            places
                .map(|at| RowCheck::of((&self.layout).into(), generation, at, &ZERO_ROW))
                .collect()
        });
        let row = self.precoder.sum(generation, id).make(|at| (&ZERO_ROW, checks[usize::from(at)]));
        row.expect("the checks are of these rows")
    }

    fn make(length: u64, block_log2: u8, mode: Mode) -> Self {
        let layout = |id| {
            Layout::new(id, length, block_log2).expect("the block size suits it").in_long_runs()
        };
        let (layout, hashes, content) = match mode {
            Mode::Checked => {
                let mut bytes = vec![0; length as usize];
                SmallRng::seed_from_u64(length).fill_bytes(&mut bytes);
                let layout = layout(lone_block_hash(&bytes));
                let blocks = prove_all(&layout, &bytes).expect("the layout is of these bytes");
                let blocks = blocks.into_iter().map(Arc::new).collect();
                let (hashes, precoded) =
                    (HashList::of(&layout, &bytes), Precoded::of(&layout, &bytes));
                (layout, hashes, Content::Random { bytes, blocks, precoded })
            }
            Mode::Measured { .. } => {
                let levels = tree_of_zeros(length, 1 << block_log2);
                let top = levels.last().expect("it has leaves");
                let layout = layout(proof::root_hash(&top[0], &top[1]));
                let spans = levels[Coding::new(&layout).span_height() as usize].clone();
                (layout, HashList::prove(&layout, spans), Content::Zeros(levels))
            }
        };
        let hashes = hashes.expect("the layout is of these bytes").into();
        let checks_of_zeros = vec![OnceLock::new(); Coding::new(&layout).generations() as usize];
        Self { hashes, precoder: Precoder::new(&layout), content, layout, checks_of_zeros }
    }
}

/// The scenario's layers, with the parts and sweeps that the title would have before it was scaled down.
pub(crate) fn plan_for(layout: &Layout, scenario: &Scenario) -> Plan {
    let (provider, unscaled) =
        (scenario.planned_for(), |value: u64| (value as f64 * scenario.scale) as u64);
    let real_provider = Provider {
        slowest_line_bps: unscaled(provider.slowest_line_bps),
        fastest_line_bps: unscaled(provider.fastest_line_bps),
        backbone_bps: unscaled(provider.backbone_bps),
        narrowest_link_bps: unscaled(provider.narrowest_link_bps),
    };
    let real_length = unscaled(layout.length());
    let real =
        Layout::new(layout.object(), real_length, plan::block_log2(real_length, &real_provider));
    let real = real.expect("its real length is legal").in_long_runs();
    let real = plan::derive(&real, &real_provider, scenario.channels);
    let mut plan = plan::derive(layout, &provider, scenario.channels);
    let Some(whole) = plan.channels.first().cloned() else { return plan };
    let longer = |it: ShortDwell| ShortDwell { millis: unscaled(it.millis.into()) as u16, ..it };
    plan.short_dwell = real.short_dwell.map(longer).filter(|_| layout.has_long_runs());
    let scaled = |generation: Generation| generation * whole.end / real.channels[0].end;
    let parts = real.parts().map(|index| &real.channels[usize::from(index)]);
    let parts = parts.map(|part| scaled(part.start)..scaled(part.end));
    plan.channels.splice(1.., parts.filter(|part| !part.is_empty() && *part != whole));
    let paces = SWEEP_BPS.map(|bps| (bps as f64 / scenario.scale) as u64);
    plan.add_sweeps(layout, paces.into_iter().take(real.sweeps().len()));
    plan
}

/// The levels of the hash tree of more than one span of zeros, from the blocks up.
fn tree_of_zeros(length: u64, block_size: usize) -> Vec<Vec<Node>> {
    let zeros = vec![0; block_size];
    let offsets: Vec<_> = (0..length).step_by(block_size).collect();
    let leaf = |offset: &u64| {
        proof::block_hash(*offset, &zeros[..block_size.min((length - offset) as usize)])
    };
    let threads = std::thread::available_parallelism().map_or(1, usize::from);
    let mut levels = vec![crate::in_parallel(&offsets, threads, leaf)];
    while let Some(top) = levels.last().filter(|top| top.len() > 2) {
        levels.push(proof::level_above(top));
    }
    levels
}

pub(crate) fn title_name(nth: usize) -> Name {
    let name = if nth == 0 { "patch".into() } else { format!("patch{nth}") };
    name.parse().expect("it is a valid name")
}
