//! Takes in what a relay says. Nothing that it says can do more than send the console elsewhere.

use tidecast_wire::message::{Message, Notice, ToConsole};
use tidecast_wire::relay::RelayNotice;
use tidecast_wire::time::Time;

use super::DownloadState;
use crate::blocks::{RelayFault, Source, Sources};

impl DownloadState {
    pub(crate) fn sources(&mut self) -> Option<&mut Sources> {
        self.transfer.as_mut().map(|transfer| &mut transfer.fetches.sources)
    }

    /// Whether a relay is bringing it blocks.
    pub(crate) fn is_relayed(&self, now: Time) -> bool {
        self.transfer.as_ref().is_some_and(|transfer| transfer.is_relayed(now))
    }

    /// Takes in a message on the connection of one dial, or why that has ended.
    pub(crate) fn hear_relay(
        &mut self,
        now: Time,
        dial: u32,
        heard: Result<ToConsole<'_>, RelayFault>,
    ) {
        let Some(transfer) = &mut self.transfer else { return };
        let sources = &mut transfer.fetches.sources;
        if matches!(heard, Ok(Message::Block { .. })) && sources.resume(now, dial) {
            transfer.hurry();
        }
        if transfer.fetches.sources.relay().is_none_or(|(current, _)| current != dial) {
            return transfer.fetches.sources.hang_up(dial);
        }
        let outcome = heard.and_then(|message| match message {
            Message::Block { block, offset, bytes } => transfer
                .hear_block(now, (Source::Relay(dial), block, offset), bytes, &mut self.outbox)
                .map_err(|_| RelayFault::Lied),
            Message::Own(Notice::Relay(RelayNotice::Accepted)) => {
                transfer.fetches.sources.accepted(now);
                transfer.hurry();
                Ok(())
            }
            Message::Own(Notice::Refused { .. } | Notice::Unavailable(_)) => {
                Err(RelayFault::Unavailable)
            }
            _ => Err(RelayFault::Lied),
        });
        if let Err(fault) = outcome {
            transfer.fetches.sources.fail(now, fault);
            transfer.hurry();
        }
    }
}
