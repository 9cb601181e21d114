//! What the feed's operators remember.

use std::collections::BTreeMap;

use rand::rngs::SmallRng;
use tidecast_fleet::feed::{Confirmed, FeedError, Rule, Update};
use tidecast_wire::time::Time;

use super::model::{HOMES, Model};

/// Drives the feed on a cluster, and checks every read of it. Machines are named by their indexes.
pub struct Feeds {
    /// The rule that every replica breaks, if any.
    pub broken: Option<Rule>,
    pub(super) rng: SmallRng,
    /// The chance that an update begins in a tick.
    pub(super) update_rate: f64,
    /// The share of messages, writes and commands that are late.
    pub(super) late_share: f64,
    /// The share of fetches that take seconds.
    pub(super) large_share: f64,
    pub(super) model: Model,
    pub(super) commands: Vec<Command>,
    pub(super) calls: u64,
    pub(super) answers: BTreeMap<u64, Result<Confirmed, FeedError>>,
    /// What the last read gave for each home, or why it failed.
    pub(super) last_read: Option<Result<[Option<usize>; HOMES], FeedError>>,
    pub(super) has_harmed_disks: bool,
}

pub(super) struct Command {
    /// Its number in the model and its update, unless it only reads.
    pub update: Option<(usize, Update)>,
    pub began: Time,
    /// It dies then, with its update wherever that has got to.
    pub until: Time,
    pub state: State,
}

pub(super) enum State {
    /// It looks for an edge from this time on.
    Idle(Time),
    /// It waits for a machine's quorum read, which was asked for at this time by its boot clock.
    Reading {
        machine: usize,
        asked: Time,
        until: Time,
    },
    Sent {
        machine: usize,
        call: u64,
        until: Time,
    },
}
