//! What operators give consoles and take from them, with the edits that do each.

use std::collections::BTreeMap;
use std::sync::{Arc, LazyLock};

use rand::Rng;
use tidecast_fleet::{Edit, HELD};
use tidecast_wire::catalogue::{Branch, Catalogue, Move, Plan, Title};
use tidecast_wire::ids::{ConsoleId, Name, ObjectId};
use tidecast_wire::layout::Layout;
use tidecast_wire::relay::RelayKey;
use tidecast_wire::secret::Secret;
use tidecast_wire::token::{PublicKey, TokenKey, TokenKeys};

/// The rate of a link that has not been slowed.
pub const FULL_RATE: u64 = 2;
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
    let keys = (0..TOKEN_KEYS).map(Access::TokenKey);
    let map = [Access::Relay(0), Access::Relay(1), Access::FullRate];
    consoles.chain(titles).chain(keys).chain([1, 2].map(Access::Certificate)).chain(map).collect()
});

const TOKEN_KEYS: u8 = 3;
/// The lists that revoke the serial numbers 1 and 2. The first may shut an edge out.
const REVOCATIONS: [&str; 2] =
    [include_str!("revocations/edge.pem"), include_str!("revocations/superseded.pem")];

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
    /// The token key with this number is trusted.
    TokenKey(u8),
    /// The certificate with this serial number is not revoked. Nothing undoes that.
    Certificate(u8),
    /// The map has the relay with this number.
    Relay(u8),
    /// Its root has not been slowed.
    FullRate,
}

impl Access {
    /// Whether an edge with this catalogue allows it.
    pub fn is_open(&self, catalogue: &Catalogue) -> bool {
        match self {
            Self::Console(console) => !catalogue.revoked.contains(console),
            Self::Listing(title) => catalogue.titles.get(title).is_some_and(|it| !it.withdrawn),
            Self::EarlyRelease(title) | Self::EarlyMove(title) => {
                catalogue.titles.get(title).is_some_and(|it| it.release_at < Some(LATE))
            }
            Self::TokenKey(nth) => catalogue
                .token_keys
                .as_ref()
                .is_some_and(|it| it.contains_key(&token_key(*nth).id())),
            Self::Certificate(serial) => !catalogue.revoked_serials.contains(&[*serial][..]),
            Self::Relay(nth) => {
                catalogue.network.iter().any(|map| map.relay(RelayKey([*nth; 32])).is_some())
            }
            Self::FullRate => (catalogue.network.iter())
                .any(|map| map.description().links.iter().any(|it| it.rate_bps == FULL_RATE)),
        }
    }

    pub(crate) fn can_be_granted(&self) -> bool {
        !matches!(self, Self::Certificate(_))
    }

    /// Whether its edits come from a [`MapFile`](crate::MapFile).
    pub(crate) fn is_in_map(&self) -> bool {
        matches!(self, Self::Relay(_) | Self::FullRate)
    }

    /// The edit that opens it. It panics for a certificate, and for what is in the map.
    pub fn grant(&self) -> Edit {
        match self.clone() {
            Self::Console(console) => Edit::Unrevoke(vec![console]),
            Self::Listing(title) => Edit::Publish(title, TITLE.clone()),
            Self::EarlyRelease(title) => Edit::Reschedule(title, EARLY),
            Self::EarlyMove(build) => set_branch(Some(Move { build, at: EARLY })),
            Self::TokenKey(nth) => Edit::AddTokenKeys(vec![token_key(nth)]),
            Self::Certificate(_) => panic!("a certificate is revoked for good"),
            Self::Relay(_) | Self::FullRate => panic!("a map is set as a whole"),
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
            Self::TokenKey(nth) => Edit::RemoveTokenKey(token_key(nth).id()),
            Self::Certificate(serial) => {
                Edit::RevokeCertificates(REVOCATIONS[usize::from(serial) - 1].into())
            }
            Self::Relay(_) | Self::FullRate => panic!("a map is set as a whole"),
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

/// The token keys that a fleet starts with.
pub fn first_token_keys() -> TokenKeys {
    (0..TOKEN_KEYS).map(token_key).map(|key| (key.id(), key)).collect()
}

fn token_key(nth: u8) -> TokenKey {
    PublicKey::EdDSA(vec![nth; 32]).into()
}

fn set_branch(next: Option<Move>) -> Edit {
    let branch = Some(Branch::new(Vec::new(), next));
    Edit::SetBranch { name: name("live"), branch, now: 0, releases: Vec::new() }
}

pub fn name(text: &str) -> Name {
    text.parse().expect("it is a name")
}
