//! The library that a console embeds to download from a Tidecast fleet.

mod control;
mod download;
mod edge_link;
mod file_sink;
mod intake;
mod sink;

pub use control::Control;
pub use download::{Download, Error, Options, Summary};
pub use file_sink::{FileSink, ProvenReader};
pub use sink::{Sink, SinkError};
pub use tidecast_proto::block_set::BlockSet;
pub use tidecast_proto::console::{Event, Findings, Progress, TimeSpent};
pub use tidecast_proto::ids::Name;
pub use tidecast_proto::keys::ChannelKey;
pub use tidecast_proto::layout::Layout;
pub use tidecast_proto::proof::ProvenBlock;
pub use tidecast_proto::refusal::Refusal;
pub use tidecast_trust::ConsoleProfile;
