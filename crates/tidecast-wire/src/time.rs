//! Points in time. The protocol never reads a clock: its callers pass these in.

use std::ops::{Add, AddAssign, Sub};
use std::time::Duration;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};

use crate::refusal::Refusal;

macro_rules! point_in_time {
    ($(#[$doc:meta])* $name:ident) => {
        $(#[$doc])*
        #[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
        #[derive(Encode, Decode)]
        #[cbor(transparent)]
        pub struct $name(pub Duration);

        impl Add<Duration> for $name {
            type Output = Self;
            fn add(self, span: Duration) -> Self {
                Self(self.0.saturating_add(span))
            }
        }

        impl AddAssign<Duration> for $name {
            fn add_assign(&mut self, span: Duration) {
                *self = *self + span;
            }
        }

        /// Saturates at the clock's origin.
        impl Sub<Duration> for $name {
            type Output = Self;
            fn sub(self, span: Duration) -> Self {
                Self(self.0.saturating_sub(span))
            }
        }

        /// Saturates at zero.
        impl Sub for $name {
            type Output = Duration;
            fn sub(self, earlier: Self) -> Duration {
                self.0.saturating_sub(earlier.0)
            }
        }
    };
}

point_in_time! {
    /// A reading of this machine's own clock, which never goes back and counts while the process is stopped.
    Time
}

point_in_time! {
    /// A reading of the clock that the fleet shares. Key epochs start and end by it.
    FleetTime
}

/// The bounds of the present time, in seconds since 1970.
#[derive(Clone, Copy, Debug)]
pub struct TimeOfDay {
    /// Titles are released by this, and tokens become valid.
    pub earliest: u64,
    /// Tokens expire by this.
    pub latest: u64,
}

impl TimeOfDay {
    /// What `check` says of a token, if it says the same at both bounds.
    pub fn judge(self, check: impl Fn(u64) -> Result<(), Refusal>) -> Result<(), Refusal> {
        let verdict = check(self.earliest);
        if verdict == check(self.latest) { verdict } else { Err(Refusal::ClocksDisagree) }
    }
}
