//! Companion channels: parity across a stripe's blocks, which only lossy consoles join.
//!
//! A stripe is cut into windows, and each window's parity goes out while the channel passes it.
//! As on any channel, a key and a packet number have one content. The companion's secrets are
//! derived from its channel's, and from all else that decides its bytes.

mod decoder;
mod protection;
mod sealer;
mod sums;
mod window;

pub use decoder::{Rebuilt, WindowDecoder};
pub use protection::Protection;
pub use sealer::CompanionSealer;
pub use sums::ParitySums;
pub use window::Window;

use bytes::BufMut;

use crate::catalogue::Stripe;
use crate::descriptor::derive;
use crate::ids::{BlockIndex, ChannelId};
use crate::keys::ChannelKey;
use crate::layout::Layout;
use crate::numbering::MAX_EPOCH_NUMBERS;
use crate::packet::{DATAGRAM_TO_END, FRAMING_LEN, stream_id};
use crate::secret::Secret;
use crate::varint::WireError;

/// Parity is worth its time on the line if one symbol in this many saves one by unicast.
pub const UNICAST_COST: u32 = 16;

/// The version of companions' windows, code, numbers and frames.
const VERSION: u64 = 1;

/// One companion of one channel.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Companion {
    layout: Layout,
    stripe: Stripe,
    protection: Protection,
    windows: u32,
    /// The packet numbers that each window owns.
    stride: u32,
}

/// A parity symbol that came on a companion.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Parity<'a> {
    /// The window that it is of.
    pub window: Window,
    /// Its place among the window's parity symbols.
    pub index: u32,
    /// The symbol.
    pub bytes: &'a [u8],
}

impl Companion {
    /// The companion of a stripe, which must lie within the object.
    pub fn new(layout: &Layout, stripe: &Stripe, protection: Protection) -> Self {
        let block_bits = layout.source_symbols(0) as u64 * layout.packet_bits();
        let in_time =
            stripe.rate_bps.saturating_mul(protection.window_time().as_secs()) / block_bits;
        let longest = in_time.min(protection.window_bytes() >> layout.block_log2()).max(1) as u32;
        let windows = stripe.blocks.div_ceil(longest);
        let block_count = stripe.blocks.div_ceil(windows);
        let stride =
            Window { layout: *layout, protection, first_block: 0, block_count }.parity_symbols();
        Self { layout: *layout, stripe: *stripe, protection, windows, stride }
    }

    /// Its strength.
    pub fn protection(&self) -> Protection {
        self.protection
    }

    /// What it sends, in whole IPv4 packets.
    pub fn rate_bps(&self) -> u64 {
        let window = self.window(0);
        self.stripe.rate_bps / u64::from(window.symbols()) * u64::from(window.parity_symbols())
    }

    /// Whether a block is in its stripe.
    pub fn covers(&self, block: BlockIndex) -> bool {
        self.stripe.range().contains(&block)
    }

    /// The window that a block of the stripe is in.
    pub fn window_of(&self, block: BlockIndex) -> Window {
        self.window(self.window_number(block))
    }

    /// The window that the channel passes after this one.
    pub fn window_after(&self, window: &Window) -> Window {
        self.window((self.window_number(window.first_block) + 1) % self.windows)
    }

    /// The companion's key for the epoch of one of its channel's keys.
    pub fn key(&self, channel_key: &ChannelKey) -> ChannelKey {
        let integers =
            [VERSION, self.protection.percent().into(), self.windows.into(), self.stride.into()]
                .map(u64::to_be_bytes);
        let derive = |context, secret: &Secret| {
            derive(context, &[secret.expose(), sealer::reference_digest(), integers.as_flattened()])
        };
        let [a, b, c, d, e, f, g, h, ..] =
            *derive("tidecast 1 companion id", &channel_key.header_secret).expose();
        ChannelKey {
            channel: ChannelId([a, b, c, d, e, f, g, h]),
            header_secret: derive("tidecast 1 companion header secret", &channel_key.header_secret),
            secret: derive("tidecast 1 companion secret", &channel_key.secret),
            sequence: channel_key.sequence,
            from_packet_number: channel_key.sequence.saturating_mul(MAX_EPOCH_NUMBERS),
        }
    }

    /// The symbol in an opened payload, if its frame is the one that its number calls for.
    pub fn read<'a>(&self, number: u64, payload: &'a [u8]) -> Result<Parity<'a>, WireError> {
        let in_epoch = (number % MAX_EPOCH_NUMBERS) as u32;
        let (window_number, index) = (in_epoch / self.stride, in_epoch % self.stride);
        let window = (window_number < self.windows).then(|| self.window(window_number));
        let window = window.filter(|window| index < window.parity_symbols());
        let window = window.ok_or(WireError::Invalid("the packet number names no symbol"))?;
        match payload.strip_prefix(&framing(&window, index)) {
            Some(bytes) if bytes.len() == self.layout.symbol_size() => {
                Ok(Parity { window, index, bytes })
            }
            _ => Err(WireError::Invalid("the packet's frames don't belong to its number")),
        }
    }

    /// Windows differ in length by one block at most.
    fn window(&self, number: u32) -> Window {
        let start = |number: u32| {
            (u64::from(number) * u64::from(self.stripe.blocks)).div_ceil(self.windows.into()) as u32
        };
        Window {
            layout: self.layout,
            protection: self.protection,
            first_block: self.stripe.first_block + start(number),
            block_count: start(number + 1) - start(number),
        }
    }

    fn window_number(&self, block: BlockIndex) -> u32 {
        assert!(self.covers(block), "block {block} is not in the stripe");
        let in_stripe = u64::from(block - self.stripe.first_block);
        (in_stripe * u64::from(self.windows) / u64::from(self.stripe.blocks)) as u32
    }
}

/// What comes before a parity symbol. It names the window, so that a capture can be checked alone.
fn framing(window: &Window, index: u32) -> [u8; FRAMING_LEN] {
    let mut bytes = [0; FRAMING_LEN];
    let mut out = &mut bytes[..];
    out.put_u8(DATAGRAM_TO_END);
    out.put_u32(stream_id(window.layout.object()) as u32);
    out.put_u8(window.layout.block_log2());
    out.put_u32(window.first_block);
    out.put_u16(window.block_count as u16);
    out.put_u32(index);
    bytes
}
