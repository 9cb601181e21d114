//! A packet's one frame: a STREAM frame that holds a symbol and its tag.

use super::HEADER_LEN;
use crate::ids::ChannelId;
use crate::keys::TAG_LEN;
use crate::layout::{Layout, PACKET_OVERHEAD};
use crate::tesla::Tag;
use crate::varint::{self, WireError};

/// Bytes of frame before the symbol: the type, the stream ID and the offset.
pub(super) const FRAME_HEADER_LEN: usize = 1 + 2 + 8;
const STREAM_WITH_OFFSET: u8 = 0x0c;
/// Offsets wrap here, which takes a layer of 1 Gbit/s over a hundred years.
const OFFSETS: u64 = 1 << 62;

const _: () =
    assert!(PACKET_OVERHEAD == HEADER_LEN + FRAME_HEADER_LEN + size_of::<Tag>() + TAG_LEN);

/// What a packet carries. It may be forged until its tag has been [verified](crate::tesla::Verifier).
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TaggedSymbol<'a> {
    /// [`Layout::symbol_size`] bytes.
    pub symbol: &'a [u8],
    /// Their tag.
    pub tag: Tag,
}

/// The stream of the layer with this ID: server-initiated, unidirectional, and unlike that of any
/// other layer of its title.
pub fn stream_id(layer: ChannelId) -> u64 {
    let [.., random, channel_and_layer] = layer.0;
    u64::from(random & 0x3f) << 8 | u64::from(channel_and_layer & 0x3f) << 2 | 0x03
}

/// The symbol in an opened payload, if its frame is the one that packet `number` of `layer` has.
pub fn tagged_symbol<'a>(
    layout: &Layout,
    layer: ChannelId,
    number: u64,
    payload: &'a [u8],
) -> Result<TaggedSymbol<'a>, WireError> {
    let data = payload
        .strip_prefix(&frame_header(layout, layer, number))
        .ok_or(WireError::Invalid("the packet's frame doesn't belong to its number"))?;
    match data.split_last_chunk() {
        Some((symbol, &tag)) if symbol.len() == layout.symbol_size() => {
            Ok(TaggedSymbol { symbol, tag })
        }
        _ => Err(WireError::Invalid("the packet's length is not its channel's")),
    }
}

/// The header of the STREAM frame in a layer's packet `number`.
pub fn frame_header(layout: &Layout, layer: ChannelId, number: u64) -> [u8; FRAME_HEADER_LEN] {
    let offset = number.wrapping_mul((layout.symbol_size() + size_of::<Tag>()) as u64) % OFFSETS;
    let mut header = [STREAM_WITH_OFFSET; FRAME_HEADER_LEN];
    let mut out = &mut header[1..];
    varint::put_wide(&mut out, stream_id(layer), 2);
    varint::put_wide(&mut out, offset, 8);
    header
}
