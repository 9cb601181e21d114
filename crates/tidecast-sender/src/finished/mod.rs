//! Counts a fleet's finished downloads, each of them once.
//!
//! A console repeats its last report until an edge says that it is counted, so several edges may get it. Each makes
//! a [`Record`] of it with the same ID, and the edges copy their records to each other. The total is the number of
//! IDs in any edge's [`FinishedSet`], so no order of deaths, cuts and repeats counts a download twice.

mod credits;
mod ended;
mod intake;
mod lineage;
mod record;
mod set;
mod sums;

pub(crate) use credits::Credits;
pub use ended::Ended;
pub use intake::{Batch, KEPT_WITHIN};
pub(crate) use intake::{Intake, Ration};
pub use record::{FinishedId, Place, Record};
pub use set::{FinishedSet, Update};
pub use sums::{Sums, TitleSums};
