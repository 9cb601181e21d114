//! What a download's requests have learned from their failures, so that a retry differs from the try that failed.
//!
//! A request that fails on its way is repeated where it stopped, while the others go on. Failed requests pause one
//! after another, so a mirror that is down gets no more from six than from one.

use std::collections::BTreeSet;
use std::sync::Mutex;
use std::time::Duration;

use tidecast_http::Client;

use super::files::{Failure, Setback};
use crate::{MirrorFault, lock};

/// A request has stalled if it has brought less than this within its patience.
pub(super) const LEAST_FLOW: u64 = 4 << 10;
/// It doubles with each silence, as a cold cache may be slow to begin.
const PATIENCE: Doubling =
    Doubling { least: Duration::from_secs(6), most: Duration::from_secs(48) };
/// It doubles with each failure in a row.
pub(super) const PAUSE: Doubling =
    Doubling { least: Duration::from_millis(500), most: Duration::from_secs(16) };
const LONGEST_RETRY_AFTER: Duration = Duration::from_secs(600);

pub(super) struct Doubling {
    pub least: Duration,
    most: Duration,
}

#[derive(Default)]
pub(super) struct Retries {
    state: Mutex<State>,
    turn_to_pause: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct State {
    /// The last failure on the way, until a request gets further.
    setback: Option<Setback>,
    is_reported: bool,
    in_a_row: u32,
    silences: u32,
    /// The files of which a cache may have a bad copy.
    doubted: BTreeSet<String>,
}

impl Retries {
    /// Waits until a request may be repeated. It gives the failure back if that was the mirror's answer.
    pub async fn pause_after(&self, failure: Failure, client: &Client) -> Result<(), Failure> {
        use MirrorFault::{Silent, Status, Unreachable};
        let Failure::Passing(
            setback @ Setback {
                fault: Some(Silent | Unreachable | Status(408 | 429 | 500..)), ..
            },
        ) = failure
        else {
            return Err(failure);
        };
        let _turn = self.turn_to_pause.lock().await;
        let in_a_row = lock(&self.state).note(setback);
        renew_connections(client, setback, in_a_row);
        tokio::time::sleep(pause(setback, in_a_row)).await;
        Ok(())
    }

    /// A request has got further. The last answer took `latency` to begin.
    pub fn note_progress(&self, latency: Duration) {
        let state = &mut *lock(&self.state);
        (state.setback, state.in_a_row) = (None, 0);
        if latency < PATIENCE.least {
            state.silences = 0;
        }
    }

    pub fn patience(&self) -> Duration {
        PATIENCE.after(lock(&self.state).silences)
    }

    pub fn setback(&self) -> Option<Setback> {
        lock(&self.state).setback
    }

    /// Whether there is a setback of which the application has yet to hear.
    pub fn take_news(&self) -> bool {
        let state = &mut *lock(&self.state);
        state.setback.is_some() && !std::mem::replace(&mut state.is_reported, true)
    }

    /// Has a file asked for past any caches from now on. They go on serving all the others.
    pub fn doubt(&self, path: &str) {
        if lock(&self.state).doubted.insert(path.into()) {
            tracing::warn!(path, "the mirror's answer is not that file. A cache may need purging");
        }
    }

    pub fn is_doubted(&self, path: &str) -> bool {
        lock(&self.state).doubted.contains(path)
    }
}

impl State {
    /// Returns how many failures came just before it.
    fn note(&mut self, setback: Setback) -> u32 {
        (self.setback, self.is_reported) = (Some(setback), false);
        self.silences += u32::from(setback.fault == Some(MirrorFault::Silent));
        self.in_a_row += 1;
        self.in_a_row - 1
    }
}

impl Doubling {
    fn after(&self, times: u32) -> Duration {
        self.least.saturating_mul(2u32.saturating_pow(times)).min(self.most)
    }
}

/// The time until the next try, when `in_a_row` failures came before this one. It is random, so that a crowd spreads out.
pub(super) fn pause(setback: Setback, in_a_row: u32) -> Duration {
    let own = PAUSE.after(in_a_row).mul_f64(rand::random_range(0.5..1.0));
    let asked = setback.retry_after.unwrap_or_default().min(LONGEST_RETRY_AFTER);
    own.max(asked.mul_f64(rand::random_range(1.0..1.5)))
}

/// After a sleep or a change of network, each idle connection would be as silent. A server that goes on failing may
/// have lost its name to another. Only every fourth failure counts for that, since a handshake adds to its load.
pub(super) fn renew_connections(client: &Client, setback: Setback, in_a_row: u32) {
    if setback.fault == Some(MirrorFault::Silent) || setback.fault.is_some() && in_a_row % 4 == 3 {
        client.reconnect();
    }
}
