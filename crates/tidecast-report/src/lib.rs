//! Scenario files, and the checks and reports of a lab run.
//!
//! A [`Scenario`] and its seed give a [`Cast`] of consoles and the [`ObjectBytes`] that they want.
//! Each host that plays it runs a [`Checker`] over its channel packets and a [`Witness`] over each
//! console's events, and writes a [`Record`]. The records are merged into a [`Report`].

pub mod cast;
pub mod checker;
mod object_bytes;
pub mod record;
pub mod report;
pub mod scenario;
mod seeded;
mod witness;

pub use cast::Cast;
pub use checker::Checker;
pub use object_bytes::ObjectBytes;
pub use record::Record;
pub use report::Report;
pub use scenario::{Scenario, ScenarioError};
pub use seeded::Seeded;
pub use witness::{Testimony, Witness};
