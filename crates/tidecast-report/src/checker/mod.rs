//! Checks every channel packet as an edge hands it to the fabric.

mod findings;

pub use findings::Findings;
