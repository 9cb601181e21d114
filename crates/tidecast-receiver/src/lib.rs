//! The console's side of the protocol.
//!
//! A [`Client`] is one console's download of one title, with no socket, clock or storage. Inside it,
//! a [`DownloadState`] deals in messages and channel packets, across any number of connections.

mod account;
mod blocks;
mod circuit_breaker;
mod client;
mod congestion_breaker;
mod connections;
mod download;
mod edge_fault;
mod event;
mod gateway;
mod keyring;
mod lag;
mod outbox;
pub mod planner;
mod rate;
mod recent_loss;
mod reporter;
mod stall;
mod subscriptions;
mod token;
mod transfer;
mod wanted;

pub use client::{Client, Config};
pub use download::{DownloadState, Settings};
pub use edge_fault::EdgeFault;
pub use event::{Event, NoMulticast, PathEstimate, Progress, TimeSpent, Wait};
pub use outbox::{Command, Failure, Output};
pub use tidecast_quic::Transmit;
pub use token::RENEWAL_WAIT;
pub use wanted::{LineUse, Turn};
