//! How a message goes on a stream.

use super::{
    Addition, KIND_BLOCK, KIND_COASTING, KIND_HASHES, KIND_OWN, KIND_RESEQUENCING, Message,
};
use crate::frame::Frame;
use crate::tagged;
use crate::varint::{self, Reader, WireError};

impl<'a, Own: Addition> Message<'a, Own> {
    /// Whether it goes in a QUIC datagram, where it can't wait behind a lost packet. These are a
    /// complaint and its answer, and the console repeats the one until it has the other.
    pub fn is_urgent(&self) -> bool {
        matches!(self, Self::Own(own) if own.is_urgent())
    }

    /// Appends the message, with its length.
    pub fn encode(&self, out: &mut Vec<u8>) {
        let piece = self.encode_head(out);
        out.extend_from_slice(piece);
    }

    /// Appends all of the message but its piece of a block or of the hash list, and returns that,
    /// which must follow.
    pub fn encode_head(&self, out: &mut Vec<u8>) -> &'a [u8] {
        let mut head = Vec::new();
        let mut tail: &[u8] = &[];
        match self {
            Self::Draft(frame) => frame.encode(&mut head),
            Self::Own(own) => {
                varint::put(&mut head, KIND_OWN);
                tagged::put(&mut head, own);
            }
            Self::Block { block, offset, bytes } => {
                varint::put(&mut head, KIND_BLOCK);
                varint::put(&mut head, (*block).into());
                varint::put(&mut head, (*offset).into());
                tail = bytes;
            }
            Self::Hashes { first, bytes } => {
                varint::put(&mut head, KIND_HASHES);
                varint::put(&mut head, (*first).into());
                tail = bytes;
            }
            Self::Resequencing(millis) => {
                varint::put(&mut head, KIND_RESEQUENCING);
                varint::put(&mut head, (*millis).into());
            }
            Self::Coasting(millis) => {
                varint::put(&mut head, KIND_COASTING);
                varint::put(&mut head, (*millis).into());
            }
        }
        varint::put(out, (head.len() + tail.len()) as u64);
        out.extend_from_slice(&head);
        tail
    }

    /// Takes the next message off `stream`, or returns `None` if it has not all arrived.
    /// Whole messages of kinds that this build doesn't know are taken off and skipped.
    pub fn decode(stream: &mut &'a [u8], limit: usize) -> Result<Option<Self>, WireError> {
        Self::decode_counting(stream, limit, &mut 0)
    }

    /// The same, and adds each message that it takes off to `count`, whether known or not.
    pub fn decode_counting(
        stream: &mut &'a [u8],
        limit: usize,
        count: &mut u32,
    ) -> Result<Option<Self>, WireError> {
        loop {
            let mut reader = Reader::new(stream);
            let Ok(length) = reader.varint() else { return Ok(None) };
            if length > limit as u64 {
                return Err(WireError::Invalid("the message is too long"));
            }
            let Ok(body) = reader.bytes(length as usize) else { return Ok(None) };
            (*stream, *count) = (reader.rest(), count.saturating_add(1));
            if let Some(message) = Self::decode_body(&mut Reader::new(body))? {
                return Ok(Some(message));
            }
        }
    }

    fn decode_body(body: &mut Reader<'a>) -> Result<Option<Self>, WireError> {
        const MALFORMED: WireError = WireError::Invalid("the message's body is malformed");
        let message = match body.varint()? {
            KIND_OWN => tagged::take(body)?.map(Self::Own),
            KIND_BLOCK => Some(Self::Block {
                block: body.varint()?.try_into().map_err(|_| MALFORMED)?,
                offset: body.varint()?.try_into().map_err(|_| MALFORMED)?,
                bytes: body.rest(),
            }),
            KIND_HASHES => Some(Self::Hashes {
                first: body.varint()?.try_into().map_err(|_| MALFORMED)?,
                bytes: body.rest(),
            }),
            KIND_RESEQUENCING => {
                Some(Self::Resequencing(body.varint()?.try_into().map_err(|_| MALFORMED)?))
            }
            KIND_COASTING => {
                Some(Self::Coasting(body.varint()?.try_into().map_err(|_| MALFORMED)?))
            }
            kind => Frame::decode(kind, body)?.map(Self::Draft),
        };
        if message.is_none() || body.is_empty() { Ok(message) } else { Err(MALFORMED) }
    }
}
