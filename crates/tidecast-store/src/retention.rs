//! Decides when a copy is known to be unwanted.
//!
//! That a catalogue lacks a title does not show it, since the log may have lost the publish, and the
//! copy may then be one of the last. So a whole copy goes only if the log is sure that its title is
//! withdrawn, or if this process saw its publish come to nothing. A restart can only keep more.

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
    /// A title uses it.
    Listed,
    /// Only withdrawn titles do.
    Withdrawn,
    /// None uses it, but the log may have lost a publish of it.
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
    pub fn review(&mut self, listing: Listing, is_held: bool) {
        self.is_pending &= listing != Listing::Listed && !is_held;
        self.unlisted_since.take_if(|_| listing == Listing::Listed);
    }

    /// Whether the copy should go, by the current catalogue of a fleet that is not held.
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

    /// Whether a whole copy goes in the end, after catalogues that list it so and are held or not.
    fn goes(was_found: bool, catalogues: &[(Listing, bool)]) -> bool {
        let (mut retention, start) = (Retention::new(was_found), Instant::now());
        retention.released(start);
        catalogues.iter().for_each(|&(listing, is_held)| retention.review(listing, is_held));
        retention.is_spent(start + WHOLE_GRACE, catalogues.last().unwrap().0, true)
    }

    #[test]
    fn a_whole_copy_goes_if_it_is_withdrawn_or_its_publish_came_to_nothing() {
        assert!(goes(false, &[(Absent, false)]));
        assert!(goes(true, &[(Withdrawn, false)]));
        assert!(goes(true, &[(Listed, true), (Withdrawn, true), (Withdrawn, false)]));
        assert!(goes(true, &[(Absent, true), (Listed, false), (Withdrawn, false)]));
    }

    #[test]
    fn a_whole_copy_stays_if_the_log_may_have_lost_its_publish() {
        assert!(!goes(true, &[(Absent, false)]));
        assert!(!goes(false, &[(Listed, false), (Absent, false)]));
        assert!(!goes(false, &[(Absent, true), (Absent, false)]));
        assert!(!goes(true, &[(InDoubt, true), (InDoubt, false)]));
        assert!(!goes(true, &[(InDoubt, false)]) && !goes(false, &[(InDoubt, false)]));
    }
}
