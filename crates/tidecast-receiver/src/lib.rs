//! The console's side of the protocol.
//!
//! A [`Client`] is one console's download of one title, with no socket, clock or storage. Inside it,
//! a [`DownloadState`] deals in messages and channel packets, across any number of connections.
//! That measures its `path`, decides by its `policy`, and acts on its `membership` and `blocks`.

mod account;
mod blocks;
mod breaker;
mod client;
mod connections;
mod download;
mod edge_fault;
mod event;
mod fallback;
mod home;
mod https;
mod link_news;
mod link_part;
mod membership;
mod outbox;
mod path;
mod policy;
mod relay_link;
mod release;
mod reporter;
mod routes;
mod shared_links;
mod stall;
#[cfg(feature = "summaries")]
pub mod summary;
mod token;
mod transfer;
mod tuning;
mod ways;

pub use blocks::Holdings;
pub use client::{Client, Config};
// For the edge's load generator, whose stand-ins must load it as consoles do.
#[doc(hidden)]
pub use connections::{Call, Dialer, Need, Pace, Retries};
pub use download::{DownloadState, HashUse, LAST_REPORT_PATIENCE, Settings, WORTH_TELLING};
pub use edge_fault::EdgeFault;
pub use event::{
    Event, MirrorFault, NoMulticast, PathEstimate, Progress, Route, Supplier, TimeSpent, Wait,
};
pub use fallback::{Fallback, Way};
pub use https::{StreamCommand, StreamId};
pub use outbox::{Command, Failure, Output};
pub use path::LineMemory;
pub use policy::{DiskSpeed, LineUse, ROWS_IN_MEMORY, Turn};
#[doc(hidden)]
pub use relay_link::relay_tls;
pub use tidecast_quic::Transmit;
pub use tidecast_wire::code::Decoded;
pub use tidecast_wire::reception::Slowness;
pub use token::{RENEWAL_WAIT, Tokens};
