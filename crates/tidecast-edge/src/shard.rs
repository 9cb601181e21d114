//! A thread that serves some of the edge's consoles, from handshake to close.

use std::io;
use std::net::SocketAddr;
use std::sync::mpsc::{Receiver, SyncSender};
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};
use tidecast_net::{Socket, Waker, now};
use tidecast_quic::{Arrival, ConnectionEvent, Endpoint, Incoming, shard_of};
use tidecast_sender::{SessionId, SessionTable};
use tidecast_wire::message::{Message, Request};
use tidecast_wire::pacer::Pacer;
use tidecast_wire::refusal::Refusal;
use tidecast_wire::time::Time;

use crate::block_cache::BlockCache;
use crate::connection_table::ConnectionTable;
use crate::context::{Context, View};

/// Blocks kept for unicast. Consoles that lose the same packets ask for the same blocks.
const SHELF_BYTES: usize = 16 << 20;
/// A thread this busy over a second is out of CPU, and takes no more consoles.
const STRAINED: f64 = 0.95;
const LOAD_WINDOW: Duration = Duration::from_secs(1);
/// A full shard spends a handshake on 200 reasoned refusals a second. The rest are bare.
const REASONED_REFUSAL: Duration = Duration::from_millis(5);
/// Past this many handshakes under way, a caller must first prove its address.
const CHALLENGE_PAST: usize = 1024;
/// Past this many, it is refused.
const MAX_HANDSHAKES: usize = 4096;
/// The least time between wakes. QUIC's pacer sends no more than 2 ms of a window at once.
const WAKE_INTERVAL: Duration = Duration::from_millis(2);

/// A datagram that arrived at the wrong shard.
pub(crate) type Stray = (SocketAddr, Vec<u8>);

pub(crate) struct Shard {
    context: Context,
    index: usize,
    /// Every shard's queue of strays, and the waker of its socket.
    siblings: Vec<(SyncSender<Stray>, Waker)>,
    port: Endpoint,
    session_table: SessionTable,
    lines: ConnectionTable,
    block_cache: BlockCache,
    view: View,
    buffer: Vec<u8>,
    handshakes: usize,
    refusals: Pacer,
    /// The clock and this thread's CPU time when its load was last taken.
    load_from: (Time, Duration),
}

impl Shard {
    pub fn new(
        context: Context,
        index: usize,
        siblings: Vec<(SyncSender<Stray>, Waker)>,
        port: Endpoint,
        lines: ConnectionTable,
    ) -> Self {
        Self {
            session_table: SessionTable::new(context.shared.clone(), rand::random()),
            block_cache: BlockCache::new(
                context.store.clone(),
                context.fingerprints.clone(),
                SHELF_BYTES,
            ),
            view: View::new(&context.fleet),
            context,
            index,
            siblings,
            port,
            lines,
            buffer: Vec::new(),
            handshakes: 0,
            refusals: Pacer::default(),
            load_from: (now(), Duration::ZERO),
        }
    }

    pub fn run(mut self, mut socket: Socket, strays: &Receiver<Stray>) -> io::Result<()> {
        let mut last_began = now();
        while !self.context.is_stopping() {
            for (from, datagram) in strays.try_iter() {
                self.take_datagram(now(), from, &datagram);
            }
            self.lines.ring_timers(now());
            self.attend(&mut socket);
            let moment = self.view.moment();
            self.session_table
                .charge_control(moment.now, std::mem::take(&mut self.lines.control_bytes));
            let (began, due) = (
                moment.now,
                self.session_table.run(moment, &mut self.block_cache, &mut self.lines),
            );
            self.attend(&mut socket);
            while let Some(sent) = self.port.poll_transmit(&mut self.buffer) {
                socket.send(sent.to, &self.buffer, sent.segment_size);
            }

            let now = now();
            self.take_load(now);
            let timer = self.lines.next_timer().unwrap_or(due).min(due);
            let earliest = if due > began { began + WAKE_INTERVAL } else { began };
            // On a quiet shard, nothing would gather, and the pause would only add a wake.
            if began - std::mem::replace(&mut last_began, began) < 2 * WAKE_INTERVAL {
                socket.gather(earliest);
            }
            let mut woke = None;
            socket.receive(timer.max(earliest), &mut |datagram| {
                let woke = *woke.get_or_insert_with(tidecast_net::now);
                self.take_datagram(woke, datagram.from, datagram.bytes);
            })?;
        }
        Ok(())
    }

    fn take_datagram(&mut self, instant: Time, from: SocketAddr, datagram: &[u8]) {
        let dropped = match shard_of(datagram, self.siblings.len()) {
            Some(owner) if owner != self.index => {
                let (queue, waker) = &self.siblings[owner];
                queue.try_send((from, datagram.to_vec())).map(|()| waker.wake()).is_err()
            }
            _ => match self.port.handle(instant, from, datagram) {
                Arrival::ForConnection(handle, event) => self
                    .lines
                    .touch(handle.0)
                    .map(|jack| self.port.deliver(&mut jack.link, event))
                    .is_none(),
                Arrival::Incoming(caller) => !self.answer(instant, *caller),
                Arrival::Probe => false,
                Arrival::Dropped => true,
            },
        };
        if dropped {
            self.context.stats.dropped_datagrams.add(1);
        }
    }

    /// Answers every caller, since one that is ignored waits in silence. Returns false if its
    /// packet was no good.
    fn answer(&mut self, instant: Time, caller: Incoming) -> bool {
        let now = now();
        let too_costly = self.session_table.is_full()
            && !self.refusals.try_spend(now, REASONED_REFUSAL, LOAD_WINDOW);
        if too_costly || self.handshakes >= MAX_HANDSHAKES {
            self.context.stats.bare_refusals.add(1);
            self.port.refuse(caller);
        } else if self.handshakes >= CHALLENGE_PAST && !caller.remote_address_validated() {
            self.port.retry(caller);
        } else {
            let Some(link) = self.port.accept(instant, caller) else { return false };
            self.session_table.connect(now, self.lines.plug(link));
            self.handshakes += 1;
        }
        true
    }

    /// Reads from and sends on every link that has been touched.
    fn attend(&mut self, socket: &mut Socket) {
        while let Some(session_id) = self.lines.next_touched() {
            let mut open = self.read(session_id);
            if let Some(jack) = self.lines.get(session_id).filter(|_| open) {
                open = !jack.closing;
                while open
                    && let Some(sent) = self.port.transmit(now(), &mut jack.link, &mut self.buffer)
                {
                    socket.send(sent.to, &self.buffer, sent.segment_size);
                }
            }
            // Its timers have now run, and may have ended it.
            if open && self.read(session_id) {
                self.lines.settle(session_id);
            } else if let Some(jack) = self.lines.unplug(session_id) {
                self.handshakes -= usize::from(jack.handshaking);
                self.session_table.disconnect(session_id);
                self.port.close(now(), jack.link);
            }
        }
    }

    /// Passes a link's messages to the session table. Returns false if the link is over.
    fn read(&mut self, session_id: SessionId) -> bool {
        while let Some(jack) = self.lines.get(session_id) {
            match jack.link.poll() {
                None => return true,
                Some(ConnectionEvent::Connected) => {
                    self.handshakes -= usize::from(std::mem::take(&mut jack.handshaking));
                }
                Some(ConnectionEvent::Readable) => {
                    let (mut messages, mut proper) = (Vec::new(), true);
                    let read = jack.link.receive::<Request>(&mut |message| match message {
                        Message::Draft(frame) => messages.push(Message::Draft(frame)),
                        Message::Own(request) => messages.push(Message::Own(request)),
                        Message::Symbols { .. } | Message::Padding(_) => proper = false,
                    });
                    let moment = self.view.moment();
                    for message in messages {
                        self.session_table.hear(
                            moment,
                            session_id,
                            message,
                            &mut self.block_cache,
                            &mut self.lines,
                        );
                    }
                    if read.is_err() || !proper {
                        self.session_table.refuse(
                            moment,
                            session_id,
                            Refusal::Misbehaved,
                            &mut self.lines,
                        );
                    }
                }
                Some(_) => break,
            }
        }
        false
    }

    fn take_load(&mut self, now: Time) {
        let (then, cpu_then) = self.load_from;
        if now - then >= LOAD_WINDOW {
            let cpu = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
            self.session_table
                .set_strained(cpu.saturating_sub(cpu_then).div_duration_f64(now - then) > STRAINED);
            self.load_from = (now, cpu);
        }
    }
}
