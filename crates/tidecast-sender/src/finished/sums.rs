//! What some finished downloads add up to.

use std::collections::BTreeMap;

use minicbor::{Decode, Encode};
use serde::{Deserialize, Serialize};
use tidecast_wire::ids::Name;

use super::record::Record;
use crate::census::{ByRoute, Histogram, TITLE_DIGITS};

/// Some finished downloads, by title and by link.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode)]
#[cbor(map)]
pub struct Sums {
    /// How many there are.
    #[n(0)]
    pub downloads: u64,
    /// Those of each title.
    #[n(1)]
    pub titles: BTreeMap<Name, TitleSums>,
    /// How many were below each link.
    #[n(2)]
    pub links: BTreeMap<Name, u64>,
}

/// The finished downloads of one title.
#[derive(Clone, Debug, Default, PartialEq, Eq, Encode, Decode, Serialize, Deserialize)]
#[cbor(map)]
pub struct TitleSums {
    /// The time that each took.
    #[n(0)]
    pub seconds_taken: Histogram,
    /// What they received.
    #[n(1)]
    pub bytes: ByRoute,
}

impl Sums {
    pub(crate) fn add(&mut self, record: &Record) {
        self.downloads = self.downloads.saturating_add(1);
        change(&mut self.titles, &record.place.title, |title| {
            title.seconds_taken.insert(record.seconds_taken.into(), TITLE_DIGITS);
            title.bytes.combine(record.bytes, u64::saturating_add);
        });
        for link in &record.place.links {
            change(&mut self.links, link, |downloads| *downloads = downloads.saturating_add(1));
        }
    }

    pub(super) fn add_all(&mut self, more: &Self) {
        self.downloads = self.downloads.saturating_add(more.downloads);
        for (name, more) in &more.titles {
            change(&mut self.titles, name, |title| {
                title.seconds_taken.add(&more.seconds_taken);
                title.bytes.combine(more.bytes, u64::saturating_add);
            });
        }
        for (name, more) in &more.links {
            change(&mut self.links, name, |downloads| *downloads = downloads.saturating_add(*more));
        }
    }
}

impl TitleSums {
    /// How many there are.
    pub fn downloads(&self) -> u64 {
        self.seconds_taken.count()
    }
}

/// Copies the name only if it is new.
fn change<T: Default>(all: &mut BTreeMap<Name, T>, name: &Name, change: impl FnOnce(&mut T)) {
    match all.get_mut(name) {
        Some(value) => change(value),
        None => change(all.entry(name.clone()).or_default()),
    }
}
