//! The changes that operators ask for.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use tidecast_trust::Peer;
use tidecast_wire::catalogue::{Branch, Title};
use tidecast_wire::ids::{ConsoleId, EdgeId, Name};
use tidecast_wire::network_map::{MapChange, NetworkMap};
use tidecast_wire::product::Product;
use tidecast_wire::studio::{Studio, StudioId};
use tidecast_wire::token::{Fingerprint, TokenKey, TokenKeys};

use super::roster::Edge;

/// A change to what the fleet agrees on. Times are in seconds since 1970.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Edit {
    /// Lists a title, which sets its number. If the name has this object already, that title stands, and
    /// comes back if it was withdrawn. It keeps its release time unless this one has another.
    Publish(Name, Title),
    /// Takes a title down. Its name stays bound to its object.
    Withdraw(Name),
    /// Sets the release time of a title that is not withdrawn.
    Reschedule(Name, u64),
    /// Gives consoles no further key.
    Revoke(Vec<ConsoleId>),
    /// Lets consoles back in.
    Unrevoke(Vec<ConsoleId>),
    /// Replaces the map of the provider's network.
    SetNetwork(Arc<NetworkMap>),
    /// The same by its difference from the present one. See [`State::map_edit`](crate::State::map_edit).
    ChangeNetwork(Arc<MapChange>),
    /// Sets the map only if there is none, so that it can't undo an operator's.
    SeedNetwork(Arc<NetworkMap>),
    /// Trusts these token keys too: all of them, or none if one is refused.
    AddTokenKeys(Vec<TokenKey>),
    /// Stops trusting a token key.
    RemoveTokenKey(Fingerprint),
    /// Sets the token keys only if the fleet has never had any.
    SeedTokenKeys(TokenKeys),
    /// Keeps lists of revoked certificates, in PEM.
    RevokeCertificates(String),
    /// Gives a studio its names.
    AddStudio {
        /// The studio.
        studio: Studio,
        /// Revoked ones whose names it may take, unless they have published.
        in_place_of: Vec<StudioId>,
    },
    /// Lets an edge join. It enters the catalogue once it is up and has the history.
    AddEdge(Edge),
    /// Gives an edge new addresses.
    MoveEdge(Peer),
    /// Takes an edge out for good.
    RemoveEdge(EdgeId),
    /// Replaces a branch or removes it, and reschedules the builds that wait for it in the same step.
    SetBranch {
        /// The branch's name.
        name: Name,
        /// What it becomes.
        branch: Option<Branch>,
        /// The time by which a build counts as released already.
        now: u64,
        /// The new release times of titles, which the leader fills in.
        releases: Vec<(Name, u64)>,
    },
    /// Says what builds are versions of, if their indexes don't.
    GiveProduct(Vec<Name>, Product),
}

impl Edit {
    /// Whether it only takes access away, so that it takes effect before it is confirmed.
    pub fn is_ban(&self) -> bool {
        matches!(
            self,
            Self::Withdraw(_)
                | Self::Revoke(_)
                | Self::RemoveTokenKey(_)
                | Self::RevokeCertificates(_)
        )
    }

    /// Until when it would keep a title from players, or `None` for a withdrawal.
    pub(crate) fn embargo(&self) -> Option<u64> {
        match self {
            Self::Withdraw(_) => None,
            Self::Reschedule(_, at) => Some(*at),
            _ => Some(0),
        }
    }

    /// The part of it that may take access away. The time of a release or of a branch's move does,
    /// if it is later than the last. A map does, if it drops a relay, narrows its titles or lowers a rate.
    pub(crate) fn restriction(&self) -> Option<Self> {
        match self {
            Self::Publish(name, Title { release_at: Some(at), .. })
            | Self::Reschedule(name, at) => Some(Self::Reschedule(name.clone(), *at)),
            Self::SetBranch { .. }
            | Self::SetNetwork(_)
            | Self::ChangeNetwork(_)
            | Self::Withdraw(_)
            | Self::Revoke(_)
            | Self::RemoveTokenKey(_)
            | Self::RevokeCertificates(_) => Some(self.clone()),
            Self::Publish(_, Title { release_at: None, .. })
            | Self::Unrevoke(_)
            | Self::SeedNetwork(_)
            | Self::AddStudio { .. }
            | Self::AddTokenKeys(_)
            | Self::GiveProduct(..)
            | Self::SeedTokenKeys(_) => None,
            // Edges are told apart by the committed state.
            Self::AddEdge(_) | Self::MoveEdge(_) | Self::RemoveEdge(_) => None,
        }
    }
}
