//! A thread that runs one [`Server`] on a socket.

use std::io;
use std::net::SocketAddr;
use std::sync::mpsc::{Receiver, SyncSender};
use std::time::{Duration, SystemTime};

use rustix::time::{ClockId, clock_gettime};
use tidecast_fleet::Fleet;
use tidecast_net::{Datagram, Socket, Waker, now};
use tidecast_sender::{Host, Server, shard_of};
use tidecast_trust::verify_token;
use tidecast_wire::catalogue::Catalogue;
use tidecast_wire::time::Time;
use tidecast_wire::token::{Claims, TokenKeys};

use crate::context::{Context, View};
use crate::disk::Disk;
use crate::load::Load;

/// The least time between wakes. QUIC's pacer sends no more than 2 ms of a window at once.
const WAKE_INTERVAL: Duration = Duration::from_millis(2);

/// A datagram that arrived at the wrong shard.
pub(crate) type Stray = (Time, SocketAddr, Vec<u8>);

pub(crate) struct Shard {
    pub context: Context,
    pub index: usize,
    /// Every shard's queue of strays, and the waker of its socket.
    pub siblings: Vec<(SyncSender<Stray>, Waker)>,
    pub server: Server,
    pub disk: Disk,
    pub tokens: Tokens,
}

/// Checks consoles' tokens, and tells how the fleet stands as of the shard's present turn.
#[derive(Default)]
pub(crate) struct Tokens {
    /// What the edge trusts until the log has keys.
    pub configured: TokenKeys,
    /// The earliest that the time of day can be, in seconds since 1970.
    pub wall_clock: u64,
    /// How many seconds later it can be, while the edges' clocks are in dispute.
    pub doubt: u64,
    pub is_current: bool,
}

impl Shard {
    pub fn run(mut self, mut socket: Socket, strays: &Receiver<Stray>) -> io::Result<()> {
        let (mut view, mut buffer) = (View::new(&self.context.fleet), Vec::new());
        let (mut last_began, mut load) = (now(), Load::new(now(), cpu_time()));
        while !self.context.is_stopping() {
            for (arrived, from, datagram) in strays.try_iter() {
                self.server.handle_datagram(arrived, from, &datagram, &mut self.tokens);
            }
            let moment = view.moment();
            let began = moment.now;
            self.tokens.follow(&self.context.fleet, began);
            self.server.handle_timeout(moment, &mut self.disk, &mut self.tokens);
            while let Some(transmit) = self.server.poll_transmit(now(), &mut buffer) {
                socket.send(transmit.to, &buffer, transmit.segment_size);
            }
            let connections = self.context.stats.connections.get();
            self.server.set_strain(load.strain(now(), connections, cpu_time));

            let mut earliest = began + WAKE_INTERVAL;
            if self.server.is_behind(began) {
                load.note_unicast_backlog();
                earliest = began;
            }
            // On a quiet shard, nothing would gather, and the pause would only add a wake.
            if began - std::mem::replace(&mut last_began, began) < 2 * WAKE_INTERVAL {
                socket.gather(earliest);
            }
            let deadline = self.server.poll_timeout().max(earliest);
            socket.receive(deadline, &mut |datagram| {
                self.route(&datagram, load.note_wait(now() - datagram.arrived));
            })?;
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
                    Err(_) => self.context.stats.dropped_datagrams.add(1),
                }
            }
            _ if is_fresh => self.server.handle_datagram(*arrived, *from, bytes, &mut self.tokens),
            _ => self.server.shed_datagram(*arrived, *from, bytes),
        }
    }
}

/// The calling thread's.
fn cpu_time() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}

impl Tokens {
    fn follow(&mut self, fleet: &Fleet, now: Time) {
        let (earliest, latest) = fleet.wall_clock().into_inner();
        let seconds = |to: SystemTime, from| to.duration_since(from).unwrap_or_default().as_secs();
        self.wall_clock = seconds(earliest, SystemTime::UNIX_EPOCH);
        self.doubt = seconds(latest, earliest);
        self.is_current = fleet.is_current(now);
    }
}

impl Host for Tokens {
    fn verify(&self, token: &str, catalogue: &Catalogue) -> Option<Claims> {
        let verdict =
            verify_token(token, catalogue.token_keys.as_deref().unwrap_or(&self.configured));
        let claims =
            verdict.inspect_err(|error| tracing::debug!(%error, "refusing a token")).ok()?;
        // A title is released by the earliest that the time can be, and a token expires by the latest.
        Some(Claims { expires: claims.expires.saturating_sub(self.doubt), ..claims })
    }

    fn wall_clock(&self) -> u64 {
        self.wall_clock
    }

    fn is_current(&self) -> bool {
        self.is_current
    }
}
