//! A scenario, checked, with every name resolved to an index.

pub(crate) mod check;
mod crowd;
mod error;
mod event;
mod file;
mod link;
mod model;
mod relay;
pub(crate) mod resolve;
mod resolve_event;
mod resolve_line;
mod resolve_sites;
mod sharing;
mod site;

pub use crowd::{Crowd, Shape};
pub use error::ScenarioError;
pub use event::{Action, Disk, EdgeChoice, Event, Target};
pub use link::{Copies, Link, LinkCopy};
pub use model::{Bounds, Fleet, Object, Scenario, share_of};
pub use relay::Relay;
pub use sharing::ConsoleDisk;
pub use site::Site;
