//! The leader's duty to write to the archive, and to watch it for signs of another group.
//!
//! A leader that has stood still for 1.5 s answers no read until it has read the archive and confirmed what that
//! holds, or has waited 3 s for that.

use std::time::Duration;

use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

use super::agreed::majority_value;
use super::host::{Host, Rule, within};
use super::reads::CURRENT_FOR;
use super::state::Node;
use super::state::archive_client::Purpose;
use crate::archive::{Job, LARGE_ENTRY};

/// Every other look is at the next slot, so that is read each second.
const LOOK_EVERY: Duration = Duration::from_millis(500);
/// A clone of the fleet has stopped so long after an entry was confirmed, if its archive answers promptly. Its leader
/// finds the entry within a second, and an edge that misses the leader's word stays current for two more.
pub const CLONES_STOP_WITHIN: Duration = CURRENT_FOR.saturating_add(LOOK_EVERY.saturating_mul(2));
/// A shorter gap between a node's turns still lets it find an entry in that time.
const STALL: Duration = Duration::from_millis(1500);
/// How long consoles wait for the read that follows a longer one. The archive may hang.
const RECHECK_WAIT: Duration = Duration::from_secs(3);
/// A group that has yet to serve makes no look between its writes for this long, so that they wait for none.
const STARTS_WITHIN: Duration = Duration::from_secs(4);
/// How long a leader that gets nothing confirmed keeps the lead. The others have tried their archives by then.
const PATIENCE: Duration = Duration::from_secs(7);
/// A backlog is written and confirmed in steps of so many entries.
const STORED_TOGETHER: u64 = 16;

impl Node {
    /// Another group may have gone on while this one stood still, so its leader reads the archive before it serves.
    pub(super) fn recheck_after_stall(&mut self, host: &dyn Host) {
        let (now, read_at) = (host.now(), self.member.as_ref().and_then(|it| it.reads.current_at));
        let archive = &mut self.archive;
        let has_just_stalled = archive.turned_at.replace(now).is_some_and(|at| now - at > STALL)
            && !host.breaks(Rule::RecheckAfterStall);
        archive.woke_at =
            has_just_stalled.then_some(now).or(archive.woke_at).filter(|at| Some(*at) > read_at);
        archive.rechecked_at.take_if(|_| has_just_stalled || self.leader.is_none());
        if let Some(leader) = self.leader.as_mut().filter(|_| has_just_stalled) {
            leader.archiver.awaited.clear();
        }
        if self.leader.is_some()
            && self.member.as_ref().is_some_and(|member| member.applied.serves)
            && archive.woke_at.is_some()
            && archive.rechecked_at.is_none()
        {
            archive.forget();
            archive.suspect(self.chain.head().slot);
            archive.rechecked_at = Some(now);
        }
    }

    /// The stall may also have come within this turn. A fault from before it says nothing of the archive now.
    pub(super) fn awaits_recheck(&self, now: Time) -> bool {
        let archive = &self.archive;
        let has_failed = archive.fault.is_some() && archive.last_ended >= archive.rechecked_at;
        // A clone may have confirmed the entries that both held.
        let confirmed = self.member.as_ref().map_or(0, |it| it.applied.confirmed);
        let is_behind = archive.agreed.is_some_and(|(_, slots)| slots > confirmed);
        archive.woke_at.is_some() && archive.rechecked_at.is_none()
            || !within(archive.turned_at, STALL, now)
            || within(archive.rechecked_at, RECHECK_WAIT, now)
                && (archive.suspect.is_some() || is_behind)
                && !has_failed
    }

    /// The last slot that the leader has stored, and that most voters have found in their own archives.
    pub(super) fn confirmable(&self, host: &dyn Host) -> u64 {
        let Some(leader) = &self.leader else { return 0 };
        let archived = |edge: &EdgeId| leader.ack(*edge).map_or(0, |ack| ack.holds.archived);
        let sets =
            self.chain.state().members.voters.sets().filter(|_| !host.breaks(Rule::VotersVerify));
        sets.map(|set| majority_value(set.iter().map(archived)))
            .fold(leader.archiver.stored, u64::min)
    }

    /// Whether this edge leads, and has long had nothing confirmed although most voters reach an archive.
    pub(super) fn holds_up_confirmations(&mut self, now: Time) -> bool {
        let (Some(member), Some(leader)) = (&self.member, &mut self.leader) else { return false };
        let (confirmed, waiting) = (member.applied.confirmed, &mut leader.archiver.waiting);
        // A write that is only slow must be left to finish.
        let is_stuck = confirmed < member.progress.stored
            || confirmed < member.progress.in_force && self.archive.fault().is_some();
        waiting.take_if(|(_, then)| !is_stuck || *then != confirmed);
        let is_overdue = is_stuck && now - waiting.get_or_insert((now, confirmed)).0 > PATIENCE;
        let holds = |edge| leader.recent(edge, LOOK_EVERY, now).map(|ack| ack.holds);
        // A leader whose writes fail makes no read, and may well be able to.
        let reaches = |edge| edge == self.id || holds(edge).is_some_and(|it| it.reaches_archive);
        let is_heir = |edge| edge != self.id && holds(edge).is_some_and(|it| it.could_archive());
        let voters = &self.chain.state().members.voters;
        is_overdue && voters.is_quorum(reaches) && voters.new.iter().copied().any(is_heir)
    }

    pub(super) fn next_archive_duty(&mut self, host: &dyn Host) -> Option<(Purpose, Job)> {
        let found = self.archived();
        let (member, archiver) = (self.member.as_ref()?, &mut self.leader.as_mut()?.archiver);
        let (group, reaches) = (member.group, archiver.reaches);
        let mut epochs = member.applied.epochs.iter().filter(|_| !host.breaks(Rule::MarkEpochs));
        if let Some(epoch) = epochs.find(|epoch| epoch.sequence > archiver.marked) {
            let hash = blake3::derive_key("tidecast epoch mark", epoch.secret.expose());
            let hash = u64::from_be_bytes(*hash.first_chunk().expect("it has 32 bytes"));
            return Some((Purpose::Mark(group, epoch.sequence), Job::Mark(epoch.sequence, hash)));
        }
        let in_force = member.progress.in_force.min(member.applied.head.slot);
        if reaches < in_force {
            // An entry that was there before most voters had it, as a `Start` is, is only looked for again.
            let after = found.clamp(reaches, in_force);
            let last = in_force.min(after + STORED_TOGETHER);
            let entries = self.chain.after(after).take((last - after) as usize).collect();
            let job = Job::Write { after: self.chain.place(after)?, entries, may_batch: false };
            return Some((Purpose::Store(group, last), job));
        }
        // The other voters' reads take as long as its own requests.
        let took = self.archive.last_took();
        let is_starting = !member.applied.serves
            && host.now() - member.entered < STARTS_WITHIN.max(4 * took)
            && within(self.archive.answered_at, LOOK_EVERY.max(2 * took), host.now());
        if is_starting || host.now() < archiver.look_at || host.breaks(Rule::WatchNextSlot) {
            return None;
        }
        (archiver.looks, archiver.look_at) = (archiver.looks + 1, host.now() + LOOK_EVERY);
        let head = self.chain.head().slot;
        let slot = match archiver.looks % 8 {
            1 | 3 | 5 | 7 => head + 1,
            // While entries wait for slow disks, another group may take their slots and no later one.
            _ if reaches < head => reaches.max(found) + 1,
            // The last entry shows a rollback, and the others are checked for damage in turn.
            6 => reaches - archiver.looks / 8 % reaches,
            2 => reaches,
            _ if self.chain.sealed(head).len() <= LARGE_ENTRY => reaches,
            _ => return None,
        };
        let job = if slot > reaches { Job::Probe(slot) } else { Job::Get(slot) };
        Some((Purpose::Look { may_be_empty: slot > reaches }, job))
    }
}
