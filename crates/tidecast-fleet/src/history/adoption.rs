//! Adding another copy's orphans to a history from which an archive is about to be seeded.
//!
//! An edge proposes the orphans of its own copy. Nobody would propose those of the folder's or an old archive's, so they
//! go into the new archive itself, and are in force before any edge serves from it.

use std::collections::BTreeSet;
use std::iter::successors;

use tidecast_wire::ids::Name;

use super::backlog::in_force;
use super::chain::Chain;
use super::edit::Edit;
use super::entry::{Appendix, Body, Verdict, next_id};
use super::since::Since;
use crate::codec;
use crate::error::Rejection;

impl Chain {
    /// Decides each orphan of the `loser` in an entry of its own, if the time of day is `now` in seconds since 1970.
    /// Returns the titles that are left out because this history's format can't hold them.
    pub fn adopt_orphans_of(&mut self, loser: &Self, now: u64) -> BTreeSet<Name> {
        let orphans = loser.orphans(loser.fork_with(self), self);
        let (mut indexes, mut left_out) = (loser.indexes_of(&orphans), BTreeSet::new());
        for (stamp, edit) in orphans {
            let (state, id, slot) = (self.state(), stamp.id, stamp.seen.slot);
            if state.decided.get(&id).is_some() {
                continue;
            }
            let mut appendix = Appendix { fleet_time: state.fleet_time, ..Appendix::default() };
            appendix.first_made.extend(stamp.began.map(|time| (id, time)));
            let decided = match edit {
                Edit::Publish(name, _) if edit.format() > state.format => {
                    left_out.insert(name.owner().unwrap_or(name));
                    continue;
                }
                Edit::Publish(name, title) => state.list_again(name, title, slot, None).map(|it| {
                    appendix.indexes.extend(indexes.remove(&id));
                    vec![Verdict::Reinstated(it)]
                }),
                restriction => {
                    let embargo = restriction.embargo();
                    let banned = Since { slot, time: stamp.began };
                    state.take_back(restriction, banned, Some(now)).inspect_err(|rejection| {
                        if matches!(rejection, Rejection::UnknownTitle(_)) {
                            appendix.missed.extend(embargo.map(|until| (id, until)));
                        }
                    })
                }
            };
            let verdicts = decided.unwrap_or_else(|it| vec![Verdict::refusal(it, state.format)]);
            appendix.in_force = in_force(verdicts.iter(), &state.catalogue);
            let ids = successors(Some(id), |id| Some(next_id(*id)));
            self.push_repeatably(Body::Verdicts(ids.zip(verdicts).collect()), appendix);
        }
        left_out
    }

    /// A seeding that is run again must write the same bytes, so the nonce is a hash of all that it seals.
    fn push_repeatably(&mut self, body: Body, appendix: Appendix) {
        let hash = blake3::hash(&codec::encode(&(self.head(), &body, &appendix)));
        let nonce = *hash.as_bytes().first_chunk().expect("a hash is longer");
        self.push(self.seal_with(body, appendix, nonce)).expect("it was just sealed");
    }
}
