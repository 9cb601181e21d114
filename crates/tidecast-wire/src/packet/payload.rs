//! The frames around a symbol: object bytes in a STREAM frame, all others in a DATAGRAM frame.

use bytes::BufMut;

use super::HEADER_LEN;
use crate::ids::{BlockIndex, ObjectId};
use crate::keys::TAG_LEN;
use crate::layout::{Layout, PACKET_OVERHEAD};
use crate::numbering::USABLE_SYMBOLS;
use crate::varint::{self, WireError};

/// Bytes of every payload that are not its symbol.
pub(crate) const FRAMING_LEN: usize = PACKET_OVERHEAD - HEADER_LEN - TAG_LEN;

const PADDING: u8 = 0x00;
const STREAM_WITH_OFFSET_AND_LENGTH: u8 = 0x0e;
const STREAM_FIN: u8 = 0x01;
pub(crate) const DATAGRAM_TO_END: u8 = 0x30;
const DATAGRAM_WITH_LENGTH: u8 = 0x31;

/// A symbol's bytes. The one in which a block's data ends lies in two frames.
#[derive(Clone, Copy, Debug)]
pub struct Symbol<'a> {
    head: &'a [u8],
    tail: &'a [u8],
}

impl<'a> Symbol<'a> {
    /// A symbol in one piece.
    pub fn whole(bytes: &'a [u8]) -> Self {
        Self { head: bytes, tail: &[] }
    }

    /// How many bytes it has.
    pub fn size(&self) -> usize {
        self.head.len() + self.tail.len()
    }

    /// Copies it into `out`, which must be of its size.
    pub fn copy_to(&self, out: &mut [u8]) {
        let (head, tail) = out.split_at_mut(self.head.len());
        head.copy_from_slice(self.head);
        tail.copy_from_slice(self.tail);
    }

    /// Whether it has exactly these bytes.
    pub fn matches(&self, bytes: &[u8]) -> bool {
        bytes.split_at_checked(self.head.len()) == Some((self.head, self.tail))
    }
}

/// The object's stream: server-initiated, unidirectional, and the same after any restore.
pub fn stream_id(object: ObjectId) -> u64 {
    let [a, b, c, d, ..] = object.0;
    u64::from(u32::from_be_bytes([a, b, c, d]) & 0x3fff_ffff | 0x03)
}

/// The symbol in an opened payload, if its frames are the ones that this symbol must travel in.
pub fn symbol_of<'a>(
    layout: &Layout,
    block: BlockIndex,
    symbol: u8,
    payload: &'a [u8],
) -> Result<Symbol<'a>, WireError> {
    if block >= layout.blocks() || usize::from(symbol) >= USABLE_SYMBOLS {
        return Err(WireError::Invalid("the packet number names no symbol"));
    }
    if payload.len() != FRAMING_LEN + layout.symbol_size() {
        return Err(WireError::Invalid("the packet's length is not its channel's"));
    }
    let framing = Framing::new(layout, block, symbol);
    let (before, between) = framing.bytes.split_at(framing.head_at);
    let (head, rest) = payload[before.len()..].split_at(framing.head_len);
    if !payload.starts_with(before) || !rest.starts_with(between) {
        return Err(WireError::Invalid("the packet's frames don't belong to its number"));
    }
    Ok(Symbol { head, tail: &rest[between.len()..] })
}

/// Fills a payload. `write_symbol` puts the symbol straight in its place.
pub(super) fn write(
    layout: &Layout,
    block: BlockIndex,
    symbol: u8,
    payload: &mut [u8],
    write_symbol: impl FnOnce(&mut [u8]),
) {
    let framing = Framing::new(layout, block, symbol);
    let (before, between) = framing.bytes.split_at(framing.head_at);
    let (head_end, symbol_end) =
        (before.len() + framing.head_len, before.len() + layout.symbol_size());
    payload[..before.len()].copy_from_slice(before);
    write_symbol(&mut payload[before.len()..symbol_end]);
    payload.copy_within(head_end..symbol_end, head_end + between.len());
    payload[head_end..][..between.len()].copy_from_slice(between);
}

/// A payload is `bytes[..head_at]`, the symbol's head, `bytes[head_at..]`, then the symbol's tail.
struct Framing {
    bytes: [u8; FRAMING_LEN],
    head_at: usize,
    head_len: usize,
}

impl Framing {
    fn new(layout: &Layout, block: BlockIndex, symbol: u8) -> Self {
        let size = layout.symbol_size();
        let range = layout.block_range(block);
        let offset = range.start + u64::from(symbol) * size as u64;
        let object_bytes = range.end.saturating_sub(offset).min(size as u64);

        let mut bytes = [PADDING; FRAMING_LEN];
        let mut out = &mut bytes[..];
        if object_bytes == 0 {
            out.put_u8(DATAGRAM_WITH_LENGTH);
            varint::put_wide(&mut out, size as u64, 2);
            let head_at = FRAMING_LEN - out.len();
            return Self { bytes, head_at, head_len: size };
        }
        let fin = if offset + object_bytes == layout.length() { STREAM_FIN } else { 0 };
        out.put_u8(STREAM_WITH_OFFSET_AND_LENGTH | fin);
        varint::put_wide(&mut out, stream_id(layout.object()), 4);
        varint::put_wide(&mut out, offset, 8);
        varint::put_wide(&mut out, object_bytes, 2);
        let head_at = FRAMING_LEN - out.len();
        if object_bytes < size as u64 {
            out.put_u8(DATAGRAM_TO_END);
        }
        Self { bytes, head_at, head_len: object_bytes as usize }
    }
}
