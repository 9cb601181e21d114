//! The published object and its title.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex, OnceLock};

use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use tidecast_sender::plan;
use tidecast_wire::catalogue::{Provider, Title};
use tidecast_wire::ids::Name;
use tidecast_wire::layout::Layout;
use tidecast_wire::proof::{ProvenBlock, lone_block_hash, prove_all};
use tidecast_wire::secret::Secret;

use crate::Scenario;

pub(crate) struct Object {
    pub bytes: Vec<u8>,
    pub blocks: Vec<Arc<ProvenBlock>>,
    title: Title,
}

impl Object {
    /// Planning takes longer than most runs, so seeds that have the same object share it.
    pub fn of(scenario: &Scenario) -> Arc<Self> {
        type Slot = Arc<OnceLock<Arc<Object>>>;
        static MADE: Mutex<BTreeMap<String, Slot>> = Mutex::new(BTreeMap::new());
        let provider = scenario.planned_for.unwrap_or(scenario.provider);
        let key = format!("{:?}", (scenario.length, provider, scenario.channels));
        let slot =
            MADE.lock().expect("no one panics while holding it").entry(key).or_default().clone();
        slot.get_or_init(|| Arc::new(Self::make(scenario, &provider))).clone()
    }

    /// The title as this scenario's fleet publishes it.
    pub fn title(&self, scenario: &Scenario) -> Arc<Title> {
        Arc::new(Title {
            incarnation: Secret::new(scenario.generator("incarnation").random()),
            ..self.title.clone()
        })
    }

    fn make(scenario: &Scenario, provider: &Provider) -> Self {
        let mut bytes = vec![0; scenario.length as usize];
        SmallRng::seed_from_u64(scenario.length).fill_bytes(&mut bytes);
        let plan = plan::derive(scenario.length, provider, scenario.channels);
        let layout = Layout::new(lone_block_hash(&bytes), scenario.length, plan.block_log2)
            .expect("the plan suits the object");
        let blocks = prove_all(&layout, &bytes).expect("the layout is of these bytes");
        let title = Title::new(layout, plan.stripes, Secret::new([0; 32]));
        Self { bytes, blocks: blocks.into_iter().map(Arc::new).collect(), title }
    }
}

pub(crate) fn title_name() -> Name {
    "patch".parse().expect("it is a valid name")
}
