//! What the fleet agrees on. Every edge holds a copy, fed by the fleet's history.

mod branch;
mod channels;
pub mod groups;
mod layers;
mod parts;
mod plan;
mod products;
mod reserved;
mod stored;

use std::collections::{BTreeMap, BTreeSet};
use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::time::Duration;

use immutable_chunkmap::set::SetS;
use serde::{Deserialize, Serialize};

pub use self::branch::{Branch, Move};
pub use self::channels::SWEEP_BPS;
pub use self::parts::HELD;
pub use self::plan::{MAX_CHANNELS, MAX_LAYERS, Plan, PlanError, ShortDwell};
pub use self::products::Products;
pub use crate::ids::LayerIndex;
use crate::ids::{ConsoleId, EdgeId, Name};
use crate::key_pass::Expulsions;
use crate::layout::Layout;
use crate::network_map::NetworkMap;
use crate::packet::reference_digest;
use crate::secret::Secret;
use crate::serials::RevokedSerials;
use crate::studio::{CopyId, Studio};
use crate::time::FleetTime;
use crate::title_id::TitleNumber;
use crate::token::TokenKeys;

/// How long one key is in use.
pub const EPOCH_LENGTH: Duration = Duration::from_secs(10);
/// How long before its start an epoch is committed. Lockout takes up to 24.6 s from the commit of a
/// revocation, which leaves 0.4 s of the promised 25 for a last packet to go out.
pub const EPOCH_LEAD: Duration = Duration::from_millis(14_600);
/// How long before its start members may get its keys. One that loses its edge then has several
/// seconds of keys left to find another.
pub const KEY_LEAD: Duration = Duration::from_secs(14);

/// What the history adds up to, with the key epochs.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Catalogue {
    /// The edges, and the address at which consoles reach each. Its IP is also its SSM source.
    pub edges: BTreeMap<EdgeId, SocketAddr>,
    /// In an IPv4 fleet, the edges that serve consoles over IPv6 too, and where.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub ipv6_edges: BTreeMap<EdgeId, SocketAddr>,
    /// The edges that vote. One that serves no console is not in `edges`. If it is empty, all of those vote.
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub voters: BTreeSet<EdgeId>,
    /// Every title ever published, withdrawn ones too: a name never changes its bytes.
    pub titles: BTreeMap<Name, Arc<Title>>,
    /// No title has the name of one.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub branches: BTreeMap<Name, Branch>,
    /// What each build is a version of.
    #[serde(skip)]
    pub products: Products,
    /// The last few epochs, oldest first.
    pub epochs: Vec<Epoch>,
    /// The last epoch whose secret an edge may have that has since been removed or revoked, or else 0. Until the leader
    /// has marked that epoch, it is the highest number.
    #[serde(skip)]
    pub exposed_epoch: u64,
    /// Which edges those are.
    #[serde(skip)]
    pub expulsions: Expulsions,
    /// The certificates that are revoked, whose holders' passes are void.
    #[serde(skip)]
    pub revoked_serials: RevokedSerials,
    /// Consoles that get no further key. Copies share what they have in common, so a change to a
    /// million costs as little as one to a few, both to make and to free.
    pub revoked: SetS<ConsoleId>,
    /// The provider's network. A fleet has none until its first leader has given it one.
    #[serde(default)]
    pub network: Option<Arc<NetworkMap>>,
    /// The keys that may sign tokens. Until a leader has put its config's here, each edge trusts its own.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token_keys: Option<Arc<TokenKeys>>,
}

impl Catalogue {
    /// Which of the edges' addresses serve a console that is at `console`.
    pub fn stack_of(&self, console: IpAddr) -> Stack {
        if console.is_ipv6() && !self.ipv6_edges.is_empty() {
            Stack::AddedIpv6
        } else {
            Stack::Main
        }
    }

    /// The edges that have an address on a stack.
    pub fn edges_on(&self, stack: Stack) -> &BTreeMap<EdgeId, SocketAddr> {
        match stack {
            Stack::Main => &self.edges,
            Stack::AddedIpv6 => &self.ipv6_edges,
        }
    }

    /// The epoch in use at `now`. With none, the edge's lease has run out.
    pub fn epoch_at(&self, now: FleetTime) -> Option<&Epoch> {
        self.epochs.iter().rev().find(|epoch| (epoch.start..epoch.end).contains(&now))
    }

    /// The first committed epoch that starts after `now`.
    pub fn epoch_after(&self, now: FleetTime) -> Option<&Epoch> {
        self.epochs.iter().find(|epoch| epoch.start > now)
    }
}

/// One of a fleet's sets of addresses. Each has its own groups and sources for the same packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Stack {
    /// Every edge's `console_address`, which are all IPv4 or all IPv6.
    Main,
    /// The IPv6 addresses that the edges of an IPv4 fleet may have as well.
    AddedIpv6,
}

/// A published object and its channels.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(try_from = "stored::StoredTitle")]
pub struct Title {
    /// Counts titles from 0 in the order of publishing.
    pub number: TitleNumber,
    /// The object.
    pub layout: Layout,
    /// Its channels and their layers.
    pub plan: Plan,
    /// Random. It makes this title's channel IDs and header secrets unlike any other's.
    pub incarnation: Secret,
    /// A digest of reference packets. A build that can't reproduce it must not send.
    pub reference: [u8; 32],
    /// The first of its [`groups`]. Without one, its number picks them.
    pub first_group: Option<IpAddr>,
    /// Seconds since 1970 before which consoles are told to come back.
    pub release_at: Option<u64>,
    /// Whether the operator has taken it down.
    pub withdrawn: bool,
    /// The studio that sent its bytes, unless edges serve it from the [common](CopyId::common) copy.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub studio: Option<Arc<Studio>>,
}

impl Title {
    /// A title as it is proposed, with this build's reference digest. The log fills in its number.
    pub fn new(layout: Layout, plan: Plan, incarnation: Secret) -> Self {
        Self {
            number: 0.into(),
            layout,
            reference: reference_digest(&layout, &plan),
            plan,
            incarnation,
            first_group: None,
            release_at: None,
            withdrawn: false,
            studio: None,
        }
    }

    /// The copy that edges serve it from.
    pub fn copy(&self) -> CopyId {
        CopyId { studio: self.studio.as_ref().map(|studio| studio.id), layout: self.layout }
    }
}

impl PartialEq for Title {
    fn eq(&self, other: &Self) -> bool {
        let Self {
            number: _,
            layout,
            plan,
            incarnation,
            reference,
            first_group: _,
            release_at,
            withdrawn,
            studio,
        } = self;
        self.id() == other.id()
            && (layout, plan, incarnation) == (&other.layout, &other.plan, &other.incarnation)
            && (reference, release_at, withdrawn, studio)
                == (&other.reference, &other.release_at, &other.withdrawn, &other.studio)
    }
}

/// A span of fleet time, and the secret from which every channel's key for it is derived.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Epoch {
    /// The key sequence number: from 1, and one more than the last epoch's, or any higher after an outage.
    pub sequence: u64,
    /// When its keys come into use.
    pub start: FleetTime,
    /// When they go out of use.
    pub end: FleetTime,
    /// Fresh and random. It never leaves the fleet.
    pub secret: Secret,
}

/// What an operator knows of the network.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Provider {
    /// The slowest line on sale.
    pub slowest_line_bps: u64,
    /// The fastest line on sale.
    pub fastest_line_bps: u64,
    /// The link that all traffic from the edges crosses.
    pub backbone_bps: u64,
    /// The slowest link that many consoles share. It may be the backbone.
    pub narrowest_link_bps: u64,
}
