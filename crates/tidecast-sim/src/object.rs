//! The published objects and their titles.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock};

use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use tidecast_sender::plan;
use tidecast_wire::catalogue::{Provider, Title};
use tidecast_wire::ids::{BlockIndex, Name};
use tidecast_wire::layout::Layout;
use tidecast_wire::proof::{self, NO_SIBLING, Node, ProvenBlock, lone_block_hash, prove_all};
use tidecast_wire::secret::Secret;

use crate::{Mode, Scenario};

pub(crate) struct Object {
    content: Content,
    title: Title,
}

enum Content {
    Random(Vec<Arc<ProvenBlock>>),
    /// An object of any length that takes no memory but for the levels of its hash tree.
    Zeros(Vec<Vec<Node>>),
}

impl Object {
    /// The object of each title. They differ in length by a byte, so that their hashes differ.
    pub fn all(scenario: &Scenario) -> Vec<Arc<Self>> {
        (0..scenario.titles() as u64).map(|nth| Self::of(scenario, scenario.length + nth)).collect()
    }

    /// Making one takes longer than most runs, so seeds that have the same object share it.
    fn of(scenario: &Scenario, length: u64) -> Arc<Self> {
        type Slot = Arc<OnceLock<Arc<Object>>>;
        static MADE: Mutex<BTreeMap<String, Slot>> = Mutex::new(BTreeMap::new());
        let provider = scenario.planned_for.unwrap_or(scenario.provider);
        let key = format!("{:?}", (length, provider, scenario.channels, scenario.is_checked()));
        let slot =
            MADE.lock().expect("no one panics while holding it").entry(key).or_default().clone();
        slot.get_or_init(|| Arc::new(Self::make(scenario, length, &provider))).clone()
    }

    /// The title as this scenario's fleet publishes it.
    pub fn title(&self, scenario: &Scenario, nth: usize) -> Arc<Title> {
        let mut rng = scenario.generator("incarnation");
        let secret = std::iter::repeat_with(|| rng.random()).nth(nth).expect("it is endless");
        Arc::new(Title { incarnation: Secret::new(secret), ..self.title.clone() })
    }

    pub fn layout(&self) -> &Layout {
        &self.title.layout
    }

    pub fn block(&self, index: BlockIndex) -> Arc<ProvenBlock> {
        match &self.content {
            Content::Random(blocks) => blocks[index as usize].clone(),
            Content::Zeros(levels) => {
                let layout = self.layout();
                let mut coded = vec![0; layout.coded_len(index)];
                let proof = coded[layout.block_len(index)..].as_chunks_mut().0;
                for (height, (node, level)) in proof.iter_mut().zip(levels).enumerate() {
                    *node = *level.get((index as usize >> height) ^ 1).unwrap_or(&NO_SIBLING);
                }
                let block = ProvenBlock::prove(layout, index, coded).map_err(|(error, _)| error);
                block.expect("the tree is of these bytes").into()
            }
        }
    }

    /// A block, if it is one that is kept in memory.
    pub fn stored(&self, index: BlockIndex) -> Option<&ProvenBlock> {
        match &self.content {
            Content::Random(blocks) => Some(&blocks[index as usize]),
            Content::Zeros(_) => None,
        }
    }

    fn make(scenario: &Scenario, length: u64, provider: &Provider) -> Self {
        let plan = plan::derive(length, provider, scenario.channels);
        let layout = |id| Layout::new(id, length, plan.block_log2).expect("the plan suits it");
        let (layout, content) = match scenario.mode {
            Mode::Checked => {
                let mut bytes = vec![0; length as usize];
                SmallRng::seed_from_u64(length).fill_bytes(&mut bytes);
                let layout = layout(lone_block_hash(&bytes));
                let blocks = prove_all(&layout, &bytes).expect("the layout is of these bytes");
                (layout, Content::Random(blocks.into_iter().map(Arc::new).collect()))
            }
            Mode::Measured { .. } => {
                let levels = tree_of_zeros(length, 1 << plan.block_log2);
                let top = levels.last().expect("it has leaves");
                (layout(proof::root_hash(&top[0], &top[1])), Content::Zeros(levels))
            }
        };
        Self { content, title: Title::new(layout, plan.stripes, Secret::new([0; 32])) }
    }
}

/// The levels of the hash tree of more than one block of zeros, from the leaves up.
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
