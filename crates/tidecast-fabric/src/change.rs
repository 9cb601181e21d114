//! Changes to links and lines while the fabric runs.

use serde::{Deserialize, Serialize};

use crate::model::Nanos;

/// What a change applies to, by index in the topology.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Target {
    /// Shared links.
    Links(Vec<usize>),
    /// Consoles' lines.
    Lines(Vec<usize>),
    /// The ports at which edges hear consoles.
    Edges(Vec<usize>),
}

/// Something that goes wrong, both ways, until it is undone. Of two of a kind, the later applies.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub enum Change {
    /// Sets the loss.
    Loss {
        /// The share of packets lost.
        loss: f64,
        /// The mean number lost in a row, if not the topology's.
        burst: Option<f64>,
    },
    /// Scales the rate.
    Rate {
        /// Multiplies the topology's rate.
        factor: f64,
    },
    /// Drops everything.
    Cut,
    /// Drops multicast.
    BlockMulticast,
    /// Drops unicast.
    BlockUnicast,
    /// Has an edge's port drop what comes faster than this.
    Throttle {
        /// The most that it takes.
        packets_per_second: f64,
    },
    /// Changes no traffic. The console is paused or revoked, so a group that pauses is not keeping it waiting.
    Unwatched,
}

/// Names an applied change, to undo it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub struct ChangeId(pub(crate) u64);

/// The state of a link or line, with every change in force.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Conditions {
    pub loss: f64,
    pub burst: f64,
    /// If set, loss comes as spells of this mean length, and `burst` does not apply.
    pub burst_time: Option<Nanos>,
    pub max_packets_per_second: Option<f64>,
    pub rate_factor: f64,
    pub passes_multicast: bool,
    pub passes_unicast: bool,
    pub watched: bool,
}

impl Conditions {
    pub fn normal(loss: f64, burst: f64) -> Self {
        Self {
            loss,
            burst,
            burst_time: None,
            max_packets_per_second: None,
            rate_factor: 1.0,
            passes_multicast: true,
            passes_unicast: true,
            watched: true,
        }
    }
}

/// The changes in force on one link or line, oldest first.
#[derive(Debug, Default)]
pub(crate) struct Changes(Vec<(ChangeId, Change)>);

impl Changes {
    pub fn add(&mut self, id: ChangeId, change: Change) {
        self.0.push((id, change));
    }

    /// Returns whether it was in force here.
    pub fn remove(&mut self, id: ChangeId) -> bool {
        self.0.extract_if(.., |(applied, _)| *applied == id).count() > 0
    }

    pub fn applied_to(&self, normal: Conditions) -> Conditions {
        self.0.iter().fold(normal, |before, (_, change)| match *change {
            Change::Loss { loss, burst } => {
                let burst_time = normal.burst_time.filter(|_| burst.is_none());
                Conditions { loss, burst: burst.unwrap_or(normal.burst), burst_time, ..before }
            }
            Change::Rate { factor } => Conditions { rate_factor: factor, ..before },
            Change::Cut => Conditions { passes_multicast: false, passes_unicast: false, ..before },
            Change::BlockMulticast => Conditions { passes_multicast: false, ..before },
            Change::BlockUnicast => Conditions { passes_unicast: false, ..before },
            Change::Throttle { packets_per_second } => {
                Conditions { max_packets_per_second: Some(packets_per_second), ..before }
            }
            Change::Unwatched => Conditions { watched: false, ..before },
        })
    }
}
