//! Shutting out certificates that are revoked or have expired, at the handshake and for as long as
//! a connection lasts.

use std::collections::BTreeMap;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};
use std::time::{Duration, SystemTime};

use quinn::{Connection, ConnectionError, VarInt};
use rustls::pki_types::CertificateDer;
use tidecast_trust::{Certificate, Credentials, Role, Serial};
use tokio::sync::watch;
use tokio::time::timeout;

use super::datagram::Clocks;
use crate::error::Error;

/// The code with which such a connection is closed. Its reason is in words.
const SHUT_OUT: VarInt = VarInt::from_u32(1);
/// How that reason ends, for a certificate that has expired.
pub const HAS_EXPIRED: &str = "has expired";
/// The fleet's time of day can jump, so even a certificate with long to run is looked at this often.
const LONGEST_WAIT: Duration = Duration::from_secs(10);
const SHORTEST_WAIT: Duration = Duration::from_millis(200);

pub struct Gatekeeper {
    pub credentials: Arc<Credentials>,
    clocks: Arc<Clocks>,
    /// Whether the edge is its fleet's only voter, so that its own clock is the fleet's.
    pub is_alone: AtomicBool,
    /// Counts the times that revocations were learnt.
    pub learnt: watch::Sender<u64>,
    admins: Mutex<BTreeMap<Serial, Certificate>>,
}

impl Gatekeeper {
    pub fn new(credentials: Credentials, clocks: Arc<Clocks>) -> Self {
        let (is_alone, learnt, admins) = Default::default();
        Self { credentials: credentials.into(), clocks, is_alone, learnt, admins }
    }

    /// Takes in revocations from anyone, and ends the connections that they concern.
    pub fn learn(&self, revocations: &str) {
        match self.credentials.learn(revocations) {
            Ok(false) => {}
            Ok(true) => self.learnt.send_modify(|times| *times += 1),
            Err(error) => tracing::warn!(%error, "ignored revocations"),
        }
    }

    /// Whether the certificate that this edge shows is known to be revoked.
    pub fn is_own_revoked(&self) -> bool {
        self.credentials.is_revoked(&self.credentials.certificate())
    }

    pub fn check(&self, certificate: &Certificate) -> Result<(), Error> {
        let shut_out =
            |why| Err(Error::ShutOut(format!("the certificate of {} {why}", certificate.holder)));
        // One clock that is ahead must not cut its edge off from those that would correct it.
        let knows_time = self.is_alone.load(Relaxed) || self.clocks.wall.has_heard_another();
        if self.credentials.is_revoked(certificate) {
            shut_out("is revoked")
        } else if knows_time && certificate.time_left(self.time_of_day()).is_none() {
            shut_out(HAS_EXPIRED)
        } else {
            Ok(())
        }
    }

    /// The peer's certificate. If it will not do, the connection is closed.
    pub fn admit(&self, connection: &Connection) -> Result<Certificate, Error> {
        let certificate = peer_certificate(connection)?;
        self.check(&certificate).inspect_err(|why| close(connection, why))?;
        if matches!(certificate.role(), Some(Role::Admin | Role::Studio)) {
            self.admins.lock().unwrap().insert(certificate.serial.clone(), certificate.clone());
        }
        Ok(certificate)
    }

    /// Closes the connection once its certificate no longer will do, and only then resolves.
    pub async fn guard(&self, connection: &Connection, certificate: &Certificate) {
        let mut learnt = self.learnt.subscribe();
        loop {
            if let Err(why) = self.check(certificate) {
                return close(connection, &why);
            }
            let left = certificate.time_left(self.time_of_day()).unwrap_or_default();
            timeout(left.clamp(SHORTEST_WAIT, LONGEST_WAIT), learnt.changed()).await.ok();
        }
    }

    /// The admins' certificates that it has admitted since it started, but for those since revoked.
    pub fn admins_seen(&self) -> Vec<Certificate> {
        let admins = self.admins.lock().unwrap();
        admins.values().filter(|admin| !self.credentials.is_revoked(admin)).cloned().collect()
    }

    fn time_of_day(&self) -> SystemTime {
        self.clocks.wall.for_certificates(tidecast_net::now())
    }
}

pub fn peer_certificate(connection: &Connection) -> Result<Certificate, Error> {
    let chain =
        connection.peer_identity().and_then(|any| any.downcast::<Vec<CertificateDer>>().ok());
    let certificate = chain.and_then(|chain| Certificate::from_der(chain.first()?));
    certificate.ok_or_else(|| Error::ShutOut("the certificate names no edge or admin".into()))
}

/// Why the peer closed a connection, if it did so because of this end's certificate.
pub fn why_shut_out(connection: &Connection) -> Option<Error> {
    match connection.close_reason()? {
        ConnectionError::ApplicationClosed(close) if close.error_code == SHUT_OUT => {
            Some(Error::ShutOut(String::from_utf8_lossy(&close.reason).into_owned()))
        }
        _ => None,
    }
}

fn close(connection: &Connection, why: &Error) {
    connection.close(SHUT_OUT, why.to_string().as_bytes());
}
