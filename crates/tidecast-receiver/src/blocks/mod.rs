//! What a console holds of its object, and what it has asked its edge for.

mod fetches;
mod ledger;

pub(crate) use fetches::Fetches;
pub use ledger::Holdings;
pub(crate) use ledger::Ledger;
