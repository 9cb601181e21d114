//! The connections from this edge to one other.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quinn::{Connection, ConnectionError};
use tidecast_trust::Certificate;
use tidecast_wire::ids::EdgeId;
use tokio::sync::{Mutex, Notify, Semaphore, watch};
use tokio::task::AbortHandle;
use tokio::time::{Instant, sleep, timeout};

use super::datagram::Clocks;
use super::gatekeeper::{Gatekeeper, why_shut_out};
use super::quic::Dialer;
use crate::error::Error;

/// How often a connection is checked, and pinged if nothing has come from it.
const CHECK: Duration = Duration::from_millis(150);
/// One check in this many pings even a busy connection, since pings carry the clocks.
const PING_ANYWAY: u128 = 4;
/// Unanswered pings that mark a peer as down. They are counted, not timed, so a stall of our own blames no one.
const MISSED_PINGS: u32 = 3;
/// The pause after a peer has closed or refused a connection.
const RETRY: Duration = Duration::from_millis(100);
/// The pause after a certificate was refused on a new connection. On an old one, it may have been renewed since.
const SHUT_OUT_RETRY: Duration = Duration::from_secs(2);
/// How long a bulk stream waits for a peer that is down. It covers one round of dialling.
const BULK_WAIT: Duration = Duration::from_millis(250);
/// The pause after a refusal doubles up to this.
const LONGEST_RETRY: Duration = Duration::from_secs(2);
/// Messages that may be on their way to a peer.
const MAX_SENDING: u32 = 96;
/// A larger message takes over half of that room, so its repeats are dropped while it crosses a slow link.
const LARGE_MESSAGE: usize = 64 << 10;

pub struct PeerConnections {
    sending: Arc<Semaphore>,
    is_back: Arc<Notify>,
    control: watch::Receiver<Control>,
    upkeep: AbortHandle,
    /// Counts the times that either end has had a new certificate.
    renewals: watch::Sender<u64>,
    bulk_dialer: Dialer,
    bulk: Mutex<Option<Bulk>>,
    gatekeeper: Arc<Gatekeeper>,
}

#[derive(Default)]
struct Control {
    latest: Option<Connection>,
    answering: bool,
    /// Drawn anew each time that the peer begins to answer.
    session: u64,
    /// How many renewals there had been when the connection was dialled.
    renewals: u64,
}

struct Bulk {
    connection: Connection,
    /// The control connection of the time. Once that is replaced, this one is probably dead too.
    beside: Connection,
    guard: AbortHandle,
}

impl Drop for Bulk {
    fn drop(&mut self) {
        self.guard.abort();
    }
}

impl PeerConnections {
    pub fn start(
        control_dialer: Dialer,
        bulk_dialer: Dialer,
        clocks: Arc<Clocks>,
        gatekeeper: Arc<Gatekeeper>,
    ) -> Self {
        let (report, control) = watch::channel(Control::default());
        let (renewals, wanted) = watch::channel(0);
        let (sending, is_back) =
            (Semaphore::new(MAX_SENDING as usize).into(), control_dialer.is_back.clone());
        let upkeep =
            tokio::spawn(maintain(control_dialer, report, wanted, clocks, gatekeeper.clone()))
                .abort_handle();
        Self {
            sending,
            is_back,
            control,
            upkeep,
            renewals,
            bulk_dialer,
            bulk: Mutex::default(),
            gatekeeper,
        }
    }

    pub fn address(&self) -> SocketAddr {
        self.bulk_dialer.address
    }

    /// The control connection, while the peer answers on it.
    pub fn control(&self) -> Option<Connection> {
        let control = self.control.borrow();
        control.latest.as_ref().filter(|_| control.answering).cloned()
    }

    pub fn session(&self) -> Option<u64> {
        let control = self.control.borrow();
        control.answering.then_some(control.session)
    }

    pub fn note_caller(&self) {
        self.is_back.notify_waiters();
    }

    pub fn send(&self, message: Vec<u8>) {
        let room = if message.len() > LARGE_MESSAGE { MAX_SENDING / 2 + 1 } else { 1 };
        let room = self.sending.clone().try_acquire_many_owned(room);
        let (Some(connection), Ok(room)) = (self.control(), room) else { return };
        tokio::spawn(async move {
            let mut stream = connection.open_uni().await.ok()?;
            stream.write_chunk(message.into()).await.ok()?;
            stream.finish().ok()?;
            stream.stopped().await.ok().map(|_| drop(room))
        });
    }

    /// Replaces the control connection with one that has both ends' present certificates, and resolves
    /// once that is done or the peer is down. The old one serves until then, and finishes its calls.
    pub async fn redial(&self) {
        self.renewals.send_modify(|renewals| *renewals += 1);
        let wanted = *self.renewals.borrow();
        self.control.clone().wait_for(|now| now.renewals >= wanted || !now.answering).await.ok();
    }

    /// Sends to a silent peer too, so that one that was only stalled hears again the moment it runs.
    pub fn send_datagram(&self, datagram: Bytes) {
        if let Some(connection) = &self.control.borrow().latest {
            connection.send_datagram(datagram).ok();
        }
    }

    /// Resolves once the peer has stopped answering.
    pub async fn down(&self) {
        self.control.clone().wait_for(|control| !control.answering).await.ok();
    }

    pub async fn bulk(&self) -> Result<Connection, Error> {
        timeout(BULK_WAIT, self.control.clone().wait_for(|control| control.answering)).await.ok();
        let mut bulk = self.bulk.lock().await;
        let beside = self.control().ok_or(Error::Unreachable(self.bulk_dialer.edge))?;
        if let Some(bulk) = &*bulk
            && bulk.beside.stable_id() == beside.stable_id()
            && bulk.connection.close_reason().is_none()
        {
            return Ok(bulk.connection.clone());
        }
        let connection = self.bulk_dialer.dial_briefly().await?;
        let certificate = self.gatekeeper.admit(&connection)?;
        let (gatekeeper, guarded) = (self.gatekeeper.clone(), connection.clone());
        let guard = tokio::spawn(async move { gatekeeper.guard(&guarded, &certificate).await });
        *bulk = Some(Bulk { connection: connection.clone(), beside, guard: guard.abort_handle() });
        Ok(connection)
    }
}

impl Drop for PeerConnections {
    fn drop(&mut self) {
        self.upkeep.abort();
    }
}

/// Keeps a control connection up. One that falls silent races a new one, because a peer that was
/// only slow answers on the old, and one that has restarted never will.
async fn maintain(
    dialer: Dialer,
    report: watch::Sender<Control>,
    wanted: watch::Receiver<u64>,
    clocks: Arc<Clocks>,
    gatekeeper: Arc<Gatekeeper>,
) {
    let peer = dialer.edge;
    let dial_after = async |least: u64| {
        let renewals = wanted.clone().wait_for(|count| *count >= least).await.map(|count| *count);
        let (connection, certificate) = connect(&dialer, &gatekeeper).await;
        (connection, certificate, renewals.unwrap_or(least))
    };
    let (mut connection, mut certificate, mut renewals) = dial_after(0).await;
    loop {
        tracing::debug!(%peer, "a peer is up");
        // The certificate may have been revoked while the peer was silent.
        let (since, answering) = (Instant::now(), gatekeeper.check(&certificate).is_ok());
        connection.send_datagram(clocks.stamp(Bytes::new())).ok();
        report.send_replace(Control {
            latest: Some(connection.clone()),
            answering,
            session: rand::random(),
            renewals,
        });
        tokio::select! {
            () = silence(&connection, &clocks) => {}
            _ = connection.closed() => {}
            () = gatekeeper.guard(&connection, &certificate) => {}
            fresh = dial_after(renewals + 1) => {
                (connection, certificate, renewals) = fresh;
                continue;
            }
        }
        report.send_modify(|control| control.answering = false);
        let shut_out = why_shut_out(&connection);
        match &shut_out {
            Some(why) => tracing::warn!(%peer, %why, "a peer has shut this edge out"),
            None => tracing::info!(%peer, "a peer has stopped answering"),
        }
        if shut_out.is_some() && since.elapsed() < CHECK * MISSED_PINGS {
            sleep(SHUT_OUT_RETRY).await;
        } else if connection
            .close_reason()
            .is_some_and(|reason| reason != ConnectionError::TimedOut)
        {
            sleep(RETRY).await;
        }
        tokio::select! {
            fresh = dial_after(0) => {
                connection.close(0u8.into(), b"replaced");
                (connection, certificate, renewals) = fresh;
            }
            () = revival(&connection, &clocks) => {}
        }
    }
}

async fn connect(dialer: &Dialer, gatekeeper: &Gatekeeper) -> (Connection, Certificate) {
    let (mut last_complaint, mut pause) = (None, RETRY);
    loop {
        let admit = |connection| gatekeeper.admit(&connection).map(|peer| (connection, peer));
        let error = match dialer.dial().await.and_then(admit) {
            Ok(admitted) => return admitted,
            Err(error) => error,
        };
        complain(dialer.edge, error.to_string(), &mut last_complaint);
        sleep(RETRY).await;
        timeout(pause - RETRY, dialer.is_back.notified()).await.ok();
        pause = (2 * pause).min(LONGEST_RETRY);
    }
}

fn complain(peer: EdgeId, error: String, last: &mut Option<String>) {
    if last.as_ref() != Some(&error) {
        tracing::warn!(%peer, error, "can't connect to a peer");
        *last = Some(error);
    }
}

async fn silence(connection: &Connection, clocks: &Clocks) {
    let mut missed = 0;
    while missed <= MISSED_PINGS {
        missed = if check(connection, clocks).await { 0 } else { missed + 1 };
    }
}

async fn revival(connection: &Connection, clocks: &Clocks) {
    while !check(connection, clocks).await || connection.close_reason().is_some() {}
}

/// Whether the peer acknowledges anything new during one check. If not, it is pinged.
///
/// Only a new acknowledgement moves the estimate of the round trip. A count of ACK frames would also
/// rise when a peer that no longer hears us repeats old ones.
async fn check(connection: &Connection, clocks: &Clocks) -> bool {
    let before = connection.rtt();
    // All peers are checked at the same moments, so that the thread wakes once for them all.
    let now = tidecast_net::now().0.as_nanos();
    let (number, into_check) = (now / CHECK.as_nanos(), now % CHECK.as_nanos());
    sleep(CHECK - Duration::from_nanos(into_check as u64)).await;
    let heard = connection.rtt() != before;
    if !heard || number.is_multiple_of(PING_ANYWAY) {
        connection.send_datagram(clocks.stamp(Bytes::new())).ok();
    }
    heard
}
