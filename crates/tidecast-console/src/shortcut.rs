//! Lets the network's thread put a row in the scratch space's memory itself.
//!
//! A row that waits for the sink's thread leaves the processor's cache, and so does the buffer for the next.

use std::sync::Weak;
use std::time::Duration;

use tidecast_wire::time::Time;

use crate::{ReceivedRow, Scratch};

/// It stays open this long after a row has gone the long way, since only that finds failures and a full disk.
const OPEN_FOR: Duration = Duration::from_millis(200);

#[derive(Default)]
pub(crate) struct Shortcut {
    scratch: Option<Weak<dyn Scratch>>,
    open_until: Time,
    /// When the next row goes the long way. That is in good time, so that no others need follow it.
    next_probe: Option<Time>,
}

impl Shortcut {
    pub fn to(scratch: Option<Weak<dyn Scratch>>) -> Self {
        Self { scratch, ..Self::default() }
    }

    /// Notes that a row has gone the long way.
    pub fn note_kept(&mut self, now: Time, takes_more: bool) {
        self.open_until = if takes_more { now + OPEN_FOR } else { now };
        self.next_probe = Some(now + OPEN_FOR / 2);
    }

    pub fn try_keep(&mut self, now: Time, row: &ReceivedRow) -> bool {
        if self.next_probe.take_if(|due| now >= *due).is_some() {
            return false;
        }
        let scratch = self.scratch.as_ref().filter(|_| now < self.open_until);
        scratch.and_then(Weak::upgrade).is_some_and(|scratch| scratch.try_keep(row))
    }
}
