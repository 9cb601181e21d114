//! Decides which channel is to bring what is needed.

use tidecast_wire::ids::ChannelIndex;

use super::Transfer;
use crate::policy::{choose_channel, is_top_up};

impl Transfer {
    /// The channel that brings most of what is needed. It leaves a last trifle to unicast.
    pub(super) fn best_channel(&mut self) -> Option<ChannelIndex> {
        let (current, channels) = (self.membership.index(), &self.membership.plan().channels);
        if let Some(range) = current.map(|index| &channels[usize::from(index)])
            && self.status.spare_unicast
            && is_top_up(self.ledger.needed_from(range), range.len(), self.layout.length())
        {
            self.ledger.leave_to_unicast(range);
        }
        let needed = channels.iter().map(|range| self.ledger.needed_from(range).0);
        let choices: Vec<_> = self.status.open_layers.iter().copied().zip(needed).collect();
        choose_channel(&choices, current, self.gateway.leaves_fast != Some(false))
    }
}
