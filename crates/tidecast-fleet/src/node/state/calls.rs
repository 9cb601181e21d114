//! The calls that have yet to be answered.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tidecast_wire::time::Time;

use crate::history::chain::Chain;
use crate::history::entry::Place;
use crate::history::state::State;
use crate::node::call::{Call, Position, Standing};

/// How often an edit is sent to the same leader.
pub const SEND_EVERY: Duration = Duration::from_millis(700);

#[derive(Clone, Default)]
pub struct Calls {
    pub waiting: BTreeMap<u64, Waiting>,
    pub orphans_sent: Sent,
    pub sent_at: Option<Time>,
    pub offer: Option<Offer>,
}

#[derive(Clone)]
pub struct Offer {
    /// The edge's chain, with the entries that have been offered so far.
    pub chain: Chain,
    /// The last entry that the two shared when orphans were last made of the rest, and those orphans' IDs.
    pub fork: Place,
    pub ids: BTreeSet<u64>,
}

#[derive(Clone)]
pub struct Waiting {
    pub call: Call,
    pub began: Time,
    pub sent: Sent,
    pub shown: Option<Shown>,
}

/// In which term something was last sent to the leader, and when.
#[derive(Clone, Copy, Default)]
pub struct Sent(Option<(u64, Time)>);

/// When an edit's present standing first showed on this edge.
#[derive(Clone, Copy)]
pub struct Shown {
    pub at: Time,
    pub index: u64,
    pub standing: Standing,
    pub position: Position,
}

impl Offer {
    pub fn of(chain: Chain) -> Self {
        Self { fork: chain.head(), chain, ids: BTreeSet::new() }
    }
}

impl Sent {
    pub fn renew(&mut self, term: u64, now: Time) -> bool {
        let is_due = self.0.is_none_or(|(then, at)| then != term || now - at >= SEND_EVERY);
        self.0 = if is_due { Some((term, now)) } else { self.0 };
        is_due
    }
}

impl Calls {
    pub fn has_bans(&self, state: &State) -> bool {
        self.waiting.values().any(|waiting| match &waiting.call {
            Call::Edit(stamp, it) => it.edit.is_ban() && state.decided.get(&stamp.id).is_none(),
            _ => false,
        })
    }

    /// Terms and indexes mean nothing in another group.
    pub fn forget_progress(&mut self) {
        self.orphans_sent = Sent::default();
        self.waiting.values_mut().for_each(|it| (it.sent, it.shown) = (Sent::default(), None));
    }
}
