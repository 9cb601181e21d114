//! Studios that contend for names, and publish builds of two products. The fleet must keep both kinds apart.

use std::sync::Arc;

use bytes::Bytes;
use rand::rngs::SmallRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use rand::{Rng, SeedableRng};
use tidecast_fleet::node::Call;
use tidecast_fleet::{Command, Edit, Intent, RestOfList, Stamp, State};
use tidecast_wire::catalogue::{Branch, Move, Title};
use tidecast_wire::ids::{Name, ObjectId};
use tidecast_wire::layout::Layout;
use tidecast_wire::product::{INDEX_MAGIC, INDEX_VERSION};
use tidecast_wire::studio::Studio;

use crate::access::{TITLE, name};
use crate::checks::Breach;
use crate::cluster::Cluster;

/// The first would own the names of the second.
const STUDIOS: [&str; 3] = ["hawk", "hawk-forge", "owl"];
const PRODUCTS: [&str; 2] = ["chess", "go"];
/// Each build, with the product that its index states.
const BUILDS: [(&str, Option<&str>); 4] = [
    ("hawk-forge-1", None),
    ("hawk-forge-2", Some("chess")),
    ("owl-1", None),
    ("owl-2", Some("go")),
];
const BRANCH: &str = "shared";

pub struct Rivals {
    rng: SmallRng,
    /// The last slot that has been checked.
    slot: u64,
    /// Whether a confirmed state has had a studio, and a product that was given.
    pub has_seen: [bool; 2],
}

/// The part that each of their builds starts with.
pub fn first_names() -> impl Iterator<Item = Name> {
    BUILDS.iter().map(|it| name(it.0).part(ObjectId([1; 32])).expect("the name is short"))
}

impl Rivals {
    pub fn new(seed: u64) -> Self {
        Self { rng: SmallRng::seed_from_u64(seed.rotate_left(16)), slot: 0, has_seen: [false; 2] }
    }

    /// Sends a command through any edge, with this chance.
    pub fn maybe_begin_command(&mut self, chance: f64, cluster: &mut Cluster) {
        let index = cluster.running().choose(&mut self.rng);
        let Some(index) = index.filter(|_| self.rng.random_bool(chance)) else { return };
        let (seen, now) = (cluster.node(index).chain().head(), cluster.now.0.as_secs());
        let stamp = Stamp { seen, id: self.rng.random(), began: cluster.time_of_day() };
        let mut command = self.draw_command(now);
        command.intent.time = Some((now, now));
        tracing::info!(at = ?cluster.now.0, index, ?command.edit, "a rival begins a command");
        cluster.begin(index, Call::Edit(stamp, command.into()));
    }

    pub fn look(&mut self, cluster: &Cluster) -> Result<(), Breach> {
        let states = cluster.running().map(|index| cluster.node(index).confirmed());
        let Some(state) =
            states.max_by_key(|it| it.head.slot).filter(|it| it.head.slot > self.slot)
        else {
            return Ok(());
        };
        self.slot = state.head.slot;
        self.has_seen[0] |= !state.studios.is_empty();
        self.has_seen[1] |= BUILDS.iter().any(|(build, stated)| {
            stated.is_none() && state.catalogue.product_of(&name(build)).is_some()
        });
        fault_in(state).map_or(Ok(()), |fault| Err(Breach::MixedUp(state.head.slot, fault)))
    }

    fn draw_command(&mut self, now: u64) -> Command {
        let rng = &mut self.rng;
        let (build, stated) = *BUILDS.choose(rng).expect("there are some");
        let [studio, other] =
            [(); 2].map(|()| Studio::without_id(STUDIOS.choose(rng).expect("there are some")));
        match rng.random_range(0..10) {
            0..=3 => {
                let index = index_of(build, stated);
                let layout = Layout::new(ObjectId(blake3::hash(&index).into()), 1000, 16);
                let title = Title {
                    layout: layout.expect("it is a usual layout"),
                    studio: build.starts_with(&studio.prefix()).then(|| Arc::new(studio)),
                    ..TITLE.clone()
                };
                let intent = Intent { indexes: vec![index], ..Intent::default() };
                Command { edit: Edit::Publish(name(build), title), intent }
            }
            4 => Edit::AddStudio { studio, in_place_of: vec![other.id] }.into(),
            5..=6 => {
                let product = PRODUCTS.choose(rng).and_then(|it| it.parse().ok());
                Edit::GiveProduct(vec![name(build)], product.expect("it is a product")).into()
            }
            7..=8 => {
                let branch = Branch::default().with_move(Move { build: name(build), at: now }, now);
                let branch = Some(branch).filter(|_| rng.random_bool(0.8));
                Edit::SetBranch { name: name(BRANCH), branch, now, releases: Vec::new() }.into()
            }
            // A list of cheats that is never finished.
            _ => {
                let rest = Some(RestOfList { revokes: true, consoles: 1, last: name(build) });
                let intent = Intent { rest, ..Intent::default() };
                Command { edit: Edit::Revoke(vec![name("cheat")]), intent }
            }
        }
    }
}

fn fault_in(State { studios, catalogue, .. }: &State) -> Option<String> {
    let mut pairs =
        studios.values().flat_map(|one| studios.values().map(move |other| (one, other)));
    if let Some((one, other)) = pairs.find(|(one, other)| one.id != other.id && one.overlaps(other))
    {
        return Some(format!("{} and {} have the same names", one.name, other.name));
    }
    for (build, stated) in BUILDS {
        let Some(title) = catalogue.titles.get(&name(build)) else { continue };
        if title.studio.as_ref().is_some_and(|studio| !studios.contains_key(&studio.id)) {
            return Some(format!("{build} has lost its studio"));
        }
        let product = catalogue.product_of(&name(build)).map(|it| it.name());
        if stated.is_some() && product != stated {
            return Some(format!("{build} is of {product:?}"));
        }
    }
    None
}

/// As much of a build's index as the fleet reads.
fn index_of(build: &str, product: Option<&str>) -> Bytes {
    let (hash, none) = (ObjectId(blake3::hash(build.as_bytes()).into()), None::<u8>);
    let fields = minicbor::to_vec((hash, none, none, (build,), none, none, none, product));
    [INDEX_MAGIC, &[INDEX_VERSION], &fields.expect("a vector takes any value")].concat().into()
}
