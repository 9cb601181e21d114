//! Checks every channel packet as an edge hands it to the fabric.
//!
//! Each packet is opened with a key from the edges' key logs. Its stream bytes are compared with
//! those that the format gives for the published object, and its content with whatever had the same
//! secret and number before. A packet that can't be checked is counted, and makes the run void.

mod capture;
mod findings;
mod key_log;
mod key_use;
mod reference;
mod shared;
mod stubs;
mod tap;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use tidecast_wire::time::Time;

use capture::Capture;
pub use findings::{Findings, Unchecked};
pub use key_log::{KeyLogs, KeyRow, LoggedKey};
pub use reference::{Published, PublishedRows};
use shared::{Shared, lock};
pub use stubs::PacketStubs;
pub use tap::Tap;

/// One host's checker.
pub struct Checker(Arc<Shared>);

impl Checker {
    /// The key logs need not exist yet. With `capture`, that folder gets `channels.pcap` and
    /// `keys.jsonl`.
    pub fn start(
        published: Published,
        key_logs: Vec<PathBuf>,
        capture: Option<&Path>,
    ) -> io::Result<Self> {
        Ok(Self(Arc::new(Shared {
            published,
            keys: Mutex::new(KeyLogs::new(key_logs)),
            faults: Mutex::default(),
            findings: Mutex::default(),
            capture: capture.map(Capture::create).transpose()?.map(Mutex::new),
        })))
    }

    /// A way in for one thread's packets. It checks them on that thread.
    pub fn tap(&self) -> Tap {
        Tap::new(Arc::clone(&self.0))
    }

    /// Call once every tap is dropped. `untapped` packets entered the fabric but reached no tap.
    pub fn finish(self, time_zero: Time, untapped: u64) -> io::Result<Findings> {
        let shared = Arc::into_inner(self.0).ok_or(io::Error::other("a tap is still in use"))?;
        if let Some(capture) = &shared.capture {
            let mut keys = lock(&shared.keys);
            keys.read_new_rows();
            lock(capture).finish(keys.keys().iter().map(|key| &key.row))?;
        }
        let mut findings = Findings::merge(lock(&shared.findings).iter());
        findings.give_up(Unchecked::Untapped, untapped);
        findings.offset_conflicts = lock(&shared.faults).values().sum();
        findings.epochs.values_mut().for_each(|at| *at = Time(*at) - time_zero);
        Ok(findings)
    }
}
