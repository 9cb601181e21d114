//! Counts the bytes of all of a download's requests, and keeps them to its cap.
//!
//! To read slowly would not do, since a socket's buffer takes megabytes at the line's rate. So under a cap a request
//! asks for only a *slice*, and is paid for before it is sent.

use std::sync::Mutex;
use std::time::Duration;

use tidecast_net::now;
use tidecast_wire::time::Time;

use crate::lock;

/// A slice is what the cap allows in this long, and has at least so many bytes.
const SLICE: (Duration, u64) = (Duration::from_secs(1), 16 << 10);
/// Credit that is not used lasts this long.
const BURST: Duration = Duration::from_millis(250);
/// The share of a cap that is left after the headers of TLS, TCP and IP.
const PAYLOAD_SHARE: f64 = 0.96;
/// How often a request that waits for credit looks again.
const POLL: Duration = Duration::from_millis(10);

#[derive(Default)]
pub(super) struct Flow(Mutex<Account>);

#[derive(Default)]
struct Account {
    /// In bytes a second.
    cap: Option<f64>,
    /// In bytes. Anything may be bought while it is not below zero.
    credit: f64,
    credited_until: Time,
    received: u64,
    hash_bytes: u64,
    latency: Duration,
}

impl Flow {
    /// Also adds the credit that has been earned since the last call.
    pub fn set_cap(&self, cap_bps: Option<u64>) {
        let account = &mut *lock(&self.0);
        let elapsed = now() - std::mem::replace(&mut account.credited_until, now());
        let earned = account.cap.unwrap_or(0.0) * elapsed.as_secs_f64();
        account.cap = cap_bps.map(|bps| PAYLOAD_SHARE * bps as f64 / 8.0);
        // A debt from under a higher cap would take far too long to repay.
        let (least, most) = match account.cap {
            Some(cap) => (-2.0 * account.slice() as f64, cap * BURST.as_secs_f64()),
            None => (0.0, 0.0),
        };
        account.credit = (account.credit + earned).clamp(least, most);
    }

    /// The most that one request should ask for.
    pub fn slice(&self) -> u64 {
        lock(&self.0).slice()
    }

    pub fn is_in_debt(&self) -> bool {
        lock(&self.0).credit < 0.0
    }

    /// Waits until earlier bytes have been paid for, and then charges these.
    pub async fn pay(&self, bytes: u64) {
        while !lock(&self.0).try_charge(bytes) {
            tokio::time::sleep(POLL).await;
        }
    }

    pub fn count(&self, bytes: usize) {
        lock(&self.0).received += bytes as u64;
    }

    pub fn received(&self) -> u64 {
        lock(&self.0).received
    }

    /// So much of the hash list has come. One that is fetched again does not count twice.
    pub fn note_hash_bytes(&self, bytes: u64) {
        let account = &mut *lock(&self.0);
        account.hash_bytes = account.hash_bytes.max(bytes);
    }

    pub fn hash_bytes(&self) -> u64 {
        lock(&self.0).hash_bytes
    }

    pub fn note_latency(&self, latency: Duration) {
        lock(&self.0).latency = latency;
    }

    /// How long the last answer took to begin.
    pub fn latency(&self) -> Duration {
        lock(&self.0).latency
    }
}

impl Account {
    fn slice(&self) -> u64 {
        self.cap.map_or(u64::MAX, |cap| SLICE.1.max((cap * SLICE.0.as_secs_f64()) as u64))
    }

    fn try_charge(&mut self, bytes: u64) -> bool {
        let may = self.credit >= 0.0;
        if may && self.cap.is_some() {
            self.credit -= bytes as f64;
        }
        may
    }
}
