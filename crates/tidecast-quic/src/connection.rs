//! One connection: a two-way control stream, a data stream from the edge, and urgent datagrams.
//!
//! Keys and refusals go on the control stream, which has priority, so they never wait behind blocks.

use std::net::SocketAddr;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use quinn_proto::{ConnectionHandle, Dir, Event, Side, StreamEvent};
use tidecast_wire::message::{
    Addition, CALM_REPORTS, MAX_NOTICE_LEN, MAX_REQUEST_LEN, Message, ToConsole, ToEdge,
};
use tidecast_wire::pacer::Pacer;
use tidecast_wire::time::Time;
use tidecast_wire::varint::WireError;

use crate::acks::{AckHold, AckWait, DATA_BYTES};
use crate::congestion::SideChannel;
use crate::hearing::Hearing;
use crate::intake::{Intake, TELLING};
use crate::last_flight::LastFlight;
use crate::pacing::{MAX_BATCH, Pacing};
use crate::resequencer::LATEST;
use crate::stream::Stream;
use crate::{ConnectionEvent, Transmit, clock};

/// Control messages that may wait for a peer that is not reading. Past this, it is dropped.
const CONTROL_BACKLOG: usize = 128 << 10;
/// A console may send 2,000 messages a second, and at once all that a stalled connection could hold.
const MESSAGE_COST: Duration = Duration::from_micros(500);
const MESSAGE_BURST: Duration = Duration::from_secs(20);
/// Headers of a packet that has only control messages.
const PACKET_BYTES: usize = 64;
/// What the headers of a turn's messages take at most.
const TURN_HEADERS: usize = 64;
/// Data that is buffered beyond two congestion windows.
const DATA_BACKLOG: u64 = 64 << 10;
/// While the peer holds off, its acknowledgements come this late, so nothing is repeated sooner.
const HELD_RETRANSMIT: Duration = Duration::from_millis(2500);
/// The same on a swamped edge. Its next message is sure to go sooner, and shows any loss as well.
const SWAMPED_RETRANSMIT: Duration = Duration::from_secs(30);
/// An answer to a complaint may go beyond the congestion window this often. On a link that loses most packets, the
/// window alone allows too few tries for one to get through in time.
const URGENT_GAP: Duration = Duration::from_millis(50);
/// Behind a longer round trip, such tries only crowd the queue.
const URGENT_ROUND_TRIP: Duration = Duration::from_millis(1500);

/// A connection to or from a console.
pub struct Connection {
    pub(crate) handle: ConnectionHandle,
    pub(crate) quic: quinn_proto::Connection,
    /// Only a console has one.
    pub(crate) intake: Option<Box<Intake>>,
    /// A limit on its congestion window, for a path whose queue QUIC can't see.
    pub max_window: Option<u64>,
    /// Whether anything has come in or been queued since the last transmit.
    pub(crate) dirty: bool,
    /// The connection's next timer, as of that transmit.
    pub(crate) deadline: Option<Time>,
    /// Where the peer was at the last look, and whether nothing has been sent there yet.
    path: (SocketAddr, bool),
    acknowledged: bool,
    /// Only a console uses the one, and only an edge the other.
    ack_hold: AckHold,
    pub(crate) ack_wait: AckWait,
    hearing: Hearing,
    /// How long the console says that it holds packets, and until when that is believed.
    peers_hold: (Duration, Time),
    /// Whether the edge has dropped a data stream since that was last asked.
    data_dropped: bool,
    last_flight: LastFlight,
    /// When the edge next asks for an acknowledgement of its data, unless a packet comes first.
    ping_at: Option<Time>,
    pacing: Pacing,
    /// Whether an urgent message waits, and when one may next go beyond the window.
    urgent: (bool, Time),
    control: Stream,
    data: Stream,
    control_out: Vec<u8>,
    /// Data that quinn has not taken, and after it, messages that it has not been offered.
    data_out: Bytes,
    data_next: Vec<u8>,
    /// Whether too much of `control_out` was left at the last transmit.
    blocked: bool,
    /// Bytes of IP packets that have been sent.
    sent_bytes: u64,
    acknowledged_bytes: u64,
    last_sent: Time,
    /// [`Self::requests_sent`] as of then.
    requests: u64,
    /// Until when the peer has been told to hold off.
    held_until: Time,
    /// Messages that have come since [`Self::is_flooding`] was last asked.
    uncharged: u32,
    messages: Pacer,
}

impl Connection {
    pub(crate) fn new(
        handle: ConnectionHandle,
        quic: quinn_proto::Connection,
        intake: Option<Box<Intake>>,
    ) -> Self {
        let (last_flight, control, data, control_out, data_out) = Default::default();
        Self {
            handle,
            path: (quic.remote_address(), false),
            quic,
            intake,
            max_window: None,
            dirty: true,
            deadline: None,
            acknowledged: false,
            ack_hold: AckHold::default(),
            ack_wait: AckWait::default(),
            hearing: Hearing::default(),
            peers_hold: Default::default(),
            data_dropped: false,
            last_flight,
            control,
            data,
            control_out,
            data_out,
            data_next: Vec::new(),
            ping_at: None,
            pacing: Pacing::default(),
            urgent: Default::default(),
            blocked: false,
            sent_bytes: 0,
            acknowledged_bytes: 0,
            last_sent: Time::default(),
            requests: 0,
            held_until: Time::default(),
            uncharged: 0,
            messages: Pacer::default(),
        }
    }

    /// What its endpoint calls it.
    pub fn handle(&self) -> ConnectionHandle {
        self.handle
    }

    /// When [`crate::Endpoint::transmit`] must next be called for it.
    pub fn deadline(&self) -> Option<Time> {
        self.deadline.into_iter().chain(self.intake.as_ref().and_then(|it| it.deadline())).min()
    }

    /// Whether it has ended, or should be closed. [`Self::poll`] says why.
    pub fn is_over(&self) -> bool {
        self.blocked || self.quic.is_closed()
    }

    /// Whether the peer has acknowledged something new since the last call. It also repeats old
    /// acknowledgements, which show nothing of whether it still hears this end.
    pub fn take_acknowledged(&mut self) -> bool {
        std::mem::take(&mut self.acknowledged)
    }

    /// How many frames it has sent that the peer must acknowledge, retransmissions included.
    pub fn requests_sent(&self) -> u64 {
        let sent = self.quic.stats().frame_tx;
        sent.stream + sent.datagram + sent.ping + sent.immediate_ack
    }

    /// The smoothed round trip.
    pub fn round_trip(&self) -> Duration {
        self.quic.rtt()
    }

    /// Where the peer is now.
    pub fn remote_address(&self) -> SocketAddr {
        self.quic.remote_address()
    }

    /// The bits of all the IP packets that it has sent, whatever they carried.
    pub fn sent_bits(&self) -> u64 {
        8 * self.sent_bytes
    }

    /// The bits of its packets that the peer has acknowledged.
    pub fn acknowledged_bits(&self) -> u64 {
        8 * self.acknowledged_bytes
    }

    /// Notes that the peer has been told to hold off until then, so its silence is no sign of loss.
    pub fn expect_silence(&mut self, until: Time) {
        self.held_until = until;
    }

    /// When most of what the console is sent will seem not to arrive, if nothing more comes from it.
    pub fn deafness(&self, now: Time) -> Range<Time> {
        self.hearing
            .deafness(now, if now < self.held_until { CALM_REPORTS } else { Duration::ZERO })
    }

    /// Gives up all data that has not been delivered, which would otherwise fill every packet until
    /// it was. Later data goes on a new stream.
    pub fn drop_data(&mut self) {
        (self.data_out, self.data_next, self.dirty) = (Bytes::new(), Vec::new(), true);
        if let Some(id) = self.data.id.take() {
            // It can only fail for a stream that has ended.
            let _ = self.quic.send_stream(id).reset(0u8.into());
        }
    }

    /// Whether the edge has given up data since the last call. Ask before [`Self::receive`].
    pub fn take_data_dropped(&mut self) -> bool {
        let at_console = self.quic.side() == Side::Client;
        let has_reset =
            |id| self.quic.recv_stream(id).received_reset().is_ok_and(|it| it.is_some());
        if at_console && self.data.id.is_some_and(has_reset) {
            (self.data, self.data_dropped) = (Stream::default(), true);
        }
        std::mem::take(&mut self.data_dropped)
    }

    /// Asks the peer for an acknowledgement, without waiting for QUIC's timer, which backs off.
    pub fn ping(&mut self) {
        self.dirty = true;
        self.quic.ping();
    }

    /// The next thing that happened. Any event but `Connected` and `Readable` is the last.
    pub fn poll(&mut self) -> Option<ConnectionEvent> {
        if self.blocked {
            return Some(ConnectionEvent::Blocked);
        }
        loop {
            return Some(match self.quic.poll()? {
                Event::Connected => {
                    if self.quic.side() == Side::Client {
                        self.last_flight = LastFlight::Next;
                    }
                    ConnectionEvent::Connected
                }
                Event::Stream(StreamEvent::Opened { dir: Dir::Bi }) => {
                    self.control.id = self.control.id.or(self.quic.streams().accept(Dir::Bi));
                    ConnectionEvent::Readable
                }
                Event::Stream(StreamEvent::Opened { dir: Dir::Uni }) => {
                    while let Some(id) = self.quic.streams().accept(Dir::Uni) {
                        // A new stream can overtake word that the last was given up.
                        if let Some(old) = std::mem::take(&mut self.data).id {
                            self.data_dropped = true;
                            let _ = self.quic.recv_stream(old).stop(0u8.into());
                        }
                        self.data.id = Some(id);
                    }
                    ConnectionEvent::Readable
                }
                Event::Stream(StreamEvent::Readable { .. }) | Event::DatagramReceived => {
                    ConnectionEvent::Readable
                }
                Event::ConnectionLost { reason } => ConnectionEvent::ended_by(reason),
                _ => continue,
            });
        }
    }

    /// Hands over each whole message that has arrived.
    pub fn receive<Own: Addition>(
        &mut self,
        each: &mut dyn FnMut(Message<'_, Own>),
    ) -> Result<(), WireError> {
        self.dirty = true;
        self.last_flight = LastFlight::None;
        let at_console = self.quic.side() == Side::Client;
        let limit = if at_console { MAX_NOTICE_LEN } else { MAX_REQUEST_LEN };
        for stream in
            [&mut self.control, &mut self.data].into_iter().take(1 + usize::from(at_console))
        {
            let Some(id) = stream.id else { continue };
            let mut incoming = self.quic.recv_stream(id);
            let Ok(mut chunks) = incoming.read(true) else { continue };
            let mut outcome = Ok(());
            while outcome.is_ok()
                && let Ok(Some(chunk)) = chunks.next(usize::MAX)
            {
                outcome = stream.decode(&chunk.bytes, limit, &mut self.uncharged, each);
            }
            // Whatever credit this frees goes out with the caller's next transmit.
            let _ = chunks.finalize();
            if !at_console {
                stream.partial.shrink_to_fit();
            }
            outcome?;
        }
        while let Some(datagram) = self.quic.datagrams().recv() {
            let mut rest = &datagram[..];
            match Message::decode_counting(&mut rest, limit, &mut self.uncharged)? {
                Some(Message::Coasting(millis)) if at_console => {
                    self.ack_hold.on_coasting(Duration::from_millis(millis.into()))
                }
                Some(Message::Resequencing(millis)) if !at_console => {
                    let hold = LATEST.min(Duration::from_millis(millis.into()));
                    self.peers_hold = (hold, self.last_sent + 3 * TELLING);
                }
                Some(message) => each(message),
                // It was of a kind that this build doesn't know.
                None if rest.is_empty() => {}
                None => return Err(WireError::Truncated),
            }
        }
        Ok(())
    }

    /// Whether the messages since this was last asked are more than a console may send.
    pub fn is_flooding(&mut self, now: Time) -> bool {
        let count = std::mem::take(&mut self.uncharged);
        !(0..count).all(|_| self.messages.try_spend(now, MESSAGE_COST, MESSAGE_BURST))
    }

    /// Queues a control message, and returns about how many bytes that adds on the wire.
    pub fn send<Own: Addition>(&mut self, message: &Message<'_, Own>) -> usize {
        self.send_encoded(message.is_urgent(), |out| message.encode(out))
    }

    /// As [`Self::send`], for the message that `encode` appends.
    pub fn send_encoded(&mut self, urgent: bool, encode: impl FnOnce(&mut Vec<u8>)) -> usize {
        self.dirty = true;
        if urgent {
            self.last_flight.want();
            self.urgent.0 = true;
            let mut datagram = Vec::new();
            encode(&mut datagram);
            let bytes = datagram.len() + PACKET_BYTES;
            // A peer that takes no datagrams only goes without its answer.
            return self.quic.datagrams().send(datagram.into(), true).map_or(0, |()| bytes);
        }
        let queued = self.control_out.len();
        encode(&mut self.control_out);
        self.control_out.len() - queued + if queued == 0 { PACKET_BYTES } else { 0 }
    }

    /// Whether the data stream has taken all that it was given.
    pub fn has_room(&mut self) -> bool {
        self.write_data();
        self.data_out.is_empty() && self.data_next.is_empty()
    }

    /// Makes room for the data that is about to be queued. The buffer is held until that is
    /// acknowledged, and one that grew by doubling would be copied often and be half empty.
    pub fn expect_data(&mut self, bytes: usize) {
        self.data_next.reserve_exact(bytes + TURN_HEADERS);
    }

    /// Says how late its thread may run, so that its pacing makes up for that.
    pub fn expect_delay(&mut self, delay: Duration) {
        self.pacing.delay = delay;
    }

    /// Queues a message on the data stream.
    pub fn send_data<Own: Addition>(&mut self, message: &Message<'_, Own>) {
        self.dirty = true;
        message.encode(&mut self.data_next);
    }

    /// Notes a packet that QUIC has read, and the bytes that it showed to be delivered and lost.
    pub(crate) fn note_packet(&mut self, arrived: Time, bytes: usize, (acked, lost): (u64, u64)) {
        (self.dirty, self.ping_at) = (true, None);
        if acked > 0 {
            self.acknowledged = true;
            self.acknowledged_bytes += acked;
            self.hearing.on_ack(arrived, acked, lost);
        }
        if self.quic.side() == Side::Client {
            self.ack_hold.on_packet(arrived, bytes);
        }
        // Only data can fill a window, and a crowd on channels should send nothing more.
        let intake = self.intake.as_mut().filter(|_| bytes >= DATA_BYTES);
        if let Some(hold) = intake.and_then(|intake| intake.take_telling(arrived)) {
            let mut datagram = Vec::new();
            ToEdge::Resequencing(hold.as_millis() as u8).encode(&mut datagram);
            // An edge that is not told only keeps a smaller window.
            let _ = self.quic.datagrams().send(datagram.into(), false);
        }
    }

    /// How long the console may sit on packets before it acknowledges them.
    pub(crate) fn peers_hold(&self, now: Time) -> Duration {
        let (hold, until) = self.peers_hold;
        if now < until { hold } else { Duration::ZERO }
    }

    /// Tells the console that the edge's controller coasts for `time`.
    pub(crate) fn coast(&mut self, now: Time, time: Duration) {
        if self.quic.side() == Side::Server && self.ack_wait.coast(now, time, self.quic.rtt()) {
            let mut datagram = Vec::new();
            ToConsole::Coasting(time.as_millis() as u16).encode(&mut datagram);
            // A console that is not told only acknowledges as often as before.
            let _ = self.quic.datagrams().send(datagram.into(), false);
        }
    }

    /// Whether the peer is on a path that has had no packet yet. quinn leaves its probe timer set
    /// when the path changes, and asserts that it ends only with packets in flight. So a new path
    /// gets a ping, which sets that timer anew, before any timer runs.
    pub(crate) fn has_bare_path(&mut self) -> bool {
        if self.path.0 != self.quic.remote_address() {
            self.path = (self.quic.remote_address(), true);
            self.ping();
        }
        self.path.1
    }

    pub(crate) fn poll_transmit(
        &mut self,
        now: Time,
        side_channel: &SideChannel,
        is_swamped: bool,
        buffer: &mut Vec<u8>,
    ) -> Option<Transmit> {
        self.write();
        if let Some(repeat) = self.last_flight.poll_transmit(now, self.quic.rtt(), buffer) {
            return Some(repeat);
        }
        if self.ping_at.take_if(|at| *at <= now).is_some() {
            self.quic.ping();
        }
        buffer.clear();
        let (rate_bps, mtu) = (self.pacing_rate_bps(), self.quic.current_mtu());
        // A console's budget for retries admits one packet at a time, and QUIC repeats in pairs.
        let most = if self.quic.side() == Side::Client { 1 } else { MAX_BATCH };
        let is_bare = self.has_bare_path();
        // A tunnel loses nothing, so more packets would only lengthen its queue.
        let is_urgent = self.urgent.0
            && now >= self.urgent.1
            && rate_bps.is_some()
            && self.max_window.is_none()
            && self.quic.rtt() < URGENT_ROUND_TRIP;
        let most = if is_urgent { 1 } else { most };
        let paced_bps = rate_bps.filter(|_| !is_bare && !is_urgent);
        let batch = paced_bps.map_or(Ok(most), |rate_bps| self.pacing.batch(now, rate_bps, mtu));
        if let (Some(_), Ok(datagrams)) = (paced_bps, batch) {
            side_channel.pace(datagrams as u64 * u64::from(mtu));
        }
        let time = clock::instant(now);
        let poll = |batch| self.quic.poll_transmit(time, batch, buffer);
        side_channel.set_urgent(is_urgent);
        let sent = batch.ok().and_then(poll);
        side_channel.set_urgent(false);
        let Some(sent) = sent else {
            self.path.1 = false;
            let timer = self.quic.poll_timeout().map(|timer| {
                self.ack_wait.timer(clock::time(timer), self.quic.rtt()).max(self.ack_hold.until())
            });
            let patient_until =
                self.last_sent + if is_swamped { SWAMPED_RETRANSMIT } else { HELD_RETRANSMIT };
            if now < patient_until && (is_swamped || now < self.held_until) {
                let timer = timer.map(|at| at.max(patient_until));
                let deadline = timer.into_iter().chain(batch.err()).min();
                (self.dirty, self.deadline, self.ping_at) = (false, deadline, None);
                return None;
            }
            if rate_bps.is_some() && self.ping_at.is_none() {
                // With no data left to send as extra packets, pings stand in for it.
                self.quic.congestion_state().window();
                self.ping_at = side_channel.next_extra();
            }
            let deadlines = [timer, batch.err(), self.ping_at, side_channel.next_extra()];
            (self.dirty, self.deadline) = (false, deadlines.into_iter().flatten().min());
            return None;
        };
        self.urgent = (false, if is_urgent { now + URGENT_GAP } else { self.urgent.1 });
        if let Some(rate_bps) = rate_bps {
            self.pacing.on_sent(now, rate_bps, sent.size);
        }
        let (to, segment_size) = (sent.destination, sent.segment_size.unwrap_or(sent.size));
        let transmit = Transmit { to, segment_size };
        self.sent_bytes += transmit.wire_bytes(sent.size);
        self.last_sent = now;
        match self.quic.side() {
            Side::Client => self.ack_hold.on_sent(now),
            Side::Server => {
                self.ack_wait.on_sent(now, sent.size);
                let requests = self.requests_sent();
                if std::mem::replace(&mut self.requests, requests) < requests {
                    self.hearing.on_sent(now);
                }
            }
        }
        self.last_flight.note_sent(now, to, &buffer[..segment_size]);
        Some(transmit)
    }

    /// The controller's rate, once this end sends data. Until then it sends too little to pace.
    fn pacing_rate_bps(&self) -> Option<u64> {
        let sends_data = self.data.id.is_some() && self.quic.side() == Side::Server;
        let paced = sends_data && !self.quic.is_closed();
        paced.then(|| self.quic.congestion_state().metrics().pacing_rate)?
    }

    /// Writes what is queued into the streams.
    fn write(&mut self) {
        if !self.control_out.is_empty() && !self.quic.is_closed() {
            if self.control.id.is_none() && self.quic.side() == Side::Client {
                self.control.id = self.quic.streams().open(Dir::Bi);
            }
            if let Some(id) = self.control.id {
                self.quic.set_send_window(self.data_window() + CONTROL_BACKLOG as u64);
                let written = self.quic.send_stream(id).write(&self.control_out);
                self.control_out.drain(..written.unwrap_or(0));
                self.control_out.shrink_to_fit();
            }
        }
        self.write_data();
        self.blocked = self.control_out.len() > CONTROL_BACKLOG;
    }

    fn write_data(&mut self) {
        if self.data_out.is_empty() {
            self.data_out = std::mem::take(&mut self.data_next).into();
        }
        if self.data_out.is_empty() {
            return;
        }
        self.dirty = true;
        if self.data.id.is_none() {
            self.data.id = self.quic.streams().open(Dir::Uni);
            if let Some(id) = self.data.id {
                // It can only fail for a stream that has ended.
                let _ = self.quic.send_stream(id).set_priority(-1);
            }
        }
        let Some(id) = self.data.id else { return };
        self.quic.set_send_window(self.data_window());
        // quinn takes what it writes off the front, and an error only means that it took nothing.
        let _ = self.quic.send_stream(id).write_chunks(std::slice::from_mut(&mut self.data_out));
        if self.data_out.is_empty() {
            self.write_data();
        }
    }

    fn data_window(&self) -> u64 {
        2 * self.quic.congestion_state().metrics().congestion_window + DATA_BACKLOG
    }
}
