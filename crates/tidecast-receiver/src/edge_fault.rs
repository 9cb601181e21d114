//! What no correct edge would send.

use tidecast_wire::catalogue::{MAX_CHANNELS, Stripe};
use tidecast_wire::message::{ChannelStatus, Offer};

/// An edge sent something that no correct edge would. Hang up and try another.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the edge {0}")]
pub struct EdgeFault(pub(crate) &'static str);

pub(crate) fn check_offer(offer: &Offer) -> Result<(), EdgeFault> {
    let fits = |stripe: &Stripe| {
        let end = stripe.first_block.checked_add(stripe.blocks);
        stripe.blocks > 0
            && end.is_some_and(|end| end <= offer.layout.blocks())
            && (1..1 << 40).contains(&stripe.rate_bps)
    };
    if offer.stripes.len() > MAX_CHANNELS || !offer.stripes.iter().all(fits) {
        return Err(EdgeFault("offered channels that don't fit the object"));
    }
    check_channel_status(&offer.channel_status, offer.stripes.len())
}

pub(crate) fn check_channel_status(
    channel_status: &ChannelStatus,
    channels: usize,
) -> Result<(), EdgeFault> {
    let fits = channel_status.positions.len() == channels;
    if fits { Ok(()) } else { Err(EdgeFault("sent a channel status for other channels")) }
}
