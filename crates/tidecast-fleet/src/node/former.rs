//! Telling removed edges of their removal.
//!
//! One that is restored along with the archive takes itself for a voter, and would start a second history. It learns
//! better only from the entries up to its removal, so it is given those, and nothing else.
//!
//! One that knows of its removal still reads the archive, so it may be the last edge to have a confirmed change.
//!
//! The others call a removed edge while they have no leader, or their archive is down or has gone back.

use std::net::SocketAddr;
use std::time::Duration;

use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

use super::host::{Host, Rule, within};
use super::message::{Message, Report, Stance};
use super::state::Node;

const CALL_EVERY: Duration = Duration::from_millis(450);
/// How long the calls outlast their reason.
const CALL_FOR: Duration = Duration::from_secs(10);

impl Node {
    /// The removed edges to which it may send messages now, at their last addresses.
    pub fn former_peers(&self, now: Time) -> impl Iterator<Item = (EdgeId, SocketAddr)> {
        let calls_all = within(self.former.alarmed_at, CALL_FOR, now);
        let has_asked = move |edge| within(self.former.asked.get(edge).copied(), CALL_FOR, now);
        let former = self.chain.state().former.iter();
        former
            .filter(move |(edge, _)| self.shuns(**edge) && (calls_all || has_asked(edge)))
            .map(|(edge, former)| (*edge, former.address))
    }

    /// Their addresses may be strangers' by now, so they are called only while the archive may have gone back.
    pub(super) fn call_former(&mut self, host: &mut dyn Host) {
        let now = host.now();
        let is_refilling =
            self.leader.as_ref().is_some_and(|it| it.archiver.reaches < self.confirmed().head.slot);
        if !self.has_left()
            && (is_refilling || !self.has_leader(now) || self.archive.fault().is_some())
        {
            self.former.alarmed_at = Some(now);
        }
        if within(self.former.alarmed_at, CALL_FOR, now)
            && !within(self.former.called_at, CALL_EVERY, now)
            && !host.breaks(Rule::TellRemoved)
        {
            self.former.called_at = Some(now);
            let hello = || Message::Hello(self.chain.summary());
            self.former_peers(now).for_each(|(edge, _)| host.send(edge, hello()));
        }
    }

    pub(super) fn hear_former(&mut self, from: EdgeId, message: Message, host: &mut dyn Host) {
        let former = self.chain.state().former.get(&from);
        let Some(former) = former.filter(|_| !host.breaks(Rule::TellRemoved)) else { return };
        let has_reported = self.cold_start.report(from).is_some();
        match message {
            // One that lacks its removal may have begun a history of its own, which must stop no start.
            Message::Report(report) if report.has_left && !self.has_leader(host.now()) => {
                let report =
                    Report { stance: Stance::Unready, member: None, reaches: None, ..report };
                return self.hear_report(from, report, host);
            }
            Message::Entries(after, entries) if has_reported => {
                return self.hear_entries(after, entries, host);
            }
            Message::Lacks(own, theirs) => return self.cold_start.note_fork(from, own, theirs),
            Message::Hello(_) => {
                let report = self.report(host);
                let stance = report.stance.min(Stance::Unready);
                host.send(
                    from,
                    Message::Report(Report { stance, member: None, reaches: None, ..report }),
                );
            }
            Message::Fetch(after) => self.hear_fetch(from, after, former.slot, host),
            _ => return,
        }
        self.former.asked.insert(from, host.now());
    }

    pub(super) fn has_left(&self) -> bool {
        self.chain.state().former.contains_key(&self.id)
    }
}
