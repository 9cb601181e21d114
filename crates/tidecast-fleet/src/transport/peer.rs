//! The connections from this edge to one other.

use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use quinn::{Connection, ConnectionError};
use tidecast_wire::ids::EdgeId;
use tokio::sync::{Mutex, watch};
use tokio::task::AbortHandle;
use tokio::time::{sleep, timeout};

use super::datagram::Clocks;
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
/// How long a bulk stream waits for a peer that is down. It covers one round of dialling.
const BULK_WAIT: Duration = Duration::from_millis(250);

pub struct PeerConnections {
    control: watch::Receiver<Control>,
    upkeep: AbortHandle,
    bulk_dialer: Dialer,
    bulk: Mutex<Option<Bulk>>,
}

#[derive(Default)]
struct Control {
    latest: Option<Connection>,
    answering: bool,
}

struct Bulk {
    connection: Connection,
    /// The control connection of the time. Once that is replaced, this one is probably dead too.
    beside: Connection,
}

impl PeerConnections {
    pub fn start(control_dialer: Dialer, bulk_dialer: Dialer, clocks: Arc<Clocks>) -> Self {
        let (report, control) = watch::channel(Control::default());
        let upkeep = tokio::spawn(maintain(control_dialer, report, clocks)).abort_handle();
        Self { control, upkeep, bulk_dialer, bulk: Mutex::default() }
    }

    pub fn address(&self) -> SocketAddr {
        self.bulk_dialer.address
    }

    /// The control connection, while the peer answers on it.
    pub fn control(&self) -> Option<Connection> {
        let control = self.control.borrow();
        control.latest.as_ref().filter(|_| control.answering).cloned()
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
        *bulk = Some(Bulk { connection: connection.clone(), beside });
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
async fn maintain(dialer: Dialer, report: watch::Sender<Control>, clocks: Arc<Clocks>) {
    let peer = dialer.edge;
    let mut connection = connect(&dialer).await;
    loop {
        tracing::debug!(%peer, "a peer is up");
        connection.send_datagram(clocks.stamp(Bytes::new())).ok();
        report.send_replace(Control { latest: Some(connection.clone()), answering: true });
        tokio::select! {
            () = silence(&connection, &clocks) => {}
            _ = connection.closed() => {}
        }
        report.send_modify(|control| control.answering = false);
        tracing::info!(%peer, "a peer has stopped answering");
        if connection.close_reason().is_some_and(|reason| reason != ConnectionError::TimedOut) {
            sleep(RETRY).await;
        }
        tokio::select! {
            fresh = connect(&dialer) => std::mem::replace(&mut connection, fresh).close(0u8.into(), b"replaced"),
            () = revival(&connection, &clocks) => {}
        }
    }
}

async fn connect(dialer: &Dialer) -> Connection {
    let mut last_complaint = None;
    loop {
        match dialer.dial().await {
            Ok(connection) => return connection,
            Err(error) => complain(dialer.edge, error.to_string(), &mut last_complaint),
        }
        sleep(RETRY).await;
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
