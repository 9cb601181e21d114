//! Turns symbols into proven blocks, and decides what to do about those that are lost.

mod gaps;
mod reception;
mod tracker;

pub(crate) use reception::Reception;
pub(crate) use tracker::BlockTracker;
