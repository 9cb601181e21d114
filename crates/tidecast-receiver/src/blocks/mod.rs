//! Turns symbols into proven blocks, and decides what to do about those that are lost.

mod gaps;
mod protection_choice;
mod reception;
mod tracker;
mod windows;

pub(crate) use reception::Reception;
pub(crate) use tracker::BlockTracker;
