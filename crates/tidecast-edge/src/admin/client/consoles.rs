//! Revoking consoles, and letting them back in.

use tidecast_fleet::{Edit, Outcome, RestOfList, Stamp, Standing};
use tidecast_wire::ids::ConsoleId;

use super::{BATCH, Client};
use crate::admin::Error;
use crate::admin::protocol::{Edited, Head, Lockout, Request, Revocations};

/// A ban that is in force, though its consoles may still have keys.
#[derive(Clone, Copy, Debug)]
pub struct Ban {
    stamp: Stamp,
    outcome: Outcome,
}

impl Client {
    /// Removes consoles, and returns the first key epoch that locks them out.
    pub fn revoke(&self, consoles: Vec<ConsoleId>) -> Result<u64, Error> {
        let (epoch, is_confirmed) = self.await_lockout(self.begin_revoking(&consoles)?)?;
        if is_confirmed { Ok(epoch) } else { Err(Error::InForce) }
    }

    /// The first step of [`Self::revoke`], which returns once the ban is in force.
    ///
    /// It is tried for 90 s, even with every edge down.
    pub fn begin_revoking(&self, consoles: &[ConsoleId]) -> Result<Ban, Error> {
        let mut last = None;
        for (batch, rest) in parts(consoles, true) {
            last = Some(self.revoke_batch(batch, rest)?);
        }
        // Entries are confirmed in order, so the last speaks for all.
        last.ok_or_else(|| Error::Refused("no console was named".into()))
    }

    /// A command that is still running has the last word, so it asks again if another came between.
    fn revoke_batch(&self, consoles: &[ConsoleId], rest: Option<RestOfList>) -> Result<Ban, Error> {
        loop {
            let stamp = self.ask_all::<Head>(Request::Head {})?.stamp();
            let request =
                Request::Revoke { stamp, consoles: consoles.to_vec(), rest: rest.clone() };
            // No one edge that hangs can delay a short list. A long one would fill the operator's line.
            match if consoles.len() < BATCH { self.ask_all(request) } else { self.ask(request) } {
                Err(Error::Overtaken(_)) => {}
                outcome => return outcome.map(|outcome| Ban { stamp, outcome }),
            }
        }
    }

    /// The second step, which takes up to 15 s. It returns the epoch, and whether the ban is confirmed by then.
    pub fn await_lockout(&self, Ban { stamp, outcome }: Ban) -> Result<(u64, bool), Error> {
        let request = Request::AwaitLockout { revocation: outcome.position, stamp: Some(stamp) };
        let Lockout { epoch, is_confirmed } = self.ask_all(request)?;
        Ok((epoch, is_confirmed || outcome.standing == Standing::Confirmed))
    }

    /// The consoles that are revoked, in order of identity.
    pub fn revocations(&self) -> Result<Vec<ConsoleId>, Error> {
        let mut all = Vec::new();
        loop {
            let after = all.last().cloned();
            let Revocations { consoles } = self.ask(Request::Revocations { after })?;
            if consoles.is_empty() {
                return Ok(all);
            }
            all.extend(consoles);
        }
    }

    /// Whether one console is revoked.
    pub fn is_revoked(&self, console: &ConsoleId) -> Result<bool, Error> {
        let Revocations { consoles } = self.ask(Request::IsRevoked { console: console.clone() })?;
        Ok(!consoles.is_empty())
    }

    /// Whether everything that an edit names has been changed before, which tells a repeat from a slip.
    pub fn has_edited(&self, edit: Edit) -> Result<bool, Error> {
        self.ask(Request::HasEdited { edit }).map(|Edited { has }| has)
    }

    /// Lets consoles back in.
    pub fn unrevoke(&self, consoles: &[ConsoleId]) -> Result<(), Error> {
        let (first, mut last) = (self.stamp()?, Ok(()));
        for (consoles, rest) in parts(consoles, false) {
            let consoles = consoles.to_vec();
            last = self.change(Request::Unrevoke { stamp: first.another(), consoles, rest });
            if !matches!(last, Ok(()) | Err(Error::Waiting)) {
                break;
            }
        }
        last
    }
}

/// The edits that a list takes, each with what is left after it.
fn parts(
    list: &[ConsoleId],
    revokes: bool,
) -> impl Iterator<Item = (&[ConsoleId], Option<RestOfList>)> {
    list.chunks(BATCH).zip(1..).map(move |(part, sent)| {
        let consoles = list.len().saturating_sub(sent * BATCH) as u64;
        let last = list.last().filter(|_| consoles > 0).cloned();
        (part, last.map(|last| RestOfList { revokes, consoles, last }))
    })
}
