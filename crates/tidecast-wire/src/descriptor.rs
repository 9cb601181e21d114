//! Everything that decides a channel's bytes, and the ID and secrets that are derived from it.
//!
//! A key is derived from the descriptor's hash, so it can never meet another object, stripe, code
//! or packet format. Under one descriptor a packet number has one content. Together these rule out
//! nonce reuse, whichever edges send and whatever they have forgotten.

use crate::catalogue::{Epoch, Stripe, Title};
use crate::ids::{ChannelId, ChannelIndex};
use crate::keys::{CHANNEL_SUITE, ChannelKey};
use crate::layout::Layout;
pub use crate::numbering::{Numbering, USABLE_SYMBOLS};
pub use crate::packet::reference_digest;
use crate::secret::Secret;

/// The version of the packet format, the numbering and the erasure code.
pub const FORMAT_VERSION: u64 = 1;

/// One channel of a title. Only edges have it: its hash is secret.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Descriptor {
    layout: Layout,
    stripe: Stripe,
    numbering: Numbering,
    hash: Secret,
    channel_id: ChannelId,
}

impl Descriptor {
    /// The descriptor of one of the title's stripes.
    ///
    /// Before sending, check that [`reference_digest`] gives [`Title::reference`] in this build.
    pub fn new(title: &Title, channel: ChannelIndex) -> Self {
        let (layout, stripe) = (title.layout, title.stripes[usize::from(channel)]);
        let numbering = Numbering::new(&layout, &stripe);
        let integers = [
            FORMAT_VERSION,
            CHANNEL_SUITE.tls_number().into(),
            layout.length(),
            layout.block_log2().into(),
            layout.symbol_size() as u64,
            USABLE_SYMBOLS as u64,
            channel.into(),
            stripe.first_block.into(),
            stripe.blocks.into(),
            stripe.rate_bps,
            numbering.laps_per_epoch(),
        ]
        .map(u64::to_be_bytes);
        let parts: [&[u8]; _] = [
            title.incarnation.expose(),
            &layout.object().0,
            &title.reference,
            integers.as_flattened(),
        ];
        let hash = derive("tidecast 1 descriptor", &parts);
        let [a, b, c, d, e, f, g, h, ..] =
            *derive("tidecast 1 channel id", &[hash.expose()]).expose();
        Self { layout, stripe, numbering, hash, channel_id: ChannelId([a, b, c, d, e, f, g, h]) }
    }

    /// The object.
    pub fn layout(&self) -> &Layout {
        &self.layout
    }

    /// The blocks that the channel loops over.
    pub fn stripe(&self) -> &Stripe {
        &self.stripe
    }

    /// The channel's packet numbers.
    pub fn numbering(&self) -> Numbering {
        self.numbering
    }

    /// How many laps each key epoch owns.
    pub fn laps_per_epoch(&self) -> u64 {
        self.numbering.laps_per_epoch()
    }

    /// What the channel's packets carry in place of a connection ID.
    pub fn channel_id(&self) -> ChannelId {
        self.channel_id
    }

    /// The secret for header protection, which is the same in every epoch.
    pub fn header_secret(&self) -> Secret {
        derive("tidecast 1 header secret", &[self.hash.expose()])
    }

    /// The secret for packet protection in one epoch.
    pub fn secret(&self, epoch: &Epoch) -> Secret {
        let sequence = epoch.sequence.to_be_bytes();
        derive("tidecast 1 channel secret", &[self.hash.expose(), epoch.secret.expose(), &sequence])
    }

    /// Both secrets for one epoch, and the numbers that they apply to.
    pub fn key(&self, epoch: &Epoch) -> ChannelKey {
        ChannelKey {
            channel: self.channel_id,
            header_secret: self.header_secret(),
            secret: self.secret(epoch),
            sequence: epoch.sequence,
            from_packet_number: self.numbering.first_number(epoch.sequence),
        }
    }
}

/// BLAKE3's key derivation. Every context has parts of fixed lengths, so they need no framing.
pub(crate) fn derive(context: &str, parts: &[&[u8]]) -> Secret {
    let mut hasher = blake3::Hasher::new_derive_key(context);
    for part in parts {
        hasher.update(part);
    }
    Secret::new(hasher.finalize().into())
}
