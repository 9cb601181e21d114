//! Checks every channel packet as an edge hands it to the fabric.
//!
//! Each packet is opened with a key from the edges' key logs. Its stream bytes are compared with
//! the published object, and its content with whatever had the same secret and number before. The
//! checker takes nothing on trust about how numbers map to blocks. A packet that it can't check is
//! counted, and makes the run void.

mod capture;
mod digest_table;
mod findings;
mod key_log;
mod shared;
mod slots;
mod streams;
mod tap;

use std::io;
use std::path::{Path, PathBuf};
use std::sync::{Arc, Mutex};

use tidecast_wire::time::Time;

pub use findings::{Findings, Unchecked};
pub use slots::Slots;
pub use tap::Tap;

use crate::object_bytes::ObjectBytes;
use crate::scenario::Scenario;
use capture::Capture;
pub use key_log::{KeyLogs, KeyRow};
use shared::{Shared, lock};

/// One host's checker.
pub struct Checker(Arc<Shared>);

impl Checker {
    /// The key logs need not exist yet. With `capture`, that folder gets `channels.pcap` and
    /// `keys.jsonl`.
    pub fn start(
        scenario: &Scenario,
        key_logs: Vec<PathBuf>,
        capture: Option<&Path>,
    ) -> io::Result<Self> {
        let objects = (0..scenario.objects.len()).map(|object| ObjectBytes::open(scenario, object));
        Ok(Self(Arc::new(Shared {
            objects: objects.collect::<io::Result<_>>()?,
            keys: Mutex::new(KeyLogs::new(key_logs)),
            digest_table: Mutex::default(),
            conflicts: Mutex::default(),
            unchecked: Mutex::default(),
            capture: capture.map(Capture::create).transpose()?.map(Mutex::new),
        })))
    }

    /// A way in for one thread's packets. It checks them on that thread.
    pub fn tap(&self) -> Tap {
        Tap::new(Arc::clone(&self.0))
    }

    /// Where this host has sent. Call once every tap is dropped.
    pub fn slots(&self) -> Slots {
        lock(&self.0.digest_table).slots()
    }

    /// Call once every tap is dropped. `untapped` packets entered the fabric but reached no tap.
    /// The findings keep digests of the `contested` slots, in which other hosts sent too.
    pub fn finish(self, time_zero: Time, untapped: u64, contested: &Slots) -> io::Result<Findings> {
        self.0.give_up(Unchecked::Untapped, untapped);
        let shared = Arc::into_inner(self.0).ok_or(io::Error::other("a tap is still in use"))?;
        if let Some(capture) = &shared.capture {
            let mut keys = lock(&shared.keys);
            keys.read_new_rows();
            lock(capture).finish(keys.rows())?;
        }
        let mut findings = lock(&shared.digest_table).findings(time_zero, contested);
        findings.offset_conflicts = lock(&shared.conflicts).offsets();
        findings.unchecked = lock(&shared.unchecked).clone();
        Ok(findings)
    }
}
