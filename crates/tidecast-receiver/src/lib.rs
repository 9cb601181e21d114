//! The console's side of the protocol.
//!
//! A [`Download`] is one console's download of one title, across any number of connections.
//! A [`Dialer`] says which edge to connect to, and when to give up on it.

mod account;
mod budget;
mod ceiling;
mod dialer;
mod download;
mod event;
mod flood;
mod gaps;
mod gateway;
mod keyring;
mod lag;
mod ledger;
mod line;
mod outbox;
mod path;
pub mod planner;
mod reception;
mod reporter;
mod stall;
mod transfer;
mod trust;
mod tuner;

pub use dialer::{Call, Dialer, HANDSHAKE_PATIENCE};
pub use download::{Download, EdgeFault, Settings};
pub use event::{Event, Findings, Progress, TimeSpent};
pub use outbox::Output;
