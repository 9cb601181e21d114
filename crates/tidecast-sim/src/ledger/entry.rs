//! The entries of a ledger.

use std::ops::{Index, IndexMut};

use clap::ValueEnum;

/// One cause of lost time. The limits come first, in the order in which they are charged.
#[derive(Clone, Copy, Debug, PartialEq, Eq, ValueEnum)]
pub enum Entry {
    /// The console was paused, stopped or cut off, or its application or its drive capped it.
    Held,
    /// The home's other downloads and streams have their share of the line.
    Home,
    /// A shared link is slower than that.
    Link,
    /// Its neighbours' TCP and video have the rest of it.
    Neighbours,
    /// Other channels and other consoles' unicast have the rest of it.
    Titles,
    /// The edges have opened less than there is room for.
    Closed,
    /// No set of the open layers fills the line.
    Gaps,
    /// The line carries copies, or groups that the home has left.
    Unwanted,
    /// The console has joined less than is open and fits.
    Unjoined,
    /// It gets most by unicast, and that is slower than there is room for.
    Unicast,
    /// What it has joined is not sent to its home.
    Silent,
    /// Shared links lost its packets.
    LinkLoss,
    /// Its line or its Wi-Fi did.
    LineLoss,
    /// It got more than the limits above allow. This is a gain, at the cost of others.
    Beyond,
    /// Packets have headers.
    Headers,
    /// Packets came that it had no use for.
    Unneeded,
    /// No data had been sent to it yet.
    Start,
    /// It had its last packet, and was decoding or checking.
    Finish,
    /// Being late, it met a slower line than it would have, or as a gain a faster one.
    LaterLine,
}

const ENTRIES: usize = Entry::LaterLine as usize + 1;

impl Entry {
    /// Every entry, in order.
    pub fn all() -> impl Iterator<Item = Self> {
        Self::value_variants().iter().copied()
    }

    /// Its name in tables.
    pub fn name(self) -> String {
        self.to_possible_value().expect("none is hidden").get_name().to_owned()
    }
}

/// An amount for each [`Entry`].
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct Entries([f64; ENTRIES]);

impl Entries {
    /// All of them together.
    pub fn total(&self) -> f64 {
        self.0.iter().sum()
    }

    pub(crate) fn add(&mut self, other: &Self, factor: f64) {
        self.0.iter_mut().zip(other.0).for_each(|(own, other)| *own += factor * other);
    }
}

impl Index<Entry> for Entries {
    type Output = f64;

    fn index(&self, entry: Entry) -> &f64 {
        &self.0[entry as usize]
    }
}

impl IndexMut<Entry> for Entries {
    fn index_mut(&mut self, entry: Entry) -> &mut f64 {
        &mut self.0[entry as usize]
    }
}
