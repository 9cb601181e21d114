//! Why an edge that is running can't do all of its work.
//!
//! Any part of an edge raises its faults here and clears them when they end. The health check,
//! `status` and the metrics all read this one list, and so do the parts that hand work over.

use std::collections::BTreeMap;
use std::sync::Mutex;

use crate::shared::lock;

macro_rules! faults {
    ($($(#[$doc:meta])* $fault:ident = $name:literal,)*) => {
        /// A kind of fault.
        #[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
        pub enum Fault {
            $($(#[$doc])* $fault,)*
        }

        impl Fault {
            /// Every kind.
            pub const ALL: &[Self] = &[$(Self::$fault,)*];

            /// Its name in `status --json` and in the metrics.
            pub fn name(self) -> &'static str {
                match self {
                    $(Self::$fault => $name,)*
                }
            }
        }
    };
}

faults! {
    /// The system refuses its channel packets.
    SendsFailing = "sends_failing",
    /// The thread that sends channels keeps missing its deadlines.
    Stuttering = "stuttering",
    /// Its disk has no room for the fleet's log or for an object.
    DiskFull = "disk_full",
    /// Its disk takes too long to read blocks.
    DiskSlow = "disk_slow",
    /// Its disk returns errors.
    DiskFailing = "disk_failing",
    /// It has blocks that are bad, and that no other edge can replace.
    BlocksLost = "blocks_lost",
}

/// The faults that an edge has now, each with its cause in words for the operator.
#[derive(Debug, Default)]
pub struct Faults(Mutex<BTreeMap<Fault, String>>);

impl Faults {
    /// Raises a fault with its cause, or clears it with `None`.
    pub fn set(&self, fault: Fault, cause: Option<String>) {
        let mut faults = lock(&self.0);
        match cause {
            Some(cause) => faults.insert(fault, cause),
            None => faults.remove(&fault),
        };
    }

    /// Whether the fault is raised.
    pub fn has(&self, fault: Fault) -> bool {
        lock(&self.0).contains_key(&fault)
    }

    /// The causes of the faults that are raised, by their names.
    pub fn causes(&self) -> BTreeMap<String, String> {
        lock(&self.0).iter().map(|(fault, cause)| (fault.name().into(), cause.clone())).collect()
    }
}
