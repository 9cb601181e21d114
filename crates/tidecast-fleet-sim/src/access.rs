//! What operators give consoles and take from them, with the edits that do each.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use rand::Rng;
use tidecast_fleet::{Edit, HELD};
use tidecast_wire::catalogue::{Branch, Catalogue, Move, Plan, Title};
use tidecast_wire::ids::{ConsoleId, Name, ObjectId};
use tidecast_wire::layout::Layout;
use tidecast_wire::secret::Secret;

/// The two release times that commands choose between. Both are still to come.
const EARLY: u64 = 1000;
const LATE: u64 = 2000;

/// So few that commands contend for them.
pub static ALL: LazyLock<Vec<Access>> = LazyLock::new(|| {
    let consoles = (0..6).map(|nth| Access::Console(name(&format!("console-{nth}"))));
    let titles = [
        Access::Listing(name("patch")),
        Access::Listing(name("sequel")),
        Access::EarlyRelease(name("patch")),
        Access::EarlyMove(name("build")),
    ];
    consoles.chain(titles).collect()
});

pub static TITLE: LazyLock<Title> = LazyLock::new(|| {
    let layout = Layout::new(ObjectId([1; 32]), 1 << 20, 16).expect("it is a usual layout");
    Title::new(layout, Plan::default(), Secret::new([0; 32]))
});

/// Something that a grant opens, and a ban closes.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Access {
    /// This console is not revoked.
    Console(ConsoleId),
    /// This title is published, and not withdrawn.
    Listing(Name),
    /// This title is not put off.
    EarlyRelease(Name),
    /// Nor is this build, which is released when a branch moves to it.
    EarlyMove(Name),
}

impl Access {
    pub(crate) fn is_open(&self, catalogue: &Catalogue) -> bool {
        match self {
            Self::Console(console) => !catalogue.revoked.contains(console),
            Self::Listing(title) => catalogue.titles.get(title).is_some_and(|it| !it.withdrawn),
            Self::EarlyRelease(title) | Self::EarlyMove(title) => {
                catalogue.titles.get(title).is_some_and(|it| it.release_at < Some(LATE))
            }
        }
    }

    /// The edit that opens it.
    pub fn grant(&self) -> Edit {
        match self.clone() {
            Self::Console(console) => Edit::Unrevoke(vec![console]),
            Self::Listing(title) => Edit::Publish(title, TITLE.clone()),
            Self::EarlyRelease(title) => Edit::Reschedule(title, EARLY),
            Self::EarlyMove(build) => set_branch(Some(Move { build, at: EARLY })),
        }
    }

    pub(crate) fn ban(&self, rng: &mut impl Rng) -> Edit {
        match self.clone() {
            Self::Console(console) => Edit::Revoke(vec![console]),
            Self::Listing(title) => Edit::Withdraw(title),
            Self::EarlyRelease(title) => Edit::Reschedule(title, LATE),
            // The move is put off, or called off.
            Self::EarlyMove(build) => {
                set_branch(rng.random_bool(0.5).then_some(Move { build, at: LATE }))
            }
        }
    }
}

/// The titles that a fleet starts with, and these further ones.
pub fn first_titles(held: impl Iterator<Item = Name>) -> BTreeMap<Name, Arc<Title>> {
    let part = name("build").part(ObjectId([2; 32])).expect("the name is short");
    let title = |((name, at), number)| {
        (name, Title { number: u32::into(number), release_at: Some(at), ..TITLE.clone() }.into())
    };
    [(name("patch"), EARLY), (name("build"), HELD), (part, HELD)]
        .into_iter()
        .chain(held.map(|name| (name, HELD)))
        .zip(0..)
        .map(title)
        .collect()
}

fn set_branch(next: Option<Move>) -> Edit {
    let branch = Some(Branch::new(Vec::new(), next));
    Edit::SetBranch { name: name("live"), branch, now: 0, releases: Vec::new() }
}

pub fn name(text: &str) -> Name {
    text.parse().expect("it is a name")
}
