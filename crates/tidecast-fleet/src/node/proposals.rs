//! What the leader proposes next: operators' edits, and whatever else has fallen due.

use rand::Rng;
use tidecast_wire::time::Time;

use super::agreed::Agreed;
use super::host::{Host, Rule};
use super::message::Request;
use super::state::Node;
use crate::error::Rejection;
use crate::history::edit::Edit;
use crate::history::entry::{Body, Place, Verdict};
use crate::history::state::State;

/// Edits that may wait for an entry. Later ones are dropped, and their edges send them again.
const MAX_QUEUED: usize = 4096;
/// An entry takes no further edit once it names this many consoles.
const ENTRY_WEIGHT: usize = 16_384;
/// What any other edit counts as.
const EDIT_WEIGHT: usize = 512;

impl Node {
    pub(super) fn enqueue(&mut self, request: Request) {
        if let Some(leader) = &mut self.leader
            && leader.queue.len() < MAX_QUEUED
            && leader.queue.iter().all(|queued| queued.stamp.id != request.stamp.id)
        {
            leader.queue.push_back(request);
        }
    }

    /// Returns whether there was anything to propose.
    pub(super) fn propose_next(&mut self, host: &mut dyn Host) -> bool {
        let Some(member) = self.member.as_ref().filter(|_| self.may_propose()) else {
            return false;
        };
        let (last, now) = (member.applied.clone(), host.now());
        let is_started = last.confirmed >= member.group.slot;
        let confirmed = match host.breaks(Rule::ArchiveBeforeConfirming) {
            true => member.progress.in_force,
            false => self.confirmable(host),
        };
        let seats = self.next_seats(host);
        if seats.as_ref().is_some_and(|all| all.iter().all(|it| !it.contains_key(&self.id))) {
            self.hand_over(host);
            return false;
        }
        let epoch = self.next_epoch(host);
        let upkeep = |node: &Self, host: &dyn Host| {
            node.next_reservation(&last).or_else(|| node.next_change_of_members(host))
        };
        let verdicts = self.next_verdicts(is_started, host);
        let body = verdicts.or_else(|| upkeep(self, host).filter(|_| is_started));
        let is_marked = self.leader.as_ref().is_some_and(|leader| leader.archiver.marked > 0);
        let serves = last.serves || is_marked || host.breaks(Rule::MarkEpochs);
        let is_level = confirmed <= last.confirmed && serves == last.serves;
        if is_level && seats.is_none() && epoch.is_none() && body.is_none() {
            return false;
        }
        let mut next = epoch.unwrap_or_else(|| Agreed::clone(&last));
        next.confirmed = confirmed.max(last.confirmed);
        next.serves = serves;
        next.seats = seats.unwrap_or(next.seats);
        // It is sealed once, so that any leader writes the same bytes to the archive.
        let entry = body.map(|body| self.chain.seal_next(body, host.random().random()));
        next.head = entry.as_ref().map_or(last.head, |entry| Place::of(last.head.slot + 1, entry));
        self.propose(next, entry, now);
        true
    }

    /// Until its `Start` is confirmed, a group may lack bans that a grant must not undo.
    fn next_verdicts(&mut self, is_started: bool, host: &mut dyn Host) -> Option<Body> {
        let queue = std::mem::take(&mut self.leader.as_mut()?.queue);
        queue.front()?;
        let (mut state, mut verdicts, mut weight) = (self.chain.state().clone(), Vec::new(), 0);
        for request in queue {
            let id = request.stamp.id;
            if weight >= ENTRY_WEIGHT || !(is_started || request.is_orphan || request.edit.is_ban())
            {
                self.leader.as_mut()?.queue.push_back(request);
            } else if state.decided.get(&id).is_none() {
                weight += match &request.edit {
                    Edit::Revoke(consoles) | Edit::Unrevoke(consoles) => consoles.len(),
                    _ => EDIT_WEIGHT,
                };
                // A place that this chain lacks is from a history that the fleet has lost.
                let seen = Some(request.stamp.seen).filter(|seen| self.chain.contains(*seen));
                let seen = if host.breaks(Rule::GuardEdits) { Some(state.head) } else { seen };
                let seen = seen.map_or(0, |seen| seen.slot);
                let verdict = self.verdict(&state, request, seen, host.now());
                state.decide(id, &verdict, state.head.slot + 1);
                verdicts.push((id, verdict));
            }
        }
        (!verdicts.is_empty()).then_some(Body::Verdicts(verdicts))
    }

    fn verdict(&self, state: &State, request: Request, seen: u64, now: Time) -> Verdict {
        let verdict = match request.edit {
            edit if request.is_orphan => state.reinstate(edit, seen).map(Verdict::Reinstated),
            Edit::RemoveEdge(edge) if !self.can_spare(&state.members, edge, now) => {
                Err(Rejection::NeededForQuorum(edge))
            }
            edit => state.judge(edit, seen).map(Verdict::Made),
        };
        verdict.unwrap_or_else(Verdict::Refused)
    }
}
