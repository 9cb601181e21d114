//! Saves most of a console's acknowledgements, which would otherwise be most of its packets. The
//! edge says when it can do without them:
//!
//! - It may end a small flight with `AckLater`. The acknowledgement then shares the console's next
//!   packet, which is a report at the latest.
//! - While its controller coasts at a steady rate, it says `Coasting`. The console then acknowledges
//!   once in each [`STRIDE`] for as long as packets keep coming.
//!
//! Only the timer for acknowledgements is held. A gap, or a probe from the edge, still draws one at
//! once. [`AckHold`] is the console's part, and [`AckWait`] the edge's.

mod hold;
mod wait;

use std::time::Duration;

pub(crate) use self::hold::AckHold;
pub(crate) use self::wait::AckWait;

/// The time between two acknowledgements while the edge coasts.
pub(crate) const STRIDE: Duration = Duration::from_millis(200);
/// The longest that a console then waits for another packet before it acknowledges.
const LONGEST_GAP: Duration = Duration::from_millis(80);
/// The longest that it waits after `AckLater`. A report comes sooner.
const LONGEST_HOLD: Duration = Duration::from_secs(7);
/// A packet this large carries data.
const DATA_BYTES: usize = 1000;
