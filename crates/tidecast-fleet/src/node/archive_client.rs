//! Asking the archive one thing at a time, and acting on its answers.
//!
//! Any answer that was not expected leads to a read of the archive's last entries, and `reconcile` decides from those.

use std::time::Duration;

use rand::Rng;
use tidecast_wire::time::Time;

use super::election::LOYALTY;
use super::host::{Host, Rule, within};
use super::state::Node;
use super::state::archive_client::Purpose;
use super::state::member::Member;
use crate::archive::{ArchiveError, ArchiveRequest, Found, Job, Known};
use crate::history::chain::BadEntry;
use crate::history::entry::{ArchiveId, Place};
use crate::history::roster::MAX_VOTERS;
use crate::history::seal::Flaw;

/// How often an edge with no leader reads the archive. A founder's wait for absent edges fits between two reads.
const READ_EVERY: Duration = Duration::from_secs(2);
/// How often a follower checks that it could, so that a missing mount shows before a power cut does.
const CHECK_EVERY: Duration = Duration::from_secs(10);
/// The same while the archive seems to be down.
const RECHECK_EVERY: Duration = Duration::from_secs(1);
/// The pause after a request has failed.
const RETRY: Duration = Duration::from_millis(500);
/// The same after a bad entry was found, which takes many reads and seldom mends itself.
const RETRY_BAD_ENTRY: Duration = Duration::from_secs(3);
/// The pause after a write has failed, before a trial. One that works leaves an object, so those are rare.
const RETRY_WRITE: Duration = Duration::from_secs(1);
const TRIAL_LASTS: Duration = Duration::from_secs(600);

impl Node {
    pub(super) fn use_archive(&mut self, host: &mut dyn Host) {
        let (now, head) = (host.now(), self.chain.head().slot);
        if self.archive.pending.is_some() || now < self.archive.retry_at {
            return;
        }
        let read = |chain: &_, known| {
            (Purpose::Read { is_whole: known == 0 }, Job::Read(Known::of(chain, known)))
        };
        let is_fresh = within(self.archive.agreed.map(|(at, _)| at), READ_EVERY, now)
            && self.archive.fault.is_none();
        let next = match self.archive.suspect {
            Some(slot) => Some(read(&self.chain, slot.min(head))),
            None if self.leader.is_some() => self.next_archive_duty(host),
            None if self.has_leader(now) => {
                let duty = self.next_look(now).or_else(|| self.next_verification(now));
                duty.or_else(|| self.next_trial(host))
            }
            None => self.write_start(host).or_else(|| {
                if is_fresh { self.next_trial(host) } else { Some(read(&self.chain, head)) }
            }),
        };
        if let Some((purpose, job)) = next {
            let archive = match host.breaks(Rule::RefuseOldArchive) {
                true => ArchiveId::default(),
                false => self.saver.notes().archive,
            };
            // Consoles wait for these writes, and the archive may be far away.
            let is_starting = self.member.as_ref().is_none_or(|it| !it.applied.serves)
                && matches!(purpose, Purpose::Start(_) | Purpose::Mark(..));
            let is_checked = is_starting && self.archive.has_just_answered_as(archive, now);
            if !matches!(purpose, Purpose::Trial) {
                self.archive.checked_at = now;
            }
            (self.archive.pending, self.archive.asked_at) = (Some(purpose), now);
            (self.archive.named, self.archive.answered_at) = (archive, None);
            let relocation = self.relocation().filter(|_| !host.breaks(Rule::RefuseOldArchive));
            host.ask_archive(ArchiveRequest { archive, relocation, job, is_checked });
        }
    }

    /// A follower looks at the next slot once for a leader that has fallen silent. The next may not live to do so.
    fn next_look(&self, now: Time) -> Option<(Purpose, Job)> {
        let due = self.led_at? + LOYALTY;
        let job = Job::Probe(self.chain.head().slot + 1);
        (self.archive.checked_at < due && due <= now)
            .then_some((Purpose::Look { may_be_empty: true }, job))
    }

    fn next_verification(&self, now: Time) -> Option<(Purpose, Job)> {
        let Member { progress, first_stored, .. } = *self.member.as_ref()?;
        let slot = progress.stored.min(self.chain.head().slot);
        let voters = &self.chain.state().members.voters;
        // It gets no vote until it has found what was confirmed when it came.
        let is_due_a_vote = voters.new.len() < MAX_VOTERS || Some(self.archived()) < first_stored;
        let is_awaited = slot > self.archived() && (voters.contains(self.id) || is_due_a_vote);
        let is_in_doubt = self.archive.fault.is_some() || progress.archive_is_down;
        let period = if is_in_doubt { RECHECK_EVERY } else { CHECK_EVERY };
        (is_awaited || now - self.archive.checked_at >= period)
            .then_some((Purpose::Verify, Job::Get(slot)))
    }

    fn next_trial(&self, host: &mut dyn Host) -> Option<(Purpose, Job)> {
        let (now, archive) = (host.now(), &self.archive);
        let may_inherit = self.member.as_ref().is_some_and(|it| it.progress.archive_is_down)
            && self.chain.state().members.voters.contains(self.id)
            && !within(archive.wrote_at, TRIAL_LASTS, now);
        let is_due = match &archive.write_fault {
            Some((at, _)) => now - *at >= RETRY_WRITE,
            None => may_inherit || self.must_try_a_write(now),
        };
        (is_due && archive.fault.is_none())
            .then(|| (Purpose::Trial, Job::Trial(host.random().random())))
    }

    /// The last slot of its chain that this edge has found in its own archive.
    pub(super) fn archived(&self) -> u64 {
        if self.chain.contains(self.archive.found) { self.archive.found.slot } else { 0 }
    }

    pub(super) fn hear_archive(&mut self, reply: Result<Found, ArchiveError>, host: &mut dyn Host) {
        let Some(purpose) = self.archive.pending.take() else { return };
        self.archive.last_ended = Some(self.archive.asked_at);
        match &reply {
            Ok(Found::Same) => self.archive.note_write(&purpose, None, host.now()),
            Err(error @ ArchiveError::Store(_)) => {
                self.archive.note_write(&purpose, Some(error), host.now());
                // An edge that can only read may still pledge and verify, and a quorum may need it to.
                if matches!(purpose, Purpose::Trial) {
                    return;
                }
            }
            _ => {}
        }
        let (now, last) = (host.now(), self.archive.fault.take());
        let compares =
            matches!(purpose, Purpose::Read { .. } | Purpose::Verify | Purpose::Store(..));
        match reply.and_then(|found| self.act_on(purpose, found, host)) {
            Ok(()) => {
                if compares && self.archive.suspect.is_none() {
                    self.archive.matched = self.archive.named;
                }
                self.archive.answered_at = Some(now);
                last.iter().for_each(|_| tracing::info!("the archive answers again"));
            }
            Err(error) => {
                if last.as_ref().is_none_or(|(_, last)| is_news(last, &error)) {
                    tracing::warn!("{error}");
                }
                if let ArchiveError::Entry(BadEntry { flaw: Flaw::TooNew(_), .. }) = error {
                    self.stop_as_too_old();
                }
                let is_bad_entry = matches!(error, ArchiveError::Entry(_));
                self.archive.retry_at = now + if is_bad_entry { RETRY_BAD_ENTRY } else { RETRY };
                if error == ArchiveError::Replaced {
                    // It may be a later archive that this edge has not heard of.
                    self.archive.suspect(self.chain.head().slot);
                }
                self.archive.fault = Some((last.map_or(now, |(since, _)| since), error));
            }
        }
    }

    fn act_on(
        &mut self,
        purpose: Purpose,
        found: Found,
        host: &mut dyn Host,
    ) -> Result<(), ArchiveError> {
        let group = self.chain.state().group;
        match (purpose, found, &mut self.leader) {
            (Purpose::Read { is_whole }, Found::Tail(tail), _) => {
                self.archive.agreed = None;
                if !self.reconcile(&tail, is_whole, host)? {
                    self.archive.suspect(0);
                    return Ok(());
                }
                self.archive.suspect = None;
                self.archive.found = self.chain.place(tail.unbroken).unwrap_or_default();
                self.archive.agreed = Some((host.now(), tail.unbroken));
                self.leader.iter_mut().for_each(|it| it.archiver.note_unbroken(tail.unbroken));
            }
            (Purpose::Start(start), Found::Same, _) => {
                // It fails only if the pledge has lapsed, and the chain has moved on.
                if self.chain.push(start).is_ok() {
                    self.archive.found = self.chain.head();
                }
                self.review_group(true, host);
            }
            (Purpose::Store(of, slot), Found::Same, Some(leader)) if of == group => {
                leader.archiver.note_stored(slot);
                self.archive.found = self.chain.place(slot).unwrap_or_default();
            }
            (Purpose::Mark(of, epoch), found, Some(leader)) if of == group => {
                leader.archiver.marked = epoch;
                if matches!(found, Found::OtherMark) {
                    leader.doubt("a clone of the group has used its epoch numbers");
                }
            }
            (Purpose::Look { may_be_empty: true }, Found::Slot(_, None), _) => {}
            (Purpose::Verify, Found::Slot(0, _), _) => {}
            (Purpose::Verify, Found::Slot(slot, None), _) => return Err(ArchiveError::Lacks(slot)),
            (Purpose::Look { .. } | Purpose::Verify, Found::Slot(slot, Some(sealed)), _)
                if self.chain.contains(Place::of(slot, &sealed)) =>
            {
                self.archive.found =
                    self.chain.place(slot.max(self.archived())).unwrap_or_default();
            }
            (_, Found::Slot(slot, _), _) => self.archive.suspect(slot),
            _ => {}
        }
        Ok(())
    }
}

/// A store words each of its failures differently.
fn is_news(last: &ArchiveError, next: &ArchiveError) -> bool {
    last != next && !matches!((last, next), (ArchiveError::Store(_), ArchiveError::Store(_)))
}
