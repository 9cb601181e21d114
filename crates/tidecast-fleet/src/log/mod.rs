//! The replicated log: its types, its file and its state machine.

pub mod applied;
pub mod boot_witness;
mod checked_file;
pub mod command;
pub mod compaction;
pub mod contents;
pub mod disk;
pub mod fact;
pub mod freshness;
pub mod guard;
pub mod history;
mod hold;
mod ledger;
pub mod machine;
pub mod records;
mod restore;
mod rows;
pub mod snapshot;
mod stamped;
pub mod state;
pub mod store;
pub mod types;
mod version_1;
pub mod witness_file;
