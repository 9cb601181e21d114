//! The edges whose builds are too old to run beside this one. Their messages lack fields, and are dropped.

use std::collections::BTreeMap;
use std::sync::Mutex;
use std::time::Duration;

use tidecast_wire::ids::EdgeId;
use tidecast_wire::time::Time;

/// An edge that is running sends such a message more often than this.
const HEARD_WITHIN: Duration = Duration::from_secs(3);

/// When each was last heard.
#[derive(Default)]
pub struct TooOld(Mutex<BTreeMap<EdgeId, Time>>);

impl TooOld {
    pub(super) fn note(&self, edge: EdgeId, now: Time) {
        let last = self.0.lock().unwrap().insert(edge, now);
        if last.is_none_or(|at| now - at >= HEARD_WITHIN) {
            tracing::error!("ignoring {}", describe(edge));
        }
    }

    /// What an edge that is not current must wait for, if such an edge is running.
    pub fn awaited(&self, now: Time) -> Option<String> {
        let heard = self.0.lock().unwrap();
        let (edge, _) = heard.iter().find(|(_, at)| now - **at < HEARD_WITHIN)?;
        Some(describe(*edge))
    }
}

fn describe(edge: EdgeId) -> String {
    format!(
        "edge {edge}, which is older than 0.6. Upgrade every edge to 0.6 first, or stop them all and upgrade them together"
    )
}
