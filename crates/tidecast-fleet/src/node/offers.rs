//! Taking the bans from entries that the operator's folder offers, and that no edge in reach may have.
//!
//! They become orphans of the last entry that the chain shares with the offer. The chain may yet fetch more of those
//! entries from another edge, and they are older than the rest. So the orphans are worked out again when it does.

use std::collections::BTreeSet;

use bytes::Bytes;
use tidecast_wire::time::Time;

use super::state::Node;
use super::state::calls::Offer;
use crate::copy::Notes;
use crate::history::edit::Edit;
use crate::history::entry::Place;

impl Node {
    pub(super) fn take_offer(&mut self, after: Place, entries: &[Bytes]) {
        let goes_on = |it: &Offer| it.chain.contains(self.chain.head()) && it.chain.contains(after);
        let earlier = self.calls.offer.take().filter(goes_on);
        let mut offer = earlier.unwrap_or_else(|| Offer::of(self.chain.clone()));
        if offer.chain.contains(after) {
            let lacking = entries.iter().skip((offer.chain.head().slot - after.slot) as usize);
            _ = offer.chain.extend(lacking.cloned());
        }
        self.keep_orphans_of(offer);
    }

    pub(super) fn review_offer(&mut self, now: Time) {
        let has_moved = |it: &mut Offer| it.chain.fork_with(&self.chain) != it.fork;
        if let Some(offer) = self.calls.offer.take_if(has_moved) {
            self.keep_orphans_of(offer);
        }
        if self.has_leader(now) {
            self.calls.offer = None;
        }
    }

    /// The last entry that it has, or has been offered since it had a leader.
    pub(crate) fn offered_head(&self) -> Place {
        self.calls.offer.as_ref().map_or(&self.chain, |offer| &offer.chain).head()
    }

    /// Keeps only what the entries take away. A later entry that nobody has may have undone any grant.
    fn keep_orphans_of(&mut self, Offer { chain, ids, .. }: Offer) {
        self.saver.forget_orphans(&ids);
        let fork = chain.fork_with(&self.chain);
        // An orphan of an earlier fork may be refused, as after a restart, and that must not decide this one.
        let salt = u64::from_le_bytes(*fork.hash.first_chunk().expect("it has 32 bytes"));
        let known = BTreeSet::from_iter(self.saver.notes().orphans.iter().map(|it| it.0.id));
        let mut orphans = chain.orphans(fork, &self.chain);
        orphans.iter_mut().for_each(|(stamp, _)| stamp.id ^= salt);
        orphans.retain(|(it, edit)| !matches!(edit, Edit::Publish(..)) && !known.contains(&it.id));
        let ids = orphans.iter().map(|(stamp, _)| stamp.id).collect();
        self.saver.cut(self.chain.head().slot, Notes { orphans, ..Notes::default() });
        self.calls.offer = Some(Offer { chain, fork, ids });
    }
}
