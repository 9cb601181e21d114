//! One connection: a two-way control stream, a data stream from the edge, and urgent datagrams.
//!
//! Keys and refusals go on the control stream, which has priority, so they never wait behind blocks.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use quinn_proto::{
    Connection, ConnectionError, ConnectionHandle, Dir, Event, Side, StreamEvent, StreamId,
    TransportErrorCode,
};
use tidecast_wire::message::{Addition, MAX_NOTICE_LEN, MAX_REQUEST_LEN, Message};
use tidecast_wire::proof::ProvenBlock;
use tidecast_wire::varint::WireError;

use crate::congestion::round_trip;
use crate::last_flight::LastFlight;

/// Control messages that may wait for a peer that is not reading. Past this, it is dropped.
const CONTROL_BACKLOG: usize = 128 << 10;
/// Headers of a packet that has only control messages.
const PACKET_BYTES: usize = 64;
/// Data that is buffered beyond two congestion windows.
const DATA_BACKLOG: u64 = 64 << 10;

/// A connection to or from a console.
pub struct Link {
    pub(crate) handle: ConnectionHandle,
    pub(crate) connection: Connection,
    /// Whether anything has come in or been queued since the last transmit.
    pub(crate) stirred: bool,
    /// The connection's next timer, as of that transmit.
    pub(crate) deadline: Option<Instant>,
    pub(crate) last_flight: LastFlight,
    control: Lane,
    data: Lane,
    control_out: Vec<u8>,
    data_out: VecDeque<Bytes>,
    /// Packets sent and lost when the loss was last taken.
    counted: (u64, u64),
}

/// A stream, and the start of a message that has not all arrived on it.
#[derive(Default)]
struct Lane {
    id: Option<StreamId>,
    partial: Vec<u8>,
}

/// Lends a block's symbols to quinn.
struct Coded(Arc<ProvenBlock>);

impl AsRef<[u8]> for Coded {
    fn as_ref(&self) -> &[u8] {
        self.0.coded()
    }
}

/// What happened on a link.
#[derive(Debug)]
pub enum LinkEvent {
    /// The handshake finished.
    Connected,
    /// Messages may have arrived: call [`Link::receive`].
    Readable,
    /// The edge would not even shake hands.
    Refused,
    /// This end's TLS would not accept the peer, for this reason.
    Untrusted(String),
    /// The connection is over.
    Lost(ConnectionError),
}

impl Link {
    pub(crate) fn new(handle: ConnectionHandle, connection: Connection) -> Self {
        let (last_flight, control, data, control_out, data_out) = Default::default();
        Self {
            handle,
            connection,
            stirred: true,
            deadline: None,
            last_flight,
            control,
            data,
            control_out,
            data_out,
            counted: (0, 0),
        }
    }

    /// What its port calls it.
    pub fn handle(&self) -> ConnectionHandle {
        self.handle
    }

    /// When [`crate::Port::transmit`] must next be called for it.
    pub fn deadline(&self) -> Option<Instant> {
        self.deadline
    }

    /// A console's latest round trip, and its least.
    pub fn round_trip(&self) -> Option<(Duration, Duration)> {
        round_trip(self.connection.congestion_state())
    }

    /// The percentage of the packets sent since the last call that were lost.
    pub fn take_loss(&mut self) -> u8 {
        let path = self.connection.stats().path;
        let (sent, lost) =
            std::mem::replace(&mut self.counted, (path.sent_packets, path.lost_packets));
        (100 * (path.lost_packets - lost) / (path.sent_packets - sent).max(1)).min(100) as u8
    }

    /// Asks the peer for an acknowledgement, without waiting for QUIC's timer, which backs off.
    pub fn ping(&mut self) {
        self.stirred = true;
        self.connection.ping();
    }

    /// The next thing that happened.
    pub fn poll(&mut self) -> Option<LinkEvent> {
        loop {
            return Some(match self.connection.poll()? {
                Event::Connected => {
                    if self.connection.side() == Side::Client {
                        self.last_flight = LastFlight::Next;
                    }
                    LinkEvent::Connected
                }
                Event::Stream(StreamEvent::Opened { dir }) => {
                    let lane = if dir == Dir::Bi { &mut self.control } else { &mut self.data };
                    lane.id = lane.id.or(self.connection.streams().accept(dir));
                    LinkEvent::Readable
                }
                Event::Stream(StreamEvent::Readable { .. }) | Event::DatagramReceived => {
                    LinkEvent::Readable
                }
                Event::ConnectionLost { reason: ConnectionError::ConnectionClosed(close) }
                    if close.error_code == TransportErrorCode::CONNECTION_REFUSED =>
                {
                    LinkEvent::Refused
                }
                // TLS alerts take these codes (RFC 9001, section 4.8).
                Event::ConnectionLost { reason: ConnectionError::TransportError(error) }
                    if (0x100..0x200).contains(&u64::from(error.code)) =>
                {
                    LinkEvent::Untrusted(error.reason)
                }
                Event::ConnectionLost { reason } => LinkEvent::Lost(reason),
                _ => continue,
            });
        }
    }

    /// Hands over each whole message that has arrived.
    pub fn receive<Own: Addition>(
        &mut self,
        each: &mut dyn FnMut(Message<'_, Own>),
    ) -> Result<(), WireError> {
        self.stirred = true;
        self.last_flight = LastFlight::None;
        let at_console = self.connection.side() == Side::Client;
        let limit = if at_console { MAX_NOTICE_LEN } else { MAX_REQUEST_LEN };
        for lane in
            [&mut self.control, &mut self.data].into_iter().take(1 + usize::from(at_console))
        {
            let Some(id) = lane.id else { continue };
            let mut stream = self.connection.recv_stream(id);
            let Ok(mut chunks) = stream.read(true) else { continue };
            let mut outcome = Ok(());
            while outcome.is_ok()
                && let Ok(Some(chunk)) = chunks.next(usize::MAX)
            {
                outcome = lane.take_in(&chunk.bytes, limit, each);
            }
            // Whatever credit this frees goes out with the caller's next transmit.
            let _ = chunks.finalize();
            if !at_console {
                lane.partial.shrink_to_fit();
            }
            outcome?;
        }
        while let Some(datagram) = self.connection.datagrams().recv() {
            each(Message::decode(&mut &datagram[..], limit)?.ok_or(WireError::Truncated)?);
        }
        Ok(())
    }

    /// Queues a control message, and returns about how many bytes that adds on the wire.
    pub fn tell<Own: Addition>(&mut self, message: &Message<'_, Own>) -> usize {
        self.stirred = true;
        if message.is_urgent() {
            self.last_flight.want();
            let mut datagram = Vec::new();
            message.encode(&mut datagram);
            let bytes = datagram.len() + PACKET_BYTES;
            // A peer that takes no datagrams only goes without its answer.
            return self.connection.datagrams().send(datagram.into(), true).map_or(0, |()| bytes);
        }
        let queued = self.control_out.len();
        message.encode(&mut self.control_out);
        self.control_out.len() - queued + if queued == 0 { PACKET_BYTES } else { 0 }
    }

    /// Whether the data stream has taken all that it was given.
    pub fn has_room(&mut self) -> bool {
        self.write_data();
        self.data_out.is_empty()
    }

    /// Queues a message on the data stream. Given the `block` that its symbols lie in, it holds
    /// that until they are acknowledged, and does not copy them.
    pub fn supply<Own: Addition>(
        &mut self,
        message: &Message<'_, Own>,
        block: Option<&Arc<ProvenBlock>>,
    ) {
        let mut head = Vec::new();
        let symbols = message.encode_head(&mut head);
        if let Some(block) = block {
            let symbols = Bytes::from_owner(Coded(block.clone())).slice_ref(symbols);
            self.data_out.extend([head.into(), symbols]);
        } else {
            head.extend_from_slice(symbols);
            self.data_out.push_back(head.into());
        }
        self.write_data();
    }

    /// Writes what is queued into the streams. Returns false if the peer has stopped reading.
    pub(crate) fn write(&mut self) -> bool {
        if !self.control_out.is_empty() && !self.connection.is_closed() {
            if self.control.id.is_none() && self.connection.side() == Side::Client {
                self.control.id = self.connection.streams().open(Dir::Bi);
            }
            if let Some(id) = self.control.id {
                self.connection.set_send_window(self.data_window() + CONTROL_BACKLOG as u64);
                let written = self.connection.send_stream(id).write(&self.control_out);
                self.control_out.drain(..written.unwrap_or(0));
                self.control_out.shrink_to_fit();
            }
        }
        self.write_data();
        self.control_out.len() <= CONTROL_BACKLOG
    }

    fn write_data(&mut self) {
        if self.data_out.is_empty() {
            return;
        }
        self.stirred = true;
        if self.data.id.is_none() {
            self.data.id = self.connection.streams().open(Dir::Uni);
            if let Some(id) = self.data.id {
                // It can only fail for a stream that has ended.
                let _ = self.connection.send_stream(id).set_priority(-1);
            }
        }
        let Some(id) = self.data.id else { return };
        self.connection.set_send_window(self.data_window());
        // quinn takes what it writes off the front of each chunk.
        let written = self.connection.send_stream(id).write_chunks(self.data_out.make_contiguous());
        self.data_out.drain(..written.map_or(0, |written| written.chunks));
    }

    fn data_window(&self) -> u64 {
        2 * self.connection.congestion_state().window() + DATA_BACKLOG
    }
}

impl Lane {
    fn take_in<Own: Addition>(
        &mut self,
        bytes: &[u8],
        limit: usize,
        each: &mut dyn FnMut(Message<'_, Own>),
    ) -> Result<(), WireError> {
        self.partial.extend_from_slice(bytes);
        let mut rest = &self.partial[..];
        let outcome = loop {
            match Message::decode(&mut rest, limit) {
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
