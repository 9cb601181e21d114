//! The lab console, and the lab's dealings with it.
//!
//! The two share only the console's diary, a file to which both append.

mod application;
mod crowd;
mod diary;
mod eavesdrop;
mod launcher;
mod story;

pub(crate) use application::main;
pub(crate) use crowd::Crowd;
pub(crate) use launcher::{Briefing, Launched};
