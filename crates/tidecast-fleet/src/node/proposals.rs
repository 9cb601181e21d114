//! What the leader proposes next: operators' edits, and whatever else has fallen due.

use bytes::Bytes;
use rand::Rng;
use tidecast_wire::catalogue::Catalogue;
use tidecast_wire::time::Time;

use super::agreed::Agreed;
use super::host::{Host, Rule};
use super::message::Request;
use super::room::Growth;
use super::state::Node;
use crate::codec;
use crate::error::Rejection;
use crate::history::backlog::in_force;
use crate::history::edit::Edit;
use crate::history::entry::{Appendix, Body, Place, Verdict, next_id};
use crate::history::since::Since;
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
        if seats.as_ref().is_some_and(|(all, _)| all.iter().all(|it| !it.contains_key(&self.id))) {
            self.hand_over(host);
            return false;
        }
        let epoch = self.next_epoch(host);
        let upkeep = |node: &Self, host: &dyn Host| {
            node.next_reservation(&last).or_else(|| node.next_change_of_members(host))
        };
        // It comes before the `Start` is confirmed too, as that may wait for an orphan which needs the new format.
        let raise = self.next_format(host).map(|body| (body, Appendix::default()));
        let verdicts = raise.or_else(|| self.next_verdicts(is_started, host));
        let (verdicts, appendix) =
            verdicts.or_else(|| self.next_limits(now).filter(|_| is_started)).unzip();
        let body = verdicts.or_else(|| upkeep(self, host).filter(|_| is_started));
        let is_marked = self.leader.as_ref().is_some_and(|leader| leader.archiver.marked > 0);
        let serves = last.serves || is_marked || host.breaks(Rule::MarkEpochs);
        let opens = self.last_epoch_to_open(&last, now);
        let is_level = confirmed <= last.confirmed && serves == last.serves && opens.is_none();
        if is_level && seats.is_none() && epoch.is_none() && body.is_none() {
            return false;
        }
        let mut next = epoch.unwrap_or_else(|| Agreed::clone(&last));
        next.confirmed = confirmed.max(last.confirmed);
        next.serves = serves;
        if let Some(open) = opens {
            next.withheld = next.epochs.iter().map(|epoch| epoch.sequence).find(|it| *it > open);
        }
        (next.seats, next.unseated) = seats.unwrap_or((next.seats, next.unseated));
        // It is sealed once, so that any leader writes the same bytes to the archive.
        let appendix = Appendix {
            made_at: host.time_of_day().map(|time| time.as_millis() as u64),
            fleet_time: self.clock.at(now).or(last.epochs.last().map(|epoch| epoch.end)),
            ..appendix.unwrap_or_default()
        };
        let entry = body.map(|body| self.chain.seal_with(body, appendix, host.random().random()));
        next.head = entry.as_ref().map_or(last.head, |entry| Place::of(last.head.slot + 1, entry));
        self.propose(next, entry, now);
        true
    }

    fn next_limits(&self, now: Time) -> Option<(Body, Appendix)> {
        let limits = Some(self.new_limits(now)).filter(|limits| !limits.is_empty())?;
        Some((Body::Verdicts(Vec::new()), Appendix { limits, ..Appendix::default() }))
    }

    /// Until its `Start` is confirmed, a group may lack bans that a grant must not undo.
    fn next_verdicts(&mut self, is_started: bool, host: &mut dyn Host) -> Option<(Body, Appendix)> {
        let queue = std::mem::take(&mut self.leader.as_mut()?.queue);
        queue.front()?;
        let (mut state, mut verdicts, mut weight) = (self.chain.state().clone(), Vec::new(), 0);
        let (mut appendix, mut bytes) = (Appendix::default(), 0);
        // What an edge shows is from an earlier group until then.
        let served = if is_started { self.served.in_effect() } else { &state.catalogue }.clone();
        for mut request in queue {
            let id = request.stamp.id;
            let undoes_no_ban =
                request.is_orphan || request.is_lost_publish || request.edit.is_ban();
            if weight >= ENTRY_WEIGHT || !(is_started || undoes_no_ban) {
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
                let began = Since { slot: seen, time: request.stamp.began };
                let embargo = request.edit.embargo();
                if request.is_orphan {
                    // A lost map is compared with the one that this entry has made so far.
                    state.settle_map(None);
                }
                let indexes = request.intent.indexes.clone();
                // A move later in the same entry must know their products.
                state.note_indexes(&indexes);
                let rest = request.intent.rest.take();
                // What was in force once must not be lost for want of room.
                let is_orphan = request.is_orphan || request.is_lost_publish;
                appendix.first_made.extend(began.time.filter(|_| is_orphan).map(|time| (id, time)));
                let decided = (self.verdicts(&state, request, (seen, &served), host))
                    .and_then(|decided| self.check_format(decided, host.now()))
                    .and_then(|decided| {
                        let growth =
                            Growth { edit: bulk(&state, &decided, &indexes), earlier: bytes };
                        let mut after = state.clone();
                        decided.iter().for_each(|it| after.decide(id, it, state.head.slot + 1));
                        if !is_orphan {
                            self.check_room((&state, &after), growth, host.now())?;
                        }
                        bytes += growth.edit;
                        Ok(decided)
                    })
                    .inspect(|_| appendix.indexes.extend(indexes))
                    .inspect(|_| appendix.lists.extend(rest))
                    .unwrap_or_else(|rejection| vec![Verdict::refusal(rejection, self.format())]);
                if !undoes_no_ban && matches!(decided.first(), Some(Verdict::Made(_))) {
                    appendix.granted = Some(state.note_grant(state.head.slot + 1, began));
                }
                for (id, verdict) in
                    std::iter::successors(Some(id), |id| Some(next_id(*id))).zip(decided)
                {
                    state.decide(id, &verdict, state.head.slot + 1);
                    if state.miss(&verdict, embargo, state.head.slot + 1) {
                        appendix.missed.extend(embargo.map(|until| (id, until)));
                    }
                    verdicts.push((id, verdict));
                }
            }
        }
        appendix.in_force = in_force(verdicts.iter().map(|it| &it.1), &served);
        (!verdicts.is_empty()).then_some((Body::Verdicts(verdicts), appendix))
    }

    /// Edges send no edit that the history can't hold, but the leader may have added to one.
    fn check_format(&self, verdicts: Vec<Verdict>, now: Time) -> Result<Vec<Verdict>, Rejection> {
        let needed = verdicts.iter().map(Verdict::format).max().unwrap_or_default();
        if needed > self.format() {
            return Err(Rejection::InWords(self.old_format(needed, now).to_string()));
        }
        Ok(verdicts)
    }

    fn verdicts(
        &self,
        state: &State,
        request: Request,
        (seen, served): (u64, &Catalogue),
        host: &dyn Host,
    ) -> Result<Vec<Verdict>, Rejection> {
        match request.edit {
            Edit::Withdraw(name) if let Some(title) = request.withdrawn => {
                Ok(vec![Verdict::Reinstated(state.list_again(name, *title, seen, self.groups)?)])
            }
            edit if request.is_orphan => {
                let banned = Since { slot: seen, time: request.stamp.began };
                state.take_back(edit, banned, host.time_of_day().map(|it| it.as_secs()))
            }
            Edit::Publish(name, title) if request.is_lost_publish => {
                Ok(vec![Verdict::Reinstated(state.list_again(name, title, seen, self.groups)?)])
            }
            Edit::RemoveEdge(edge) if !self.can_spare(&state.members, edge, host.now()) => {
                Err(Rejection::NeededForQuorum(edge))
            }
            edit => {
                let edits = state.judge((edit, &request.intent), seen, served)?;
                let most = if host.breaks(Rule::WholeBuilds) { 1 } else { edits.len() };
                Ok(edits.into_iter().take(most).map(Verdict::Made).collect())
            }
        }
    }
}

/// About how many bytes a command's verdicts add to the history, if they are of a kind that can be large.
fn bulk(state: &State, verdicts: &[Verdict], indexes: &[Bytes]) -> u64 {
    let bytes = verdicts.iter().map(|verdict| match verdict {
        Verdict::Made(edit @ (Edit::Revoke(_) | Edit::Unrevoke(_))) => state.stored_bytes(edit),
        Verdict::Made(Edit::SetNetwork(map)) => codec::encode(map).len(),
        Verdict::Made(Edit::ChangeNetwork(change)) => change.bytes(),
        _ => 0,
    });
    bytes.chain(indexes.iter().map(Bytes::len)).sum::<usize>() as u64
}
