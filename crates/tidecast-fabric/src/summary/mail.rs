//! The messages between a node's switch and its summarised lines.

use std::sync::{Arc, Mutex, MutexGuard};

use super::tally::FlowTallies;
use crate::address::Flow;
use crate::node::batch::{Arrival, Batch};
use crate::node::message::Upstream;
use crate::{Change, ChangeId, Health};

/// What passes between a node's switch and one [`SummaryLines`].
#[derive(Clone, Default)]
pub(crate) struct Mailbox(Arc<Mutex<Mail>>);

#[derive(Default)]
pub(crate) struct Mail {
    pub to_lines: Vec<ToLines>,
    /// The memory that those hold on to.
    pub held_bytes: usize,
    pub to_switch: Vec<ToSwitch>,
    pub health: Health,
}

impl Mailbox {
    pub fn lock(&self) -> MutexGuard<'_, Mail> {
        self.0.lock().expect("no holder panics")
    }
}

/// Lines are named by their places among those of one [`SummaryLines`].
pub(crate) enum ToLines {
    Tallies(Arc<[FlowTallies]>),
    Unicast(Arc<Batch>, Vec<(usize, Arrival)>),
    Event(usize, LineEvent),
    Undo(ChangeId),
}

#[derive(Clone, Copy)]
pub(crate) enum LineEvent {
    Apply(ChangeId, Change),
    ExpireMemberships,
    ChangeAddress,
}

pub(crate) enum ToSwitch {
    Packet(Upstream),
    /// Its lines under a link have begun (true) or ceased to need a flow.
    Interest(Flow, u32, bool),
    /// What a console was a member of, and is now.
    Membership([Membership; 2]),
}

#[derive(Clone, Default, PartialEq)]
pub(crate) struct Membership {
    /// Each channel's first group with each of its sources, in order.
    pub channels: Vec<Flow>,
    pub is_watched: bool,
}
