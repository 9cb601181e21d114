//! Decides when a copy is known to be unwanted.
//!
//! That a catalogue lacks a title does not show it, since the archive may have been seeded from an old
//! copy of the history. So a whole copy goes only once the withdrawal of its title is
//! confirmed, or if this process saw its publish come to nothing. A restart can only keep more.

use std::time::Duration;

use tidecast_wire::catalogue::{EPOCH_LEAD, EPOCH_LENGTH};
use tokio::time::Instant;

/// How long a partial copy outlives its publish, for the client to come back or the log to list it.
const PARTIAL_GRACE: Duration = Duration::from_secs(5);
/// A whole copy may have counted toward a majority, for a publish that is still being committed.
const WHOLE_GRACE: Duration = EPOCH_LEAD.saturating_add(EPOCH_LENGTH.saturating_mul(2));

/// What the catalogue says of an object.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Listing {
    /// A title uses it, by the confirmed or by the committed catalogue.
    Listed,
    /// Only withdrawn titles do.
    Withdrawn,
    /// A title has its bytes, but this edge need not have this copy.
    InDoubt,
    /// No title names it.
    Absent,
}

/// What this process has seen of a copy's use.
#[derive(Debug)]
pub(crate) struct Retention {
    /// Whether this process received it for a publish that no log can have listed yet.
    is_pending: bool,
    /// When a publish last kept it, or the edge started. `None` once the catalogue has listed it.
    unlisted_since: Option<Instant>,
}

impl Retention {
    pub fn new(is_whole: bool) -> Self {
        Self { is_pending: !is_whole, unlisted_since: None }
    }

    /// Notes that a publish has let go of it.
    pub fn released(&mut self, now: Instant) {
        self.unlisted_since = Some(now);
    }

    /// Takes in what a catalogue says.
    pub fn review(&mut self, listing: Listing) {
        self.is_pending &= listing != Listing::Listed;
        self.unlisted_since.take_if(|_| listing == Listing::Listed);
    }

    /// Whether the copy should go, by the current catalogue.
    pub fn is_spent(&self, now: Instant, listing: Listing, is_whole: bool) -> bool {
        let is_unwanted = match listing {
            Listing::Listed => false,
            _ if !is_whole => true,
            Listing::Withdrawn => true,
            Listing::InDoubt => false,
            Listing::Absent => self.is_pending,
        };
        let grace = if is_whole { WHOLE_GRACE } else { PARTIAL_GRACE };
        is_unwanted && self.unlisted_since.is_none_or(|since| now - since >= grace)
    }
}

#[cfg(test)]
mod tests {
    use super::Listing::{Absent, InDoubt, Listed, Withdrawn};
    use super::*;

    /// Whether a whole copy goes in the end, after catalogues that list it so.
    fn goes(was_found: bool, catalogues: &[Listing]) -> bool {
        let (mut retention, start) = (Retention::new(was_found), Instant::now());
        retention.released(start);
        catalogues.iter().for_each(|listing| retention.review(*listing));
        retention.is_spent(start + WHOLE_GRACE, *catalogues.last().unwrap(), true)
    }

    #[test]
    fn a_whole_copy_goes_if_it_is_withdrawn_or_its_publish_came_to_nothing() {
        assert!(goes(false, &[Absent]));
        assert!(goes(true, &[Withdrawn]));
        assert!(goes(true, &[Listed, InDoubt, Withdrawn]));
        assert!(goes(true, &[Absent, Listed, Withdrawn]));
    }

    #[test]
    fn a_whole_copy_stays_if_its_publish_may_be_lost_or_its_withdrawal_is_not_confirmed() {
        assert!(!goes(true, &[Absent]));
        assert!(!goes(false, &[Listed, Absent]));
        assert!(!goes(true, &[InDoubt]) && !goes(false, &[InDoubt]));
    }
}
