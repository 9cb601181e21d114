//! Saves most of a console's acknowledgements, which would otherwise be most of its packets.
//!
//! - An edge may end what it sends with `AckLater`. The acknowledgement then shares the console's
//!   next packet, which is a report at the latest.
//! - In a long [`Run`] of data, a console acknowledges ever less often while packets keep coming.
//!
//! Only the timer for acknowledgements is held. A gap, or a probe from the edge, still draws one at
//! once. [`AckHold`] is the console's part, and [`AckWait`] the edge's.

mod hold;
mod wait;

use std::time::Duration;

use tidecast_wire::time::Time;

pub(crate) use self::hold::AckHold;
pub(crate) use self::wait::AckWait;
use crate::config::MAX_ACK_DELAY;

/// A packet this large carries data.
const DATA_BYTES: usize = 1000;
/// The time between two acknowledgements is this share of a run's age, up to a limit. So they are
/// prompt while the edge is still finding the rate.
const AGE_PER_STRIDE: u32 = 16;
const LONGEST_STRIDE: Duration = Duration::from_millis(150);
/// The longest that a console waits for a run's next packet before it acknowledges.
const LONGEST_GAP: Duration = Duration::from_millis(80);

/// Packets of data with no long pause between them.
#[derive(Clone, Copy, Default)]
struct Run {
    began: Time,
    last: Time,
}

impl Run {
    /// Notes a packet of data. A `pause` before it begins another run.
    fn note(&mut self, at: Time, pause: Duration) {
        if at - self.last > pause {
            self.began = at;
        }
        self.last = at;
    }

    /// The time between two acknowledgements, once that is longer than QUIC's own.
    fn stride(&self) -> Option<Duration> {
        let stride = ((self.last - self.began) / AGE_PER_STRIDE).min(LONGEST_STRIDE);
        (stride > MAX_ACK_DELAY).then_some(stride)
    }
}
