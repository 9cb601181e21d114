//! Raising the history's format, once every edge can read the next.
//!
//! While its history is in an earlier format than it can read, an edge keeps saying so to every other. Each can then
//! name the edges that hold the fleet back, even under a leader whose build knows nothing of formats.

use std::time::Duration;

use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

use super::host::{Host, Rule, within};
use super::message::Message;
use super::state::Node;
use crate::error::OldFormat;
use crate::format::Format;
use crate::history::entry::Body;

const SAY_EVERY: Duration = Duration::from_millis(400);
/// For how long an edge's word counts. It may be restarted with an earlier build.
const WORD_LASTS: Duration = Duration::from_millis(1500);

impl Node {
    /// Has it read no later format than this, as an earlier build would.
    pub fn reading(mut self, format: Format) -> Self {
        self.chain.limit_to(format);
        self
    }

    /// The format of its history.
    pub(super) fn format(&self) -> Format {
        self.chain.state().format
    }

    pub(super) fn say_what_it_reads(&mut self, host: &mut dyn Host) {
        let (reads, now) = (self.chain.reads(), host.now());
        if reads <= self.format() || self.has_left() {
            return;
        }
        if !within(self.upgrade.said_at, SAY_EVERY, now) {
            self.upgrade.said_at = Some(now);
            self.others().into_iter().for_each(|edge| host.send(edge, Message::Reads(reads)));
        }
    }

    /// The edges that keep the history from this edge's newest format. One that is down does, and so does one that is
    /// joining or still has a vote, since any of them may yet have to read it.
    pub(super) fn edges_to_upgrade(&self, now: Time) -> Vec<EdgeId> {
        let wanted = self.chain.reads();
        if wanted <= self.format() {
            return Vec::new();
        }
        let can_read = |edge: &EdgeId| {
            let word = self.upgrade.words.get(edge);
            word.is_some_and(|&(at, format)| format >= wanted && now - at < WORD_LASTS)
        };
        self.others().into_iter().filter(|edge| !can_read(edge)).collect()
    }

    /// The entry that raises the format, if the leader may propose it.
    ///
    /// It waits for the archive. Edges that were put back to version 0.6 drop their copies from that entry on, and
    /// only the archive then keeps them from starting a group without the bans that followed it.
    pub(super) fn next_format(&self, host: &dyn Host) -> Option<Body> {
        let wanted = self.chain.reads();
        if wanted <= self.format() || self.archive.any_fault().is_some() {
            return None;
        }
        let can_all_read = self.edges_to_upgrade(host.now()).is_empty();
        (can_all_read || host.breaks(Rule::WaitForEveryReader)).then_some(Body::Format(wanted))
    }

    /// An entry that it can't read may be a ban, so that is no outage of the archive which a group can outlast.
    pub(super) fn stop_as_too_old(&mut self) {
        match &mut self.leader {
            Some(leader) => leader.doubt("the archive has an entry that needs a later build"),
            None => self.leave(),
        }
    }

    /// Why the history can't yet hold something in this format.
    pub(super) fn old_format(&self, needed: Format, now: Time) -> OldFormat {
        OldFormat { needed, edges: self.edges_to_upgrade(now) }
    }
}
