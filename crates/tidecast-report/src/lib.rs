//! Scenario files, and the checks and reports of a lab run.
//!
//! A [`Scenario`] and its seed give a [`Population`] of consoles and the [`ObjectBytes`] that they want.
//! Each host that plays it runs a [`Checker`] over its channel packets and a [`ConsoleMonitor`] over each
//! console's events, and writes a [`Record`]. The records are merged into a [`Report`].

pub mod checker;
mod load;
mod monitor;
mod object_bytes;
pub mod population;
pub mod record;
mod recovery;
pub mod report;
pub mod scenario;
mod seeded;

pub use checker::Checker;
pub use monitor::{ConsoleMonitor, Idle, KeylessSwitch, Observations};
pub use object_bytes::ObjectBytes;
pub use population::{ConsoleKind, Population};
pub use record::Record;
pub use recovery::{Recovery, RecoveryWatch};
pub use report::Report;
pub use scenario::{Scenario, ScenarioError};
pub use seeded::Seeded;
