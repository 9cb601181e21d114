//! What no correct edge would send.

use tidecast_wire::message::{ChannelStatus, Offer};

/// An edge sent something that no correct edge would. Hang up and try another.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[error("the edge {0}")]
pub struct EdgeFault(pub(crate) &'static str);

pub(crate) fn check_offer(offer: &Offer) -> Result<(), EdgeFault> {
    let misfit = |_| EdgeFault("offered channels that don't fit the object");
    offer.plan.check(&offer.layout).map_err(misfit)?;
    check_channel_status(&offer.channel_status, offer.plan.channels.len())
}

pub(crate) fn check_channel_status(
    channel_status: &ChannelStatus,
    channels: usize,
) -> Result<(), EdgeFault> {
    let fits = channel_status.open_layers.len() == channels;
    if fits { Ok(()) } else { Err(EdgeFault("sent a channel status for other channels")) }
}
