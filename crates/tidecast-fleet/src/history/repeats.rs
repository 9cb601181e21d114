//! Storing a repeated list of consoles in a bit for each.
//!
//! A console that an edit leaves as it was can't simply be left out, since the edit must still defeat an older one.

use std::collections::BTreeSet;

use tidecast_wire::ids::ConsoleId;

use super::edit::Edit;
use super::entry::{Repeats, Verdict};
use super::guard::Subject;
use super::state::State;
use crate::codec;

/// Names that take less than this stay, since finding their bits takes a walk through the consoles.
const LEAST_BYTES: usize = 4096;

impl Repeats {
    /// Takes them out of the verdicts that follow a state, if that saves room.
    pub(super) fn take(verdicts: &mut [(u64, Verdict)], before: &State) -> Option<Self> {
        let (mut same, mut changed) = (BTreeSet::new(), BTreeSet::new());
        for (consoles, revokes) in lists(verdicts)? {
            // The last stays, since it tells that a long list is finished.
            changed.extend(consoles.last().cloned());
            for console in consoles.iter() {
                let is_same = before.catalogue.revoked.contains(console) == revokes
                    && before.guard.last(&Subject::Console(console.clone())).any > 0;
                if is_same { &mut same } else { &mut changed }.insert(console.clone());
            }
        }
        same.retain(|console| !changed.contains(console));
        let bytes: usize = same.iter().map(|console| console.as_str().len()).sum();
        let (first, last) = same.first().zip(same.last()).filter(|_| bytes >= LEAST_BYTES)?;
        let (mut bits, mut rest) = (Vec::new(), same.iter().peekable());
        for (nth, console) in before.guard.consoles(first).take_while(|it| *it <= last).enumerate()
        {
            bits.resize(nth / 8 + 1, 0);
            bits[nth / 8] |= u8::from(rest.next_if_eq(&console).is_some()) << (nth % 8);
        }
        if bits.len() >= bytes {
            return None;
        }
        for (consoles, _) in lists(verdicts)? {
            consoles.retain(|console| !same.contains(console));
        }
        Some(Self { first: first.clone(), bits: bits.into() })
    }

    /// The edits that they stand for.
    pub(super) fn edits(&self, before: &State) -> [Edit; 2] {
        let bits = self.bits.iter().flat_map(|byte| (0..8).map(move |nth| byte >> nth & 1 == 1));
        let named = before.guard.consoles(&self.first).zip(bits).filter(|(_, is_named)| *is_named);
        let (revoked, others) =
            named.map(|(it, _)| it.clone()).partition(|it| before.catalogue.revoked.contains(it));
        [Edit::Revoke(revoked), Edit::Unrevoke(others)]
    }
}

impl State {
    /// How many bytes an edit of a list would add to the history.
    pub(crate) fn stored_bytes(&self, edit: &Edit) -> usize {
        let mut verdicts = [(0, Verdict::Made(edit.clone()))];
        codec::encode(&Repeats::take(&mut verdicts, self)).len() + codec::encode(&verdicts).len()
    }
}

/// Each list, and whether it revokes. An entry that reinstates one is left as it is.
fn lists(verdicts: &mut [(u64, Verdict)]) -> Option<Vec<(&mut Vec<ConsoleId>, bool)>> {
    let mut lists = Vec::new();
    for (_, verdict) in verdicts {
        match verdict {
            Verdict::Made(Edit::Revoke(consoles)) => lists.push((consoles, true)),
            Verdict::Made(Edit::Unrevoke(consoles)) => lists.push((consoles, false)),
            Verdict::Reinstated(Edit::Revoke(_)) => return None,
            _ => {}
        }
    }
    Some(lists)
}
