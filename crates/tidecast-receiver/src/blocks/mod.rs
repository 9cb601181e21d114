//! What a console holds of its object, and what it has ordered from a relay or its edge.

mod assembly;
mod fetches;
mod ledger;
mod pace;
mod slow_line;
mod sources;
#[cfg(test)]
mod sources_tests;

pub(crate) use self::pace::RelayedLine;
pub(crate) use fetches::Fetches;
pub use ledger::Holdings;
pub(crate) use ledger::{Ledger, Need};
pub(crate) use sources::{RelayFault, Source, Sources};
