//! What goes wrong, when and to whom.

use std::time::Duration;

use serde::Deserialize;
use tidecast_fabric::Change;

use super::link::Copies;

/// One `[[event]]`.
#[derive(Clone, Debug, PartialEq)]
pub struct Event {
    /// From time 0.
    pub at: Duration,
    /// How long until it is undone. Without it, never.
    pub lasts: Option<Duration>,
    /// Always one that the action allows.
    pub target: Target,
    /// What happens.
    pub action: Action,
}

/// Whom an event hits.
#[derive(Clone, Debug, PartialEq)]
pub enum Target {
    /// Shared links.
    Link(Copies),
    /// Edges.
    Edge(EdgeChoice),
    /// These relays or repeaters, in order and without repeats.
    Relay(Vec<u16>),
    /// Some of a crowd's consoles that are downloading at that moment.
    Crowd {
        /// An index into the scenario's crowds.
        crowd: usize,
        /// How many of them.
        share: f64,
    },
}

/// Which edges an event hits.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum EdgeChoice {
    /// These, in order and without repeats. `"all"` is spelled out.
    Listed(Vec<u16>),
    /// The one whose channels the fabric delivers to the most consoles.
    Sender,
    /// The one coordinating the fleet.
    Leader,
}

/// What an event does.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Action {
    /// Sets the loss of a link or of lines.
    Loss {
        /// The share of packets.
        loss: f64,
        /// Mean packets lost in a row. Without it, that stays as the scenario set it.
        burst: Option<f64>,
    },
    /// Multiplies a rate.
    Rate {
        /// Above 0.
        factor: f64,
    },
    /// Drops everything, both ways.
    Cut,
    /// Drops multicast.
    BlockMulticast,
    /// Drops unicast, both ways.
    BlockUnicast,
    /// Injects channel packets with wrong content, sealed with the current key.
    Forge {
        /// Of the channel's packet rate.
        share: f64,
    },
    /// SIGKILL, and a restart when undone.
    Kill {
        /// What an edge or a relay comes back with.
        disk: Disk,
    },
    /// SIGSTOP, and SIGCONT when undone.
    Pause,
    /// Cuts edges off from the other edges.
    Isolate,
    /// Has an edge's port drop what consoles send past a rate.
    Throttle {
        /// The most that it takes.
        packets_per_second: f64,
    },
    /// Has the edges of each host share a few of its cores.
    Confine {
        /// How many.
        cores: u16,
    },
    /// Shifts an edge's wall clock.
    Skew {
        /// Seconds, forward if positive.
        by_s: f64,
    },
    /// Flips a bit in some 64 KiB pieces of an edge's or a relay's stored objects.
    Corrupt {
        /// Of the pieces.
        share: f64,
    },
    /// The operator removes consoles.
    Revoke,
    /// The application stops taking bytes until undone.
    StallReader,
    /// Consoles get a new unicast address, as when a gateway rebinds.
    ChangeAddress,
    /// Gateways silently forget their consoles' joins.
    ExpireMembership,
}

/// The disk that a killed edge restarts with.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "kebab-case")]
pub enum Disk {
    /// As it was.
    #[default]
    Kept,
    /// With nothing on it.
    Empty,
    /// As at time 0.
    Old,
}

impl Action {
    /// The value of `do`.
    pub fn name(&self) -> &'static str {
        match self {
            Self::Loss { .. } => "loss",
            Self::Rate { .. } => "rate",
            Self::Cut => "cut",
            Self::BlockMulticast => "block-multicast",
            Self::BlockUnicast => "block-unicast",
            Self::Forge { .. } => "forge",
            Self::Kill { .. } => "kill",
            Self::Pause => "pause",
            Self::Isolate => "isolate",
            Self::Throttle { .. } => "throttle",
            Self::Confine { .. } => "confine",
            Self::Skew { .. } => "skew",
            Self::Corrupt { .. } => "corrupt",
            Self::Revoke => "revoke",
            Self::StallReader => "stall-reader",
            Self::ChangeAddress => "change-address",
            Self::ExpireMembership => "expire-membership",
        }
    }

    /// What it does to a link or a line, if it is that kind of action.
    pub fn change(&self) -> Option<Change> {
        match *self {
            Self::Loss { loss, burst } => Some(Change::Loss { loss, burst }),
            Self::Rate { factor } => Some(Change::Rate { factor }),
            Self::Cut => Some(Change::Cut),
            Self::BlockMulticast => Some(Change::BlockMulticast),
            Self::BlockUnicast => Some(Change::BlockUnicast),
            _ => None,
        }
    }

    pub(super) fn target_keys(&self) -> &'static [&'static str] {
        match self {
            Self::Loss { .. } | Self::Rate { .. } => &["link", "crowd"],
            Self::Cut | Self::BlockMulticast | Self::BlockUnicast => &["link", "crowd"],
            Self::Forge { .. } => &["link"],
            Self::Kill { .. } | Self::Pause => &["edge", "crowd", "relay", "repeater"],
            Self::Corrupt { .. } => &["edge", "relay"],
            Self::Isolate | Self::Throttle { .. } | Self::Skew { .. } => &["edge"],
            Self::Confine { .. } => &["edge"],
            Self::Revoke | Self::StallReader => &["crowd"],
            Self::ChangeAddress | Self::ExpireMembership => &["crowd"],
        }
    }

    /// Whether it lasts, and so takes `for`.
    pub fn can_be_undone(&self) -> bool {
        !matches!(
            self,
            Self::Corrupt { .. } | Self::Revoke | Self::ChangeAddress | Self::ExpireMembership
        )
    }
}
