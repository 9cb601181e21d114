//! A thread that runs one [`Server`] on a socket.

use std::io;
use std::net::SocketAddr;
use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread::{self, JoinHandle};
use std::time::{Duration, SystemTime};

use rustix::time::{ClockId, clock_gettime};
use tidecast_fleet::Fleet;
use tidecast_net::{Datagram, Socket, Waker, now};
use tidecast_quic::DATA_BYTES;
use tidecast_sender::{Host, Moment, Server, Service, shard_of};
use tidecast_trust::verify_token;
use tidecast_wire::catalogue::Catalogue;
use tidecast_wire::time::Time;
use tidecast_wire::token::{Claims, TokenKeys};

use crate::Stats;
use crate::context::View;
use crate::load::{Load, Turn};
use tidecast_sender::Blocks;

/// The least time between wakes. QUIC's pacer sends no more than 2 ms of a window at once.
const WAKE_INTERVAL: Duration = Duration::from_millis(2);
/// Shards give way to an edge's other threads, so consoles can't crowd out channels, heartbeats
/// or the log. This much niceness gives a shard a quarter of a core that it shares.
const SHARD_NICENESS: i32 = 5;
/// A turn reads on until it has this many datagrams, while it sheds all of them. Shedding takes a tenth of the time
/// that answering does, and a shard that never got past the stale ones would hear nobody. Its server keeps only so
/// many passes and probes for the next turn.
const SHED_AT_ONCE: u32 = 1024;
/// Datagrams that may wait to be passed from one shard to another.
const STRAYS: usize = 1024;

/// A datagram that arrived at the wrong shard.
type Stray = (Time, SocketAddr, Vec<u8>);

/// What a shard's server is told of the world outside it.
pub trait Surroundings: Send + 'static {
    /// How far shards give way to the process's other threads.
    const NICENESS: i32 = 0;

    /// Begins a turn.
    fn turn(&mut self) -> (Moment<'_>, &mut dyn Host);

    /// The host as of the last turn.
    fn host(&mut self) -> &mut dyn Host;
}

/// Starts a thread for each socket, which runs until `stop` is set. `make` gives each its parts.
pub fn start_shards<S: Service + Send + 'static, B: Blocks + Send + 'static, W: Surroundings>(
    sockets: Vec<Socket>,
    (stats, stop): (&Arc<Stats>, &Arc<AtomicBool>),
    mut make: impl FnMut(usize) -> io::Result<(Server<S>, B, W)>,
) -> io::Result<Vec<JoinHandle<io::Result<()>>>> {
    let (queues, strays): (Vec<_>, Vec<_>) =
        sockets.iter().map(|_| mpsc::sync_channel(STRAYS)).unzip();
    let siblings: Vec<_> = queues.into_iter().zip(sockets.iter().map(Socket::waker)).collect();
    let start = |(index, (socket, strays))| {
        let (server, disk, surroundings) = make(index)?;
        let (siblings, stats, stop) = (siblings.clone(), stats.clone(), stop.clone());
        let disk = Box::new(disk);
        let shard = Shard { index, siblings, server, disk, surroundings, stats, stop };
        thread::Builder::new().name(format!("shard-{index}")).spawn(move || {
            // On Linux this applies to the calling thread alone.
            rustix::process::nice(W::NICENESS)?;
            shard.run(socket, &strays)
        })
    };
    sockets.into_iter().zip(strays).enumerate().map(start).collect()
}

struct Shard<S, W> {
    index: usize,
    /// Every shard's queue of strays, and the waker of its socket.
    siblings: Vec<(SyncSender<Stray>, Waker)>,
    server: Server<S>,
    disk: Box<dyn Blocks + Send>,
    surroundings: W,
    stats: Arc<Stats>,
    stop: Arc<AtomicBool>,
}

/// An edge's surroundings.
pub(crate) struct InFleet {
    view: View,
    tokens: Tokens,
}

impl InFleet {
    pub fn new(fleet: &Fleet, configured: TokenKeys) -> Self {
        let (wall_clock, doubt, is_current, complete_until) = Default::default();
        let fleet = fleet.clone();
        let view = View::new(&fleet);
        let tokens = Tokens { fleet, configured, wall_clock, doubt, is_current, complete_until };
        Self { view, tokens }
    }
}

impl Surroundings for InFleet {
    const NICENESS: i32 = SHARD_NICENESS;

    fn turn(&mut self) -> (Moment<'_>, &mut dyn Host) {
        // In this order, so that the catalogue is no older than the read that made the edge current.
        self.tokens.follow(now());
        (self.view.moment(), &mut self.tokens)
    }

    fn host(&mut self) -> &mut dyn Host {
        &mut self.tokens
    }
}

/// Checks consoles' tokens, and tells how the fleet stands as of the shard's present turn.
struct Tokens {
    fleet: Fleet,
    /// What the edge trusts until the log has keys.
    pub configured: TokenKeys,
    /// The earliest that the time of day can be, in seconds since 1970.
    pub wall_clock: u64,
    /// How many seconds later it can be, while the edges' clocks are in dispute.
    pub doubt: u64,
    pub is_current: bool,
    /// See [`Host::complete_until`].
    pub complete_until: u64,
}

impl<S: Service, W: Surroundings> Shard<S, W> {
    fn run(mut self, mut socket: Socket, strays: &Receiver<Stray>) -> io::Result<()> {
        let mut buffer = Vec::new();
        let (mut last_began, mut load, mut turn) = (now(), Load::new(now()), Turn::default());
        let mut last_ended = (now(), cpu_time());
        while !self.stop.load(Relaxed) {
            for (arrived, from, datagram) in strays.try_iter() {
                self.server.handle_datagram(arrived, from, &datagram, self.surroundings.host());
            }
            let (moment, host) = self.surroundings.turn();
            let began = moment.now;
            self.stats.admissions.note(self.index, began, self.server.refusal(moment, host));
            self.server.handle_timeout(moment, &mut *self.disk, host);
            while let Some(transmit) = self.server.poll_transmit(now(), &mut buffer) {
                socket.send(transmit.to, &buffer, transmit.segment_size);
                self.server.limit_window(socket.send_window(transmit.to));
                match buffer.len() >= DATA_BYTES {
                    true => turn.bulk_sends += 1,
                    false => turn.other_packets += 1,
                }
            }
            let ended = (now(), cpu_time());
            (turn.elapsed, turn.cpu_time) = (ended.0 - last_ended.0, ended.1 - last_ended.1);
            turn.is_filled_up = self.server.has_newcomers() || self.server.is_behind(began);
            load.note_turn(ended.0, turn);
            self.server.set_strain(load.strain());

            let earliest = if turn.is_filled_up { began } else { began + WAKE_INTERVAL };
            (last_ended, turn) =
                (ended, Turn { has_backlog: socket.is_behind(), ..Turn::default() });
            // On a quiet shard, nothing would gather, and the pause would only add a wake.
            if began - std::mem::replace(&mut last_began, began) < 2 * WAKE_INTERVAL {
                socket.gather(earliest);
            }
            let mut deadline = self.server.poll_timeout().max(earliest);
            while turn.other_packets < SHED_AT_ONCE {
                let mut has_fresh = false;
                socket.receive(std::mem::take(&mut deadline), &mut |datagram| {
                    let is_fresh = load.note_wait(now() - datagram.arrived);
                    has_fresh |= is_fresh;
                    turn.other_packets += 1;
                    self.route(&datagram, is_fresh);
                })?;
                if has_fresh || !socket.is_behind() {
                    break;
                }
            }
            self.server.set_backlog(socket.is_behind());
        }
        Ok(())
    }

    fn route(&mut self, Datagram { from, arrived, bytes, .. }: &Datagram<'_>, is_fresh: bool) {
        match shard_of(bytes, self.siblings.len()) {
            Some(owner) if owner != self.index => {
                let (queue, waker) = &self.siblings[owner];
                match queue.try_send((*arrived, *from, bytes.to_vec())) {
                    Ok(()) => waker.wake(),
                    Err(_) => self.stats.dropped_datagrams.add(1),
                }
            }
            _ if is_fresh => {
                self.server.handle_datagram(*arrived, *from, bytes, self.surroundings.host())
            }
            _ => self.server.shed_datagram(*arrived, *from, bytes, self.surroundings.host()),
        }
    }
}

/// The calling thread's.
pub(crate) fn cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

impl Tokens {
    fn follow(&mut self, now: Time) {
        (self.wall_clock, self.doubt) = in_seconds(self.fleet.wall_clock());
        self.is_current = self.fleet.is_current(now);
        // It only needs to keep up with the clock, unless that has been set back.
        if self.complete_until != self.wall_clock {
            self.complete_until = self.fleet.complete_until().as_secs();
        }
    }
}

/// The earlier bound, and how far the later is past it. Bounds within a second of each other agree.
fn in_seconds(bounds: RangeInclusive<SystemTime>) -> (u64, u64) {
    let (earliest, latest) = bounds.into_inner();
    let seconds = |to: SystemTime, from| to.duration_since(from).unwrap_or_default().as_secs();
    let [first, last] = [earliest, latest].map(|time| seconds(time, SystemTime::UNIX_EPOCH));
    (first, if seconds(latest, earliest) == 0 { 0 } else { last - first })
}

impl Host for Tokens {
    fn verify(&self, token: &str, catalogue: &Catalogue) -> Option<Claims> {
        let verdict =
            verify_token(token, catalogue.token_keys.as_deref().unwrap_or(&self.configured));
        verdict.inspect_err(|error| tracing::debug!(%error, "refusing a token")).ok()
    }

    fn wall_clock(&self) -> u64 {
        self.wall_clock
    }

    fn has_expired(&self) -> bool {
        self.fleet.credentials().certificate().expires < self.wall_clock + self.doubt
    }

    fn clock_doubt(&self) -> u64 {
        self.doubt
    }

    fn is_current(&self) -> bool {
        self.is_current
    }

    fn complete_until(&self) -> u64 {
        self.complete_until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_later_bound_is_rounded_down_only_once() {
        let at = |millis| SystemTime::UNIX_EPOCH + Duration::from_millis(millis);
        assert_eq!(in_seconds(at(10_900)..=at(12_100)), (10, 2));
        assert_eq!(in_seconds(at(10_900)..=at(11_100)), (10, 0));
    }
}
