//! Takes up an edge's offer: the first, which names the object, and each later edge's.

use std::time::Duration;

use tidecast_wire::catalogue::MAX_CHANNELS;
use tidecast_wire::frame::{self, Frame};
use tidecast_wire::message::{MAX_GRANTS, Offer};
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;

use super::DownloadState;
use crate::edge_fault::{EdgeFault, check_offer};
use crate::event::Event;
use crate::outbox::{Command, Output};

impl DownloadState {
    pub(super) fn offered(&mut self, now: Time, offer: Box<Offer>) -> Result<(), EdgeFault> {
        check_offer(&offer)?;
        self.note_offer();
        match &mut self.transfer {
            None if self.offer.is_none() => {
                if let Some(lineage) = offer.lineage.clone() {
                    self.outbox.event(Event::Lineage(lineage));
                }
                self.outbox.push(Output::Opened(offer.layout));
                self.opened = Some(offer.layout);
                self.offer = Some((now, offer));
            }
            None if self
                .offer
                .as_ref()
                .is_some_and(|(_, first)| first.layout.coded() == offer.layout.coded()) =>
            {
                self.offer = Some((now, offer))
            }
            None => self.refused(now, Refusal::Replaced, Duration::ZERO),
            Some(transfer) if transfer.layout.coded() != offer.layout.coded() => {
                self.refused(now, Refusal::Replaced, Duration::ZERO);
            }
            Some(transfer) => {
                // The other address family has other groups, and may take another path.
                let is_same = self.is_ipv6 == offer.is_ipv6();
                transfer.follow(now, &offer, is_same, &mut self.outbox);
                self.take_up(now, *offer);
            }
        }
        Ok(())
    }

    pub(super) fn take_up(&mut self, now: Time, offer: Offer) {
        let (Some(transfer), Some((_, offered))) = (&mut self.transfer, &mut self.connection)
        else {
            return;
        };
        (*offered, self.outbox.connected) = (true, true);
        self.is_ipv6 = offer.is_ipv6();
        self.outbox.commands.extend([Command::Admitted, Command::LearnEdges(offer.edges)]);
        self.outbox.send_with_next(Frame::Limits(frame::Limits {
            sequence: 1,
            ipv4_allowed: self.settings.multicast,
            ipv6_allowed: self.settings.multicast,
            max_aggregate_rate_kibps: (offer.fastest_line_bps / 1024).saturating_mul(4),
            max_channel_ids: MAX_CHANNELS as u64,
            max_joined_count: MAX_GRANTS as u64,
        }));
        transfer.membership.keyring.anchor(now, offer.now);
        transfer.take_status(offer.channel_status);
        // This goes before the join, which an edge that is out of CPU refuses to a newcomer.
        self.reporter.tell_of_earlier_edges(0, &mut self.outbox);
        transfer.membership.reconnected(now, &mut self.outbox);
        transfer.fetches.sources.repeat_question();
        self.reporter.start(now);
        self.stall.start(now);
    }
}
