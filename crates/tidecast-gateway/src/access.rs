//! By whose right a title is read.
//!
//! The fleet is asked about each token apart, so no client gains or loses by another's.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use tidecast_console::Name;

/// A title, and the tokens that are shown for it.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Access {
    pub name: Name,
    pub holder: Holder,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) enum Holder {
    /// The gateway's own files have the tokens, which are for every client.
    Gateway,
    /// A client sent the token in a header. They are numbered in the order in which they came.
    Client(u64),
}

/// The accesses by which one request may be served, with its header's first.
pub(crate) struct Credentials {
    pub accesses: Vec<Access>,
    in_use: AtomicUsize,
}

impl Access {
    pub fn of_gateway(name: &Name) -> Self {
        Self { name: name.clone(), holder: Holder::Gateway }
    }
}

impl Credentials {
    pub fn new(accesses: Vec<Access>) -> Self {
        Self { accesses, in_use: 0.into() }
    }

    /// The one that the fleet's word last allowed.
    pub fn in_use(&self) -> &Access {
        &self.accesses[self.in_use.load(Relaxed)]
    }

    pub fn turn_to(&self, index: usize) -> &Access {
        self.in_use.store(index, Relaxed);
        &self.accesses[index]
    }
}
