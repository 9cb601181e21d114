//! Why an edge that is running can't do all of its work.
//!
//! Any part of an edge raises its faults here and clears them when they end. The health check,
//! `status` and the metrics all read this one list, and so do the parts that hand work over.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Mutex;

use tidecast_wire::ids::Name;

use super::lock::lock;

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
    /// Its channel packets leave it, and reach no console, or none below some link.
    NotReaching = "not_reaching",
    /// The thread that sends channels keeps missing its deadlines.
    Stuttering = "stuttering",
    /// Its channels keep waiting for blocks that are unread or bad.
    BlocksLate = "blocks_late",
    /// Its disk has hardly any room left.
    DiskFull = "disk_full",
    /// It can't write the fleet's log, so its vote does not count.
    LogFailing = "log_failing",
    /// Its disk would not take a published title.
    NotStoring = "not_storing",
    /// Its disk takes too long to read blocks.
    DiskSlow = "disk_slow",
    /// Its disk returns errors.
    DiskFailing = "disk_failing",
    /// It needs a block of a title that no edge has.
    TitleLost = "title_lost",
    /// It needs a block of a title that no edge gives, though one may have it.
    TitleUnavailable = "title_unavailable",
}

/// The faults that an edge has now, each with its cause in words for the operator.
#[derive(Debug, Default)]
pub struct Faults {
    causes: Mutex<BTreeMap<Fault, String>>,
    lost_titles: Mutex<BTreeSet<Name>>,
    unavailable_titles: Mutex<BTreeSet<Name>>,
}

impl Faults {
    /// Raises a fault with its cause, or clears it with `None`.
    pub fn set(&self, fault: Fault, cause: Option<String>) {
        let mut faults = lock(&self.causes);
        match cause {
            Some(cause) => faults.insert(fault, cause),
            None => faults.remove(&fault),
        };
    }

    /// Whether the fault is raised.
    pub fn has(&self, fault: Fault) -> bool {
        lock(&self.causes).contains_key(&fault)
    }

    /// Names the titles of which no edge has some block, and raises [`Fault::TitleLost`] if any.
    pub fn set_lost_titles(&self, titles: BTreeSet<Name>) {
        let cause = in_words(&titles)
            .map(|titles| format!("no edge has a good copy of {titles}: publish it again"));
        self.set(Fault::TitleLost, cause);
        *lock(&self.lost_titles) = titles;
    }

    /// Whether a title can't be completed until it is published again.
    pub fn is_lost(&self, title: &Name) -> bool {
        lock(&self.lost_titles).contains(title)
    }

    /// Names the titles of which no edge gives some block, and raises [`Fault::TitleUnavailable`] if any.
    pub fn set_unavailable_titles(&self, titles: BTreeSet<Name>) {
        let cause = in_words(&titles).map(|titles| {
            format!(
                "no edge gives a good copy of {titles}: bring back the edges or disks that are \
                 down, or publish it again"
            )
        });
        self.set(Fault::TitleUnavailable, cause);
        *lock(&self.unavailable_titles) = titles;
    }

    /// Whether a title can't be completed here for now.
    pub fn is_unavailable(&self, title: &Name) -> bool {
        lock(&self.unavailable_titles).contains(title)
    }

    /// The causes of the faults that are raised, by their names.
    pub fn causes(&self) -> BTreeMap<String, String> {
        lock(&self.causes)
            .iter()
            .map(|(fault, cause)| (fault.name().into(), cause.clone()))
            .collect()
    }
}

fn in_words(titles: &BTreeSet<Name>) -> Option<String> {
    let more = if titles.len() > 1 { " and of other titles" } else { "" };
    titles.first().map(|first| format!("{:?}{more}", first.as_str()))
}
