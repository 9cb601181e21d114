//! Cuts a stream into messages.

use quinn_proto::StreamId;
use tidecast_wire::message::{Addition, Message};
use tidecast_wire::varint::WireError;

/// A stream, and the start of a message that has not all arrived on it.
#[derive(Default)]
pub(crate) struct Stream {
    pub id: Option<StreamId>,
    pub partial: Vec<u8>,
    /// Whether the last whole message was `AckLater`.
    ack_later: bool,
}

impl Stream {
    pub fn ends_in_ack_later(&self) -> bool {
        self.ack_later && self.partial.is_empty()
    }

    /// Hands over each message that `bytes` complete.
    pub fn decode<Own: Addition>(
        &mut self,
        bytes: &[u8],
        limit: usize,
        each: &mut dyn FnMut(Message<'_, Own>),
    ) -> Result<(), WireError> {
        self.partial.extend_from_slice(bytes);
        let mut rest = &self.partial[..];
        let outcome = loop {
            match Message::decode(&mut rest, limit) {
                Ok(Some(Message::AckLater)) => self.ack_later = true,
                Ok(Some(message)) => {
                    self.ack_later = false;
                    each(message)
                }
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
