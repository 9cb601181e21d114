//! Getting the entries that the chain lacks.
//!
//! Another edge can only extend a chain, since a longer chain need not be a newer one. Only the archive can make an
//! edge give entries up.

use std::time::Duration;

use bytes::Bytes;
use tidecast_wire::ids::EdgeId;

use super::answers::offer_orphans;
use super::host::{Host, Rule, within};
use super::message::Message;
use super::state::Node;
use crate::archive::{ArchiveError, Tail};
use crate::copy::Notes;
use crate::history::chain::{BadEntry, Chain};
use crate::history::entry::Place;
use crate::history::seal::Flaw;

/// How long an edge waits for entries before it asks again.
const FETCH_TIMEOUT: Duration = Duration::from_millis(400);

impl Node {
    pub(super) fn fetch(&mut self, from: EdgeId, host: &mut dyn Host) {
        if !within(self.fetched_at, FETCH_TIMEOUT, host.now()) {
            self.fetched_at = Some(host.now());
            host.send(from, Message::Fetch(self.chain.head()));
        }
    }

    /// A voter takes a seat only by a `Start` that it has read in its own archive, so all have the same archive.
    pub(super) fn look_for_start(&mut self, from: EdgeId, host: &mut dyn Host) {
        let Some(pledge) = &mut self.cold_start.pledge else { return self.fetch(from, host) };
        pledge.called.get_or_insert(host.now());
        self.archive.suspect(self.chain.head().slot);
    }

    pub(super) fn hear_fetch(&self, from: EdgeId, after: Place, up_to: u64, host: &mut dyn Host) {
        let answer = match self.chain.contains(after) {
            true => {
                let mut page = self.chain.page_after(after.slot);
                page.truncate(up_to.saturating_sub(after.slot) as usize);
                Message::Entries(after, page)
            }
            false => Message::Lacks(after, self.chain.head()),
        };
        host.send(from, answer);
    }

    pub(super) fn hear_entries(&mut self, after: Place, entries: Vec<Bytes>, host: &mut dyn Host) {
        if after != self.chain.head() || self.cold_start.is_pledged() || entries.is_empty() {
            return;
        }
        self.unreadable = self.chain.extend(entries).err();
        self.fetched_at = self.fetched_at.filter(|_| self.unreadable.is_some());
        self.review_group(false, host);
        self.check_time_by_chain(host);
    }

    /// Makes the chain hold all that the archive does. Returns false if that takes a read of the whole archive.
    pub(super) fn reconcile(
        &mut self,
        tail: &Tail,
        is_whole: bool,
        host: &mut dyn Host,
    ) -> Result<bool, ArchiveError> {
        match extended(self.chain.clone(), tail, host) {
            Ok(chain) => self.chain = chain,
            Err(ArchiveError::Entry(bad)) if bad.flaw == Flaw::Diverges => {
                if !is_whole {
                    return Ok(false);
                } else if host.breaks(Rule::DropLosingTail) {
                    return Err(bad.into());
                }
                self.drop_tail(tail, bad, host)?;
            }
            Err(error) => return Err(error),
        }
        self.saver.hear_of(tail.archive);
        self.review_group(true, host);
        self.check_time_by_chain(host);
        Ok(true)
    }

    /// Takes the archive's entries in place of the chain's from `fork` on, and keeps the bans among those.
    fn drop_tail(
        &mut self,
        tail: &Tail,
        fork: BadEntry,
        host: &mut dyn Host,
    ) -> Result<(), ArchiveError> {
        // An archive that was rolled back under a late put may contradict itself, past the chain's end.
        let shared = self.chain.prefix(self.chain.head().slot.min(fork.slot - 1));
        let seen = shared.head();
        let chain = extended(shared, tail, host)?;
        self.dissolve("the archive holds another history", host);
        let orphans = self.chain.orphans(seen, &chain);
        let left = Notes { indexes: self.chain.indexes_of(&orphans), orphans, ..Notes::default() };
        // A `Start` enters a chain only after it has won its slot, so an archive that lacks it was rolled back.
        if self.chain.state().group.slot >= fork.slot
            && self.chain.archive() >= tail.archive
            && !host.breaks(Rule::StopAtConflict)
        {
            offer_orphans(&left, chain.state(), host);
            return Err(fork.into());
        }
        let lost = fork.slot..=self.chain.head().slot;
        tracing::warn!(?lost, "giving up entries whose slots the archive holds differently");
        self.saver.cut(seen.slot, left);
        self.chain = chain;
        Ok(())
    }

    /// Drops its time if it has read an entry from its own future, as an image of a machine does.
    ///
    /// Fleet time never goes back from one era to the next, so the entry's era does not matter.
    fn check_time_by_chain(&mut self, host: &dyn Host) {
        let (state, now) = (self.chain.state(), host.now());
        let is_news = self.member.as_ref().is_some_and(|it| it.applied.head.slot < state.head.slot);
        let is_ahead = state.fleet_time.is_some_and(|time| self.clock.has_yet_to_reach(time, now));
        if is_news && is_ahead && !host.breaks(Rule::TimeFromEntries) {
            self.notice_pause(now);
        }
    }

    /// Acts on a `Start` that the chain may have gained.
    pub(super) fn review_group(&mut self, is_from_archive: bool, host: &mut dyn Host) {
        let state = self.chain.state();
        let seat = state.start.pledged.get(&self.id).copied().filter(|_| is_from_archive);
        if self.member.as_ref().is_some_and(|member| member.group != state.group) {
            match self.leader {
                Some(_) => self.dissolve("a later group has started", host),
                None => self.leave(),
            }
        }
        if let Some(seat) = seat.filter(|seat| self.cold_start.redeem(*seat)) {
            self.take_seat(seat, host);
        }
    }
}

/// A chain with the archive's later entries. An edge that they show to be revoked keeps none of them, since they may
/// hold what was published after that.
fn extended(mut chain: Chain, tail: &Tail, host: &mut dyn Host) -> Result<Chain, ArchiveError> {
    let head = chain.head();
    tail.extend(&mut chain)?;
    match chain.head() != head && host.is_revoked_by(chain.state()) {
        true => Err(ArchiveError::Revoked),
        false => Ok(chain),
    }
}
