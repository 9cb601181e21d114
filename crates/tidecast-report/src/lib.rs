//! Scenario files, and the checks and reports of a lab run.
//!
//! A [`Scenario`] and its seed give a [`Cast`] of consoles and the [`ObjectBytes`] that they want.
//! Each host that plays it writes a [`Record`].

pub mod cast;
pub mod checker;
mod object_bytes;
pub mod record;
pub mod scenario;
mod seeded;
mod witness;

pub use cast::Cast;
pub use object_bytes::ObjectBytes;
pub use record::Record;
pub use scenario::{Scenario, ScenarioError};
pub use seeded::Seeded;
pub use witness::{Testimony, Witness};
