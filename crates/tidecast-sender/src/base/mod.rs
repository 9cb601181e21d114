//! What every other part builds on.

pub mod admissions;
pub mod blocks;
pub mod count;
pub mod faults;
pub mod lock;
pub mod moment;
pub(crate) mod pass_keys;
pub mod places;
pub mod tally;
pub mod tuning;
pub(crate) mod waiting_list;
