//! What a replica takes in and asks for.

use std::sync::Arc;
use std::time::Duration;

use rand::RngCore;
use tidecast_wire::ids::EdgeId;
use tidecast_wire::network_map::{AddressTable, Feed};

use super::error::FeedError;
use super::held::{Delivery, FeedKind, Have, Held};
use super::lineage::Lineage;
use super::standing::Standing;
use super::version::{Ticket, Version};
use super::view::{Rule, View};

/// How often a replica must be given [`Input::Tick`] while its edge leads and waits for others.
pub(super) const POLL: Duration = Duration::from_millis(25);

/// The same at other times.
pub(super) const IDLE_TICK: Duration = Duration::from_millis(200);

/// What a command wants done to the feed.
#[derive(Clone, Debug)]
pub struct Update {
    /// What its table does.
    pub kind: FeedKind,
    /// Its table.
    pub table: Arc<AddressTable>,
    /// When it began. With none, it begins when its turn comes.
    pub ticket: Option<Ticket>,
}

/// What has become of an update that most voters have stored.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Confirmed {
    /// The version that it made.
    pub version: Version,
    /// What that comes from.
    pub lineage: Lineage,
    /// How many prefixes the feed then had.
    pub prefixes: u64,
    /// The edges that have yet to store it.
    pub lacking: Vec<EdgeId>,
}

/// What happens to a replica.
#[derive(Clone, Debug)]
pub enum Input {
    /// Time has passed.
    Tick,
    /// Another edge has asked how this one stands, and has named its own version and the last that is confirmed.
    #[expect(missing_docs)]
    Asked { edge: EdgeId, version: Version, confirmed: Version },
    /// An [`Output::Ask`] has ended, with or without an answer.
    Answered(EdgeId, Option<Box<Standing>>),
    /// The [`Output::Fetch`] with this number has ended.
    Fetched(u64, Result<Box<Delivery>, FeedError>),
    /// An [`Output::Store`] has ended, or has failed for this cause.
    Stored(Result<(), String>),
    /// The [`Output::Read`] with this number has ended, and has succeeded or not.
    Read(u64, bool),
    /// A command has sent an update, which gets an [`Output::Answer`] with this number.
    Update(u64, Update),
    /// That command has gone, and needs no answer. Its update is dropped, unless it is under way.
    Abandoned(u64),
}

/// What a replica needs done. Each that an input answers must get that input, and only a disk may take long.
#[derive(Clone, Debug)]
pub enum Output {
    /// Asks an edge how it stands.
    Ask(EdgeId),
    /// Gets what an edge has beyond this. Any earlier fetch may be given up.
    #[expect(missing_docs)]
    Fetch { number: u64, edge: EdgeId, have: Have },
    /// Replaces what the disk has, all at once.
    Store(Box<Kept>),
    /// Makes a quorum read.
    Read(u64),
    /// Has consoles placed by this feed.
    Serve(Feed),
    /// Answers an update.
    Answer(u64, Result<Confirmed, FeedError>),
}

/// What an edge keeps on its disk.
#[derive(Clone, Debug, Default)]
pub struct Kept {
    /// Its feed.
    pub held: Held,
    /// See [`Standing::vouches`].
    pub vouches: bool,
}

/// One input's surroundings.
pub(super) struct Turn<'a> {
    pub id: EdgeId,
    pub view: &'a View,
    pub random: &'a mut dyn RngCore,
    pub outputs: Vec<Output>,
}

impl Turn<'_> {
    /// An edge that is being removed is among them for as long as it may vote or lead.
    pub fn others(&self) -> impl Iterator<Item = EdgeId> {
        self.view.members.edges.keys().copied().filter(|edge| *edge != self.id)
    }

    pub fn breaks(&self, rule: Rule) -> bool {
        self.view.broken == Some(rule)
    }
}
