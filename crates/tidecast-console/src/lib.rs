//! The library that a console embeds to download from a Tidecast fleet.

mod application;
mod backlog;
mod control;
mod diagnosis;
mod download;
mod driver;
mod file_sink;
mod intake;
mod line;
mod resolver;
mod sink;

pub use control::Control;
pub use download::{Download, Error, Options, Summary};
pub use file_sink::{FileSink, ProvenReader};
pub use line::Line;
pub use sink::{Sink, SinkError};
pub use tidecast_net::Sockets;
pub use tidecast_profile::{ConsoleProfile, EdgeAddress, InvalidProfile, LoadError};
pub use tidecast_receiver::{Event, NoMulticast, PathEstimate, Progress, TimeSpent, Wait};
pub use tidecast_wire::block_set::BlockSet;
pub use tidecast_wire::ids::{Name, ObjectId};
pub use tidecast_wire::keys::ChannelKey;
pub use tidecast_wire::layout::Layout;
pub use tidecast_wire::proof::ProvenBlock;
pub use tidecast_wire::refusal::Refusal;
