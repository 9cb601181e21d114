//! Cuts a stream into messages.

use quinn_proto::StreamId;
use tidecast_wire::message::{Addition, Message};
use tidecast_wire::varint::WireError;

/// A stream, and the start of a message that has not all arrived on it.
#[derive(Default)]
pub(crate) struct Stream {
    pub id: Option<StreamId>,
    pub partial: Vec<u8>,
}

impl Stream {
    /// Hands over each message that `bytes` complete, and adds it to `count`.
    pub fn decode<Own: Addition>(
        &mut self,
        bytes: &[u8],
        limit: usize,
        count: &mut u32,
        each: &mut dyn FnMut(Message<'_, Own>),
    ) -> Result<(), WireError> {
        self.partial.extend_from_slice(bytes);
        let mut rest = &self.partial[..];
        let outcome = loop {
            match Message::decode_counting(&mut rest, limit, count) {
                Ok(Some(message)) => each(message),
                Ok(None) => break Ok(()),
                Err(error) => {
                    rest = &[];
                    break Err(error);
                }
            }
        };
        self.partial.drain(..self.partial.len() - rest.len());
        outcome
    }
}
