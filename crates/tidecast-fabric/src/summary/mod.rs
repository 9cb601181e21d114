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
mod link;
mod mail;
mod neighbours;
mod pulse;
mod tally;
#[cfg(test)]
mod tests;

pub use self::arrived::{Arrived, PacketCount};
pub use self::lines::SummaryLines;
pub use self::link::LinkTotals;
pub(crate) use self::mail::{LineEvent, Mailbox, Membership, ToLines, ToSwitch};
pub(crate) use self::tally::{FlowTallies, SLICE, TALLY_ALLOWANCE, Tally, TallyReport};
use crate::{LineKind, Link, Rival};

impl LineKind {
    /// Whether a line of this kind can be told of multicast in summaries. Any other setting has to
    /// be modelled packet by packet.
    pub fn can_be_summarised(&self) -> bool {
        let Self { delay, loss, burst, multicast, bucket, buffer, .. } = *self;
        let Self { max_groups, max_entries, join_delay, leave_delay, igmp_loss, .. } = *self;
        // An access point that converts multicast is only a second bottleneck.
        let wifi = self.wifi.filter(|wifi| wifi.basic_rate_bps.is_none());
        let line = Self { delay, loss, burst, multicast, bucket, buffer, wifi, ..Self::default() };
        *self == Self { max_groups, max_entries, join_delay, leave_delay, igmp_loss, ..line }
    }
}

impl Link {
    /// Whether a fluid can stand in for this link.
    pub fn can_be_summarised(&self) -> bool {
        !self.lower_effort && self.neighbours.iter().all(|it| it.control == Rival::Cubic)
    }
}
