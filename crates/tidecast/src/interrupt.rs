//! Ctrl-C, for commands that tidy up before they end.

use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use signal_hook::consts::{SIGINT, SIGTERM};
use signal_hook::flag;

const SIGNALS: [i32; 2] = [SIGINT, SIGTERM];

/// Notes the first SIGINT or SIGTERM. A second one ends the process at once.
pub struct Interrupt(Arc<AtomicBool>);

impl Interrupt {
    pub fn catch() -> io::Result<Self> {
        let caught = Arc::new(AtomicBool::new(false));
        for signal in SIGNALS {
            flag::register_conditional_default(signal, caught.clone())?;
        }
        Self::noting_in(caught)
    }

    /// The same, but a second signal does no more than the first.
    pub fn catch_all() -> io::Result<Self> {
        Self::noting_in(Arc::default())
    }

    fn noting_in(caught: Arc<AtomicBool>) -> io::Result<Self> {
        for signal in SIGNALS {
            flag::register(signal, caught.clone())?;
        }
        Ok(Self(caught))
    }

    pub fn happened(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }
}
