//! Passes an edge's messages to the parts of the transfer that need them.
//!
//! They may have come in answer to a pass, so nothing here may take them for a sign that the console's own edge lives.

use std::time::Duration;

use tidecast_wire::frame::{self, Frame};
use tidecast_wire::keys::CHANNEL_SUITE;
use tidecast_wire::message::{Message, Notice, ToConsole};
use tidecast_wire::relay::RelayNotice;
use tidecast_wire::time::Time;

use crate::edge_fault::{EdgeFault, check_channel_status};
use crate::event::Event;
use crate::outbox::Outbox;
use crate::transfer::Transfer;

/// The longest that a console waits on an edge's word.
pub(super) const LONGEST_RETRY: Duration = Duration::from_secs(60);
pub(super) const OUT_OF_TURN: EdgeFault = EdgeFault("sent a message out of turn");

/// `announced` keeps an `MC_ANNOUNCE` until the notice that says which channel it is.
pub(super) fn dispatch(
    now: Time,
    message: ToConsole<'_>,
    transfer: &mut Transfer,
    announced: &mut Option<frame::Announce>,
    outbox: &mut Outbox,
) -> Result<(), EdgeFault> {
    match message {
        Message::Hashes { first, bytes } => transfer.hear_hashes(first, bytes, outbox)?,
        Message::Own(Notice::Relay(RelayNotice::Named(relays))) => {
            transfer.fetches.sources.name(now, relays);
            transfer.hurry();
        }
        Message::Own(Notice::Relay(RelayNotice::Renew)) => {
            transfer.fetches.sources.ask_again();
            transfer.hurry();
        }
        Message::Own(Notice::Allowance(allowance)) => outbox.event(Event::Allowance(allowance)),
        Message::Own(Notice::Unavailable(block)) => {
            transfer.fetches.unavailable(now, block, &transfer.ledger);
        }
        Message::Own(Notice::ChannelStatus(status)) => {
            check_channel_status(&status, transfer.status.open_layers.len())?;
            transfer.membership.keyring.refine(now, status.at);
            transfer.take_status(status);
        }
        Message::Own(Notice::Epoch { sequence, start, end }) => {
            transfer.membership.keyring.note_epoch(sequence, start, end);
        }
        Message::Own(Notice::Anchor { channel, sequence, anchor }) => {
            let channel = transfer.membership.channel_at(channel);
            channel.into_iter().for_each(|channel| channel.anchor(sequence, anchor));
        }
        Message::Own(Notice::JoinRefused { channel, retry_after }) => {
            transfer.membership.refused(now, channel, retry_after.min(LONGEST_RETRY), outbox);
        }
        Message::Draft(Frame::Announce(announce)) => {
            if announce.cipher_suite != CHANNEL_SUITE.tls_number() {
                return Err(EdgeFault("announced an unknown cipher suite"));
            }
            *announced = Some(announce);
        }
        Message::Own(Notice::Announced { id, channel, standbys }) => {
            let announce = announced.take().filter(|announce| announce.channel == id);
            let announce =
                announce.ok_or(EdgeFault("named a channel that it had not announced"))?;
            if transfer.membership.announced(channel, announce, &standbys, outbox) {
                transfer.monitor.forget();
            }
        }
        Message::Own(Notice::Sources { channel, sender, standbys }) => {
            if transfer.membership.set_sources(channel, sender, &standbys, outbox) {
                transfer.monitor.forget();
            }
        }
        Message::Draft(Frame::Key(key)) => {
            if transfer.membership.keyed(key, outbox) {
                transfer.monitor.forget();
            }
        }
        Message::Draft(Frame::Join(join)) => {
            transfer.membership.invited(now, &join, outbox);
            transfer.hurry();
        }
        Message::Draft(
            Frame::Leave(frame::Leave { channel, .. }) | Frame::Retire(frame::Retire { channel }),
        ) => transfer.membership.dismissed(now, channel, outbox),
        _ => return Err(OUT_OF_TURN),
    }
    Ok(())
}
