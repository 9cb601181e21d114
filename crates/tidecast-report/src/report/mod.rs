//! Merges hosts' records into `consoles.jsonl`, `events.jsonl`, `report.json`, `report.html` and an exit code.

mod bound;
mod breakdown;
mod event_row;
mod figures;
mod files;
mod hosts;
pub mod html;
mod kinds;
mod merged;
mod others;
mod played;
mod results;
mod row;
mod spelling;
mod summary;
mod sums;
mod verdict;

pub(crate) use breakdown::is_cause;
pub use breakdown::{Breakdown, TimeAbove};
pub use figures::*;
pub use merged::MergeError;
pub use results::Report;
pub use row::Row;
pub use verdict::{Check, Verdict};
