//! Lines that are told of multicast in counts, so that one host can hold a hundred thousand fast ones.
//!
//! Every packet still crosses the shared links, on its edge's host. That host tallies what reaches
//! each link's lines in each slice of time, and sends the tallies on in place of the packets. A line
//! takes them as a fluid, through the same queue as its unicast packets, which stay real.

mod arrived;
mod downlink;
mod feeds;
mod home;
mod lines;
mod mail;
mod pulse;
mod tally;
#[cfg(test)]
mod tests;

pub use self::arrived::{Arrived, PacketCount};
pub use self::lines::SummaryLines;
pub(crate) use self::mail::{LineEvent, Mailbox, Membership, ToLines, ToSwitch};
pub(crate) use self::tally::{FlowTallies, SLICE, TALLY_ALLOWANCE, Tally, TallyReport};
use crate::LineKind;

impl LineKind {
    /// Whether a line of this kind can be told of multicast in summaries. Any other setting has to
    /// be modelled packet by packet.
    pub fn can_be_summarised(&self) -> bool {
        let Self { delay, loss, burst, multicast, bucket, buffer, .. } = *self;
        let Self { max_groups, max_entries, join_delay, leave_delay, igmp_loss, .. } = *self;
        let line = Self { delay, loss, burst, multicast, bucket, buffer, ..Self::default() };
        *self == Self { max_groups, max_entries, join_delay, leave_delay, igmp_loss, ..line }
    }
}
