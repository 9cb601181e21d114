//! The messages between a node's switch and its summarised lines.

use std::collections::VecDeque;
use std::sync::{Arc, Mutex, MutexGuard};

use super::tally::TallyReport;
use crate::address::Flow;
use crate::node::batch::{Arrival, Batch};
use crate::node::message::Upstream;
use crate::{Change, ChangeId, Health};

/// A switch takes only so many letters from a thread in a round. Otherwise a flood from consoles
/// would lengthen its rounds until it hardly read from the edges.
const LETTERS_PER_ROUND: usize = 128;
/// Past this many unread letters, packets are dropped, as at a full socket.
const MOST_UNREAD: usize = 8192;

/// What passes between a node's switch and one [`SummaryLines`].
#[derive(Clone, Default)]
pub(crate) struct Mailbox(Arc<Mutex<Mail>>);

#[derive(Default)]
pub(crate) struct Mail {
    pub to_lines: Vec<ToLines>,
    /// The memory that those hold on to.
    pub held_bytes: usize,
    to_switch: VecDeque<ToSwitch>,
    pub health: Health,
}

impl Mail {
    pub fn post_to_switch(&mut self, letters: &mut Vec<ToSwitch>) {
        for letter in letters.drain(..) {
            match letter {
                ToSwitch::Packet(_) if self.to_switch.len() >= MOST_UNREAD => {
                    self.health.unplanned_drops += 1;
                }
                _ => self.to_switch.push_back(letter),
            }
        }
    }

    pub fn awaits_switch(&self) -> bool {
        !self.to_switch.is_empty()
    }

    pub fn take_for_switch(&mut self) -> Vec<ToSwitch> {
        self.to_switch.drain(..self.to_switch.len().min(LETTERS_PER_ROUND)).collect()
    }
}

impl Mailbox {
    pub fn lock(&self) -> MutexGuard<'_, Mail> {
        self.0.lock().expect("no holder panics")
    }
}

/// Lines are named by their places among those of one [`SummaryLines`].
pub(crate) enum ToLines {
    /// With the host that made it.
    Tallies(usize, Arc<TallyReport>),
    Unicast(Arc<Batch>, Vec<(usize, Arrival)>),
    Event(usize, LineEvent),
    /// Links go by their indices in the topology.
    ChangeLinks(Vec<usize>, ChangeId, Change),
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

#[cfg(test)]
mod tests {
    use super::*;
    use crate::model::Moment;

    #[test]
    fn a_flood_reaches_the_switch_in_short_rounds_and_loses_only_packets() {
        let packet = |_| {
            let (from, moment) = ("10.0.0.1:1".parse().unwrap(), Moment::on_time(0));
            ToSwitch::Packet(Upstream { from, edge: 0, link: None, moment, payload: "".into() })
        };
        let mut letters = Vec::from_iter((0..MOST_UNREAD + 5).map(packet));
        letters.push(ToSwitch::Membership(Default::default()));
        let mut mail = Mail::default();
        mail.post_to_switch(&mut letters);
        while mail.awaits_switch() {
            let round = mail.take_for_switch();
            assert!(round.len() <= LETTERS_PER_ROUND);
            letters.extend(round);
        }
        assert_eq!((letters.len(), mail.health.unplanned_drops), (MOST_UNREAD + 1, 5));
        assert!(matches!(letters.last(), Some(ToSwitch::Membership(_))));
    }
}
