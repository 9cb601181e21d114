//! The edge's side of the protocol.

pub mod stats;
